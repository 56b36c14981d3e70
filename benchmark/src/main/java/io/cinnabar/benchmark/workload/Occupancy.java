package io.cinnabar.benchmark.workload;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.concurrent.atomic.AtomicIntegerArray;

/**
 * The generator's model of the sections in which each seat is taken, shared by all of its threads.
 *
 * <p>Threads see replies in another order than the cluster executed the commands: one may learn that a seat was sold
 * again before another learns that it was freed. So taking and freeing both toggle the bits. Toggles commute, and the
 * model is exact once every reply has been processed. Reads are racy; a stale one costs a rejection.
 */
final class Occupancy {
    /** In place of a line: the class has too few free seats. */
    static final long NO_LINE = -1;

    private static final VarHandle MASK = MethodHandles.arrayElementVarHandle(int[].class);

    private final int[] sectionMasks;
    private final AtomicIntegerArray unassignedSeatCounts;

    Occupancy(DepartureCatalog catalog) {
        sectionMasks = new int[catalog.getSeatCount()];
        unassignedSeatCounts = new AtomicIntegerArray(catalog.getDepartureCount());
    }

    /** Loads the seat at {@code position} and what a command on it needs, and returns a value that depends on those. */
    long loadSeat(DepartureLayout layout, int position) {
        return sectionMasks[layout.seatOffset() + position] + layout.id().getSegmentKey();
    }

    void toggleSeats(DepartureLayout layout, long line, int partySize) {
        int sectionMask = PackedLine.getSectionMask(line);
        for (int index = 0; index < partySize; index++) {
            int position = layout.seatPlan().getPosition(PackedLine.getSeatCode(line, index));
            int unused = (int) MASK.getAndBitwiseXor(sectionMasks, layout.seatOffset() + position, sectionMask);
        }
    }

    /** Counts the seats of best-available holds whose replies, which name the seats, have not arrived. */
    void addUnassignedSeats(int departure, int seatCount) {
        unassignedSeatCounts.addAndGet(departure, seatCount);
    }

    int getUnassignedSeatCount(int departure) {
        return unassignedSeatCounts.getPlain(departure);
    }

    /**
     * Scans at most {@code maxScanCount} seats of a class, cyclically from {@code startPosition}, and returns
     * {@code line} with the first {@code partySize} free ones, provided that {@code spareCount} more are free.
     */
    long findFreeSeats(
            DepartureLayout layout, long line, int startPosition, int partySize, int spareCount, int maxScanCount) {
        SeatPlan plan = layout.seatPlan();
        int classIndex = plan.findClassIndex(startPosition);
        int classStart = plan.getClassStart(classIndex);
        int classEnd = plan.getClassStart(classIndex + 1);
        int sectionMask = PackedLine.getSectionMask(line);
        int seatOffset = layout.seatOffset();
        long result = line;
        int freeCount = 0;
        int position = startPosition;
        for (int remaining = Math.min(maxScanCount, classEnd - classStart); remaining > 0; remaining--) {
            if ((sectionMasks[seatOffset + position] & sectionMask) == 0) {
                if (freeCount < partySize) {
                    result = PackedLine.withSeatCode(result, freeCount, plan.getSeatCode(position));
                }
                if (++freeCount == partySize + spareCount) {
                    return result;
                }
            }
            position = position + 1 == classEnd ? classStart : position + 1;
        }
        return NO_LINE;
    }
}
