package io.cinnabar.benchmark.workload;

import io.cinnabar.protocol.inventory.Coach;
import io.cinnabar.protocol.inventory.DepartureDefinition;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * The departures of one shard and their popularity. Immutable. Indexes list the hot train's departures first, if there
 * is one, and then the others by rank.
 */
final class DepartureCatalog {
    /** A prime, so that successive hot sets do not overlap. */
    private static final long HOT_SET_STRIDE = 7919;

    private final List<DepartureDefinition> definitions = new ArrayList<>();
    private final DepartureLayout[] layouts;
    private final int hotCount;
    private final AliasTable ranks;
    private final long hotSetPeriodNanos;
    private final double loadShare;
    private final double hotShare;
    private final int seatCount;

    DepartureCatalog(List<DepartureDefinition> timetable, WorkloadSettings settings) {
        List<DepartureDefinition> hot = new ArrayList<>();
        List<DepartureDefinition> ranked = new ArrayList<>();
        for (DepartureDefinition definition : timetable) {
            if (DepartureLayout.chooseBoundaryStops(definition.stops()).length >= 2) {
                boolean isFirstTrain = definition
                        .id()
                        .getTrain()
                        .equals(timetable.getFirst().id().getTrain());
                (settings.hotTrainShare() > 0 && isFirstTrain ? hot : ranked).add(definition);
            }
        }
        if (ranked.size() < WorkloadSettings.MAX_LINE_COUNT * settings.shardCount()
                || timetable.size() > BookingLedger.MAX_DEPARTURE_COUNT) {
            throw new IllegalArgumentException("departureCount=%d is unsuitable for shardCount=%d"
                    .formatted(ranked.size(), settings.shardCount()));
        }
        Collections.shuffle(ranked, new Random(settings.seed()));
        selectShard(hot.size(), settings).forEach(index -> definitions.add(hot.get(index)));
        hotCount = definitions.size();
        selectShard(ranked.size(), settings).forEach(rank -> definitions.add(ranked.get(rank)));

        double[] allWeights = IntStream.rangeClosed(1, ranked.size())
                .mapToDouble(rank -> Math.pow(rank, -settings.skew()))
                .toArray();
        double[] weights = selectShard(ranked.size(), settings)
                .mapToDouble(rank -> allWeights[rank])
                .toArray();
        ranks = new AliasTable(weights);
        double hotLoadShare = hot.isEmpty() ? 0 : settings.hotTrainShare() * hotCount / hot.size();
        double weightShare =
                Arrays.stream(weights).sum() / Arrays.stream(allWeights).sum();
        loadShare = hotLoadShare + (1 - settings.hotTrainShare()) * weightShare;
        hotShare = hotCount == 0 ? 0 : hotLoadShare / loadShare;
        hotSetPeriodNanos = settings.hotSetPeriod().toNanos();

        layouts = createLayouts(definitions);
        DepartureLayout last = layouts[layouts.length - 1];
        seatCount = last.seatOffset() + last.seatPlan().getSeatCount();
    }

    List<DepartureDefinition> getDefinitions() {
        return Collections.unmodifiableList(definitions);
    }

    int getDepartureCount() {
        return layouts.length;
    }

    int getSeatCount() {
        return seatCount;
    }

    DepartureLayout getLayout(int departure) {
        return layouts[departure];
    }

    /** Returns this shard's share of all commands. */
    double getLoadShare() {
        return loadShare;
    }

    /** Returns the hot train's share of this shard's commands. */
    double getHotShare() {
        return hotShare;
    }

    boolean hasMovingHotSet() {
        return hotSetPeriodNanos != 0;
    }

    boolean isHot(int departure) {
        return departure < hotCount;
    }

    int drawHotDeparture(SplittableRandom random) {
        return random.nextInt(hotCount);
    }

    int drawRankedDeparture(SplittableRandom random, long nowNanos) {
        int rank = ranks.drawIndex(random);
        if (hotSetPeriodNanos == 0) {
            return hotCount + rank;
        }
        return hotCount + (int) ((rank + nowNanos / hotSetPeriodNanos * HOT_SET_STRIDE) % (layouts.length - hotCount));
    }

    private static IntStream selectShard(int count, WorkloadSettings settings) {
        return IntStream.iterate(settings.shardIndex(), index -> index < count, index -> index + settings.shardCount());
    }

    // Departures share equal plans and stop arrays, which then stay in the processor's cache.
    private static DepartureLayout[] createLayouts(List<DepartureDefinition> definitions) {
        Map<List<String>, SeatPlan> seatPlans = new HashMap<>();
        Map<String, int[]> stopArrays = new HashMap<>();
        DepartureLayout[] layouts = new DepartureLayout[definitions.size()];
        int seatOffset = 0;
        for (int index = 0; index < layouts.length; index++) {
            DepartureDefinition definition = definitions.get(index);
            List<String> composition = definition.coaches().stream()
                    .map(DepartureCatalog::describeCoach)
                    .toList();
            SeatPlan seatPlan = seatPlans.computeIfAbsent(composition, _ -> new SeatPlan(definition));
            int[] stops = DepartureLayout.chooseBoundaryStops(definition.stops());
            layouts[index] = new DepartureLayout(
                    definition.id(),
                    stopArrays.computeIfAbsent(Arrays.toString(stops), _ -> stops),
                    seatPlan,
                    seatOffset);
            seatOffset = Math.addExact(seatOffset, seatPlan.getSeatCount());
        }
        return layouts;
    }

    private static String describeCoach(Coach coach) {
        return coach.seatLabels().size() + " " + coach.travelClass();
    }
}
