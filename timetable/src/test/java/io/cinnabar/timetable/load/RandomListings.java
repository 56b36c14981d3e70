package io.cinnabar.timetable.load;

import static io.cinnabar.timetable.load.ImportHarness.DATE;

import io.cinnabar.protocol.inventory.Stop;
import java.time.Duration;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Three daily physical trains, and editions that list them irregularly: with a second trip for a section, on the
 * section's own service date, with untimed stops, decorated numbers and other ends. One train runs for several days, and
 * one starts around midnight.
 */
final class RandomListings {
    private static final int DAY_MINUTES = 24 * 60;
    private static final int MAX_OFFSET_MINUTES = 10;
    private static final int LAST_STOP = 4;
    private static final List<String> DECORATIONS = List.of("%s", "%s", "IC%s", "%s\u00a0IC", "%s(IC)", "'%s", "%s/9");

    /** A leg of the run of a train that starts about {@code day} days after its first slot. */
    record Leg(int trainIndex, long day, int index) {}

    private static final class PhysicalTrain {
        final String route;
        final int slotMinute;
        final int legMinutes;
        int offsetMinutes;
        String number = "-";
        String tripId = "";

        PhysicalTrain(String route, int slotMinute, int legMinutes) {
            this.route = route;
            this.slotMinute = slotMinute;
            this.legMinutes = legMinutes;
        }
    }

    private final List<PhysicalTrain> trains = List.of(
            new PhysicalTrain("ABCDE", DAY_MINUTES, 30),
            new PhysicalTrain("ABCDE", 12 * 60, 30),
            new PhysicalTrain("EDCBA", 8 * 60, 20 * 60));
    private final Random random;
    private int nextId = 100;

    RandomListings(Random random) {
        this.random = random;
        for (PhysicalTrain train : trains) {
            train.tripId = "t" + nextId++;
            train.number = random.nextBoolean() ? "-" : "" + nextId++;
        }
    }

    String[] createEdition() {
        List<String> trips = new ArrayList<>();
        for (PhysicalTrain train : trains) {
            if (random.nextInt(3) == 0) {
                train.offsetMinutes = random.nextInt(-MAX_OFFSET_MINUTES, MAX_OFFSET_MINUTES + 1);
            }
            if (random.nextInt(3) == 0) {
                train.tripId = "t" + nextId++;
            }
            if (random.nextInt(4) == 0 && !train.number.equals("-")) {
                train.number = "" + nextId++;
            }
            boolean isShortened = random.nextInt(5) == 0;
            trips.add(formatTrip(train, train.tripId, train.number, isShortened ? 1 : 0, isShortened ? 3 : LAST_STOP));
            if (random.nextInt(5) == 0) {
                int firstStop = random.nextInt(1, LAST_STOP);
                String decoration =
                        train.number.equals("-") ? "%s" : DECORATIONS.get(random.nextInt(DECORATIONS.size()));
                trips.add(formatTrip(
                        train,
                        train.tripId + "s",
                        decoration.formatted(train.number),
                        firstStop,
                        random.nextInt(firstStop, LAST_STOP) + 1));
            }
        }
        return trips.toArray(String[]::new);
    }

    /** Identifies the physical train by its direction and its slot, not by its name. */
    List<Leg> listLegs(List<Stop> stops) {
        String route = stops.stream().map(Stop::code).collect(Collectors.joining());
        long minute = Duration.between(
                        DATE.atStartOfDay().toInstant(ZoneOffset.UTC),
                        stops.getFirst().departureTime())
                .toMinutes();
        for (PhysicalTrain train : trains) {
            int firstStop = train.route.indexOf(route);
            long offset = minute - (long) firstStop * train.legMinutes - train.slotMinute + MAX_OFFSET_MINUTES;
            if (firstStop >= 0 && Math.floorMod(offset, DAY_MINUTES) <= 2 * MAX_OFFSET_MINUTES) {
                return IntStream.range(firstStop, firstStop + stops.size() - 1)
                        .mapToObj(index -> new Leg(trains.indexOf(train), Math.floorDiv(offset, DAY_MINUTES), index))
                        .toList();
            }
        }
        throw new AssertionError("stops=%s belong to no train".formatted(stops));
    }

    private String formatTrip(PhysicalTrain train, String tripId, String number, int firstStop, int lastStop) {
        int startMinute = (train.slotMinute + train.offsetMinutes + firstStop * train.legMinutes) % DAY_MINUTES;
        boolean hasOnlyTimedEnds = random.nextInt(4) == 0;
        return IntStream.rangeClosed(firstStop, lastStop)
                .mapToObj(stop -> {
                    int minute = startMinute + (stop - firstStop) * train.legMinutes;
                    boolean isTimed = !hasOnlyTimedEnds || stop == firstStop || stop == lastStop;
                    return train.route.charAt(stop) + "=" + (isTimed ? minute / 60 + ":" + minute % 60 : "");
                })
                .collect(Collectors.joining(" ", tripId + " " + number + " ", ""));
    }
}
