package io.cinnabar.timetable.load;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Physical trains that run daily, and random editions of a feed that describes them. Trains of one direction stay more
 * than 30 minutes apart in any two editions; below that, a cancelled and an added train equal one that has moved.
 */
final class RandomEditions {
    static final int LEG_MINUTES = 30;

    private static final List<String> ROUTES = List.of("ABCDE", "EDCBA", "FBCDG");
    private static final int SLOT_MINUTES = 120;
    private static final int MAX_OFFSET_MINUTES = 40;

    /** The last slot is around midnight. */
    private static final int FIRST_SLOT_MINUTE = 14 * 60;

    private static final int SLOT_COUNT = 6;

    final List<PhysicalTrain> trains = new ArrayList<>();
    /** The trips of the current edition. */
    final Map<String, PhysicalTrain> trainsByTripId = new LinkedHashMap<>();

    /** The index of each trip's first and last stop. */
    final Map<String, int[]> sectionsByTripId = new HashMap<>();

    private final Random random;
    int editionCount;
    private String tripIdPrefix = "e0";

    static final class PhysicalTrain {
        int index;
        String route;
        String number;
        int slotMinute;
        int startMinute;
        boolean isRunning;
        boolean isSplit;
        /** Whether a start after midnight is written under the next service date. */
        boolean usesNextServiceDate;
    }

    RandomEditions(Random random) {
        this.random = random;
        int numbering = random.nextInt(4);
        for (int index = 0; index < 2 * SLOT_COUNT; index++) {
            PhysicalTrain train = new PhysicalTrain();
            train.index = index;
            train.route = ROUTES.get(index % 2 == 1 ? 1 : 2 * random.nextInt(2));
            train.number = List.of("-", "RE1", "" + (400 + index)).get(numbering < 3 ? numbering : random.nextInt(3));
            train.slotMinute = FIRST_SLOT_MINUTE + index / 2 * SLOT_MINUTES;
            train.startMinute = train.slotMinute;
            train.isRunning = index == 0 || random.nextInt(4) > 0;
            trains.add(train);
        }
    }

    String[] createEdition() {
        editionCount++;
        if (random.nextBoolean()) {
            tripIdPrefix = "e" + editionCount;
        }
        List<String> trips = new ArrayList<>();
        trainsByTripId.clear();
        for (PhysicalTrain train : trains) {
            changeTrain(train);
            if (train.isRunning) {
                List<int[]> sections = chooseSections(train.route.length() - 1);
                train.isSplit = sections.getFirst()[1] == sections.getLast()[0];
                for (int[] section : sections) {
                    String tripId = "%s-%d-%d%d".formatted(tripIdPrefix, train.index, section[0], section[1]);
                    trainsByTripId.put(tripId, train);
                    sectionsByTripId.put(tripId, section);
                    trips.add(formatTrip(tripId, train, section));
                }
            }
        }
        Collections.shuffle(trips, random);
        return trips.toArray(String[]::new);
    }

    private void changeTrain(PhysicalTrain train) {
        switch (random.nextInt(12)) {
            case 0 -> train.isRunning = train.index == 0 || !train.isRunning;
            case 1 ->
                train.startMinute = train.slotMinute + random.nextInt(-MAX_OFFSET_MINUTES, MAX_OFFSET_MINUTES + 1);
            case 2, 3 ->
                train.startMinute = Math.clamp(
                        train.startMinute + random.nextInt(-5, 6),
                        train.slotMinute - MAX_OFFSET_MINUTES,
                        train.slotMinute + MAX_OFFSET_MINUTES);
            case 4 -> train.usesNextServiceDate = !train.usesNextServiceDate;
            case 5 ->
                train.number = train.number.length() > 1 && !train.number.equals("RE1") && random.nextBoolean()
                        ? "" + (1000 * editionCount + train.index)
                        : train.number;
            default -> {}
        }
    }

    /** Returns the first and last stop of each trip: one trip, a split, a contained trip, or an overlap. */
    private List<int[]> chooseSections(int lastStop) {
        int middle = random.nextInt(1, lastStop - 1);
        return switch (random.nextInt(8)) {
            case 0 -> List.of(new int[] {0, 2}, new int[] {2, lastStop});
            case 1 -> List.of(new int[] {0, lastStop}, new int[] {middle, lastStop});
            case 2 -> List.of(new int[] {0, middle + 1}, new int[] {middle, lastStop});
            default -> List.of(new int[] {0, lastStop});
        };
    }

    private static String formatTrip(String tripId, PhysicalTrain train, int[] section) {
        int start = train.usesNextServiceDate ? train.startMinute % (24 * 60) : train.startMinute;
        return IntStream.rangeClosed(section[0], section[1])
                .mapToObj(stop -> {
                    int minute = start + stop * LEG_MINUTES;
                    return train.route.charAt(stop) + "=" + minute / 60 + ":" + minute % 60;
                })
                .collect(Collectors.joining(" ", tripId + " " + train.number + " ", ""));
    }
}
