package io.cinnabar.benchmark.workload;

import io.cinnabar.protocol.inventory.Coach;
import io.cinnabar.protocol.inventory.DepartureDefinition;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.Stop;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Trains on 8 dates with 4 to 32 stops and 558 seats on average: 40 million seat-nights for 9,000 trains. */
public final class GeneratedTimetable {
    private static final int STANDARD_TRAIN_COUNT = 9000;
    private static final int MIN_TRAIN_COUNT = 200;

    /** Fixed, so that a seed gives the same segment keys on every day, and late enough to stay on sale. */
    private static final LocalDate FIRST_DATE = LocalDate.of(2100, 1, 1);

    private static final int DATE_COUNT = 8;
    private static final int MIN_STOP_COUNT = 4;
    private static final int MAX_STOP_COUNT = 32;
    private static final int STATION_COUNT = 2000;
    private static final int MIN_COACH_COUNT = 6;
    private static final int MAX_COACH_COUNT = 12;
    private static final int FIRST_CLASS_COACH_COUNT = 2;

    private GeneratedTimetable() {}

    /** Returns 9,000, or fewer for a state under 2 GB, so that its trains are as full as the standard state's. */
    public static int chooseTrainCount(long stateBytes) {
        long trainCount = STANDARD_TRAIN_COUNT * stateBytes / WorkloadSettings.STANDARD_STATE_BYTES;
        return Math.clamp(trainCount, MIN_TRAIN_COUNT, STANDARD_TRAIN_COUNT);
    }

    /** Returns the departures of trains named {@code trainPrefix} and a number from 1. */
    public static List<DepartureDefinition> generate(String trainPrefix, int trainCount, WorkloadSettings settings) {
        SplittableRandom random = new SplittableRandom(settings.seed());
        List<Stop> stations = IntStream.rangeClosed(1, STATION_COUNT)
                .mapToObj(number -> new Stop("S" + number, "Station " + number))
                .toList();
        List<Coach> longestComposition = createCoaches(MAX_COACH_COUNT, 48, 66);
        List<DepartureDefinition> departures = new ArrayList<>();
        for (int number = 1; number <= trainCount; number++) {
            boolean isHot = number == 1 && settings.hotTrainShare() > 0;
            int stopCount = isHot ? MAX_STOP_COUNT : random.nextInt(MIN_STOP_COUNT, MAX_STOP_COUNT + 1);
            int firstStation = random.nextInt(STATION_COUNT - stopCount);
            List<Stop> stops = List.copyOf(stations.subList(firstStation, firstStation + stopCount));
            List<Coach> coaches = isHot
                    ? createCoaches(32, 64, 64)
                    : List.copyOf(longestComposition.subList(0, random.nextInt(MIN_COACH_COUNT, MAX_COACH_COUNT + 1)));
            for (int day = 0; day < DATE_COUNT; day++) {
                DepartureId id = new DepartureId(trainPrefix + number, FIRST_DATE.plusDays(day));
                departures.add(new DepartureDefinition(id, stops, coaches));
            }
        }
        return departures;
    }

    private static List<Coach> createCoaches(int coachCount, int firstClassSeatCount, int secondClassSeatCount) {
        return IntStream.rangeClosed(1, coachCount)
                .mapToObj(number -> number <= FIRST_CLASS_COACH_COUNT
                        ? Coach.createNumbered(Integer.toString(number), "first", firstClassSeatCount)
                        : Coach.createNumbered(Integer.toString(number), "second", secondClassSeatCount))
                .toList();
    }
}
