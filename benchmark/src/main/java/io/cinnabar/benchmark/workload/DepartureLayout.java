package io.cinnabar.benchmark.workload;

import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.LegRange;
import io.cinnabar.protocol.inventory.Stop;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * What the generator needs to know about a departure. It sells <em>sections</em>, so that a seat's occupancy is one
 * {@code int}. A section is one leg, unless the departure has more than 32 legs or stops closed to passengers.
 *
 * @param boundaryStops the stop index at which each section starts, and the one at which the last section ends
 * @param seatOffset the index of its first seat in {@link Occupancy}
 */
record DepartureLayout(DepartureId id, int[] boundaryStops, SeatPlan seatPlan, int seatOffset) {
    /** Returns stops between any two of which a seat can be sold; fewer than two if there are none. */
    static int[] chooseBoundaryStops(List<Stop> stops) {
        int first = IntStream.range(0, stops.size())
                .filter(index -> stops.get(index).pickupAllowed())
                .min()
                .orElse(stops.size());
        int last = IntStream.range(0, stops.size())
                .filter(index -> stops.get(index).dropOffAllowed())
                .max()
                .orElse(-1);
        int[] open = IntStream.rangeClosed(first, last)
                .filter(index -> index == last || stops.get(index).pickupAllowed())
                .filter(index -> index == first || stops.get(index).dropOffAllowed())
                .toArray();
        if (open.length <= PackedLine.MAX_SECTION_COUNT + 1) {
            return open;
        }
        return IntStream.rangeClosed(0, PackedLine.MAX_SECTION_COUNT)
                .map(index -> open[index * (open.length - 1) / PackedLine.MAX_SECTION_COUNT])
                .toArray();
    }

    /** Returns a line without seats between two distinct stops, drawn uniformly. */
    long drawLine(SplittableRandom random) {
        int first = random.nextInt(boundaryStops.length);
        int second = random.nextInt(boundaryStops.length - 1);
        return second < first ? PackedLine.create(second, first - 1) : PackedLine.create(first, second);
    }

    LegRange drawLegRange(SplittableRandom random) {
        long line = drawLine(random);
        return new LegRange(id, getFromStop(line), getToStop(line));
    }

    int getFromStop(long line) {
        return boundaryStops[PackedLine.getFirstSection(line)];
    }

    int getToStop(long line) {
        return boundaryStops[PackedLine.getLastSection(line) + 1];
    }
}
