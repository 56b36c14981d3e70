package io.cinnabar.timetable.load;

import io.cinnabar.protocol.inventory.Stop;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Editions that renumber stops and trains, add stops, change platforms, and split, join, move and cancel trains. No
 * train ever takes the times of another, which together with its number would be undecidable.
 */
final class DisruptiveEditions {
    /** The stations of a train's calls. It may omit those at the {@link #OPTIONAL_CALLS}, and so call twice at D. */
    private static final String ROUTE = "ADBFCDE";

    private static final List<Integer> OPTIONAL_CALLS = List.of(1, 3);
    private static final List<Integer> JUNCTIONS = List.of(0, 2, 4);
    private static final String STATIONS = "ABCDEF";
    private static final int TRAIN_COUNT = 6;
    private static final int SLOT_MINUTES = 100;

    /** A call of a physical train. The seconds of its time encode it, so no name or id is trusted. */
    record PhysicalCall(int trainIndex, int index) {
        static PhysicalCall decode(Stop stop) {
            int seconds = (int) (stop.departureTime().getEpochSecond() % 60);
            return new PhysicalCall(seconds / ROUTE.length(), seconds % ROUTE.length());
        }

        List<PhysicalCall> listUntil(PhysicalCall end) {
            return IntStream.range(index, end.index)
                    .mapToObj(other -> new PhysicalCall(trainIndex, other))
                    .toList();
        }
    }

    private static final class PhysicalTrain {
        final boolean[] hasOptionalCall = new boolean[OPTIONAL_CALLS.size()];
        boolean isCancelled;
        boolean usesLateSlot;
        int offsetMinutes;

        /** The call at which its number changes, or 0. */
        int junctionIndex;
    }

    private final Random random;
    private final List<PhysicalTrain> trains = new ArrayList<>();
    private final List<String> numbers = new ArrayList<>();
    private final List<Integer> tripIds = new ArrayList<>();
    private final List<Integer> stopIds = new ArrayList<>(List.of(1, 2, 3, 4, 5, 6));
    private final int[] platforms = new int[STATIONS.length()];
    private final Map<String, Integer> trainIndexesByTripId = new HashMap<>();

    DisruptiveEditions(Random random) {
        this.random = random;
        boolean isNumbered = random.nextInt(4) > 0;
        for (int index = 0; index < TRAIN_COUNT; index++) {
            trains.add(new PhysicalTrain());
            numbers.add(isNumbered ? Integer.toString(101 + index) : "-");
            tripIds.add(index);
        }
    }

    String[] createEdition() {
        switch (random.nextInt(12)) {
            case 0, 1 -> Collections.shuffle(stopIds, random);
            case 2 -> platforms[random.nextInt(platforms.length)] ^= 1;
            case 3, 4 -> Collections.swap(numbers, random.nextInt(TRAIN_COUNT), random.nextInt(TRAIN_COUNT));
            case 5 -> Collections.shuffle(tripIds, random);
            default -> {}
        }
        List<String> trips = new ArrayList<>();
        trainIndexesByTripId.clear();
        for (int index = 0; index < TRAIN_COUNT; index++) {
            PhysicalTrain train = trains.get(index);
            changeTrain(train, index);
            if (!train.isCancelled) {
                trips.add(formatTrip(index, "", train.junctionIndex, ROUTE.length() - 1));
                if (train.junctionIndex > 0) {
                    trips.add(formatTrip(index, "9", 0, train.junctionIndex));
                }
            }
        }
        return trips.toArray(String[]::new);
    }

    String formatStops() {
        return IntStream.range(0, STATIONS.length())
                .mapToObj(index ->
                        "%d,%c platform %d".formatted(stopIds.get(index), STATIONS.charAt(index), platforms[index]))
                .collect(Collectors.joining("\n"));
    }

    boolean isCancelled(int trainIndex) {
        return trains.get(trainIndex).isCancelled;
    }

    int getTrainIndex(String tripId) {
        return trainIndexesByTripId.get(tripId);
    }

    private void changeTrain(PhysicalTrain train, int index) {
        switch (random.nextInt(24)) {
            case 0 -> train.isCancelled |= index > 1 && random.nextBoolean();
            case 1 -> train.usesLateSlot = !train.usesLateSlot;
            case 2, 3, 4 -> train.offsetMinutes = random.nextInt(-5, 6);
            case 5, 6 -> train.hasOptionalCall[random.nextInt(OPTIONAL_CALLS.size())] ^= true;
            case 7, 8 -> train.junctionIndex = JUNCTIONS.get(random.nextInt(JUNCTIONS.size()));
            default -> {}
        }
    }

    private String formatTrip(int trainIndex, String prefix, int firstIndex, int lastIndex) {
        PhysicalTrain train = trains.get(trainIndex);
        String tripId = "t" + prefix + tripIds.get(trainIndex);
        String number = numbers.get(trainIndex);
        trainIndexesByTripId.put(tripId, trainIndex);
        int startMinute =
                (1 + trainIndex + (train.usesLateSlot ? TRAIN_COUNT : 0)) * SLOT_MINUTES + train.offsetMinutes;
        return IntStream.rangeClosed(firstIndex, lastIndex)
                .filter(index ->
                        !OPTIONAL_CALLS.contains(index) || train.hasOptionalCall[OPTIONAL_CALLS.indexOf(index)])
                .mapToObj(index -> {
                    int minute = startMinute + 8 * index;
                    return "%d=%d:%d:%d"
                            .formatted(
                                    stopIds.get(STATIONS.indexOf(ROUTE.charAt(index))),
                                    minute / 60,
                                    minute % 60,
                                    trainIndex * ROUTE.length() + index);
                })
                .collect(Collectors.joining(
                        " ", "%s %s ".formatted(tripId, number.equals("-") ? number : prefix + number), ""));
    }
}
