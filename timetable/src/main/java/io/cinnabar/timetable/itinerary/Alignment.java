package io.cinnabar.timetable.itinerary;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** The calls that two itineraries have in common: the longest common subsequence of their stations. */
public final class Alignment {
    /** The shift of itineraries that have no two timed calls in common. */
    public static final long UNRELATED = Long.MAX_VALUE / 4;

    /** Two main-line trains do not follow each other more closely. */
    public static final int MIN_MAIN_LINE_HEADWAY_SECONDS = 3 * 60;

    /** Trips that are this far apart at every call are different days' runs, even if both are en route at one time. */
    public static final int MAX_OVERLAP_SHIFT_SECONDS = 12 * 3600;

    private record Pair(int firstIndex, int secondIndex) {}

    private final Itinerary first;
    private final Itinerary second;
    private final List<Pair> pairs = new ArrayList<>();
    private int timedPairCount;
    private boolean hasCommonLeg;
    private boolean isSimultaneous;
    private long totalLegShiftSeconds;
    private long totalShiftSeconds;
    private long minSectionShiftSeconds = UNRELATED;
    private long minHeadwaySeconds = UNRELATED;

    public Alignment(Itinerary first, Itinerary second) {
        this.first = first;
        this.second = second;
        findPairs();
        Pair previous = new Pair(-1, -1);
        boolean hasLeftTogether = false;
        long previousShift = UNRELATED;
        Pair previousTimed = null;
        for (Pair pair : pairs) {
            boolean hasOwnRoutes =
                    pair.firstIndex() > previous.firstIndex() + 1 && pair.secondIndex() > previous.secondIndex() + 1;
            if (previous.firstIndex() >= 0 && !hasOwnRoutes) {
                hasCommonLeg = true;
                minHeadwaySeconds = Math.min(
                        minHeadwaySeconds,
                        Math.min(
                                computeHeadway(previous, Call::departureSeconds),
                                computeHeadway(pair, Call::arrivalSeconds)));
            }
            hasLeftTogether &= !hasOwnRoutes;
            long shift = computeShift(pair.firstIndex(), pair.secondIndex());
            if (shift != UNRELATED) {
                timedPairCount++;
                totalShiftSeconds += shift;
                isSimultaneous |= hasLeftTogether && shift == 0;
                hasLeftTogether = shift == 0;
                minSectionShiftSeconds = Math.min(minSectionShiftSeconds, Math.max(previousShift, shift));
                previousShift = shift;
                if (previousTimed != null) {
                    totalLegShiftSeconds += Math.min(
                            computeHeadway(previousTimed, Call::departureSeconds),
                            computeHeadway(pair, Call::arrivalSeconds));
                }
                previousTimed = pair;
            }
            previous = pair;
        }
    }

    /** Returns whether both serve a pair of stations in the same direction. */
    public boolean hasCommonSection() {
        return pairs.size() >= 2;
    }

    /** Returns whether both run between two stations without each having other stops in between. */
    public boolean hasCommonLeg() {
        return hasCommonLeg;
    }

    public int countCommonCalls() {
        return pairs.size();
    }

    /** Returns whether both run from one station to another at the same times, and not by different routes. */
    public boolean isSimultaneous() {
        return isSimultaneous;
    }

    /**
     * Returns whether they differ in both the departure from a timed common call and the arrival at the next. The shift
     * is still 0 if their stays intersect.
     */
    public boolean hasShiftedLeg() {
        return totalLegShiftSeconds > 0;
    }

    /** Returns the largest difference between their departures from a common call, or {@link #UNRELATED}. */
    public long getMaxShiftSeconds() {
        return timedPairCount < 2
                ? UNRELATED
                : pairs.stream()
                        .mapToLong(pair -> computeHeadway(pair, Call::departureSeconds))
                        .filter(shift -> shift != UNRELATED)
                        .max()
                        .orElseThrow();
    }

    /** Returns whether both enter or leave a part of a common section at one time. */
    public boolean hasEqualTimeOnSection() {
        return isSimultaneous
                || IntStream.range(1, pairs.size())
                        .anyMatch(index -> computeHeadway(pairs.get(index - 1), Call::departureSeconds) == 0
                                || computeHeadway(pairs.get(index), Call::arrivalSeconds) == 0);
    }

    /** Returns whether the first and last call of the first itinerary are common. */
    public boolean hasEndsOfFirst() {
        return hasCommonSection()
                && pairs.getFirst().firstIndex() == 0
                && pairs.getLast().firstIndex() == first.calls().size() - 1;
    }

    public boolean hasEndsOfSecond() {
        return hasCommonSection()
                && pairs.getFirst().secondIndex() == 0
                && pairs.getLast().secondIndex() == second.calls().size() - 1;
    }

    private boolean hasSameStations() {
        return pairs.size() == first.calls().size()
                && pairs.size() == second.calls().size();
    }

    /** Returns the mean difference in time at the common calls, rounded up, or {@link #UNRELATED}. */
    public long getShiftSeconds() {
        return timedPairCount < 2 ? UNRELATED : Math.ceilDiv(totalShiftSeconds, timedPairCount);
    }

    /** Returns whether any common call has times in both, and these differ by less than {@code seconds} on average. */
    public boolean isCloserThan(long seconds) {
        return timedPairCount > 0 && Math.ceilDiv(totalShiftSeconds, timedPairCount) < seconds;
    }

    /**
     * Returns the smallest difference in time that they may have on a common section, or {@link #UNRELATED}. With fewer
     * than two timed calls in common, an untimed call may be at any time between its timed neighbors.
     */
    public long getMinShiftSeconds() {
        if (timedPairCount >= 2 || !hasCommonSection()) {
            return minSectionShiftSeconds;
        }
        return streamCallShifts().max().orElseThrow();
    }

    /**
     * As {@link #getMinShiftSeconds}, but at any one call of a common section. Two listings of one train may agree at only
     * one call, because each has either the arrival or the departure of a long dwell.
     */
    public long getMinCallShiftSeconds() {
        return hasCommonSection() ? streamCallShifts().min().orElseThrow() : UNRELATED;
    }

    /**
     * Returns the smallest difference between their departures onto a common leg or their arrivals from one, or {@link
     * #UNRELATED}. Unlike the shift, it is not 0 where one train overtakes the other at a station.
     */
    public long getMinHeadwaySeconds() {
        return minHeadwaySeconds;
    }

    /** Returns whether both are between their first and last common call at one time, within {@link #MAX_OVERLAP_SHIFT_SECONDS}, and neither is a repetition of the other. */
    public boolean overlapsInTime() {
        if (getMinCallShiftSeconds() >= MAX_OVERLAP_SHIFT_SECONDS || isRepetition()) {
            return false;
        }
        Itinerary firstSection = first.withTimeBounds()
                .getSection(pairs.getFirst().firstIndex(), pairs.getLast().firstIndex());
        Itinerary secondSection = second.withTimeBounds()
                .getSection(pairs.getFirst().secondIndex(), pairs.getLast().secondIndex());
        return firstSection.hasAllTimes()
                && secondSection.hasAllTimes()
                && firstSection.getStartSeconds() < secondSection.getEndSeconds()
                && secondSection.getStartSeconds() < firstSection.getEndSeconds();
    }

    /** Returns whether they are simultaneous, or missing times allow that. */
    public boolean mayBeSimultaneous() {
        return isSimultaneous || (timedPairCount < 2 && hasCommonLeg && getMinShiftSeconds() == 0);
    }

    /** As {@link #isCloserThan}, but also true if it holds at one call of a common section, or missing times allow it. */
    public boolean mayBeCloserThan(long seconds) {
        return isCloserThan(seconds) || getMinCallShiftSeconds() < seconds;
    }

    /** Returns the calls of both as one itinerary, in which the first's times prevail, or nothing if routes diverge. */
    public Optional<Itinerary> merge() {
        if (!hasCommonSection()) {
            return Optional.empty();
        }
        List<Call> firstCalls = first.calls();
        List<Call> secondCalls = second.rebaseCalls(first.originSeconds());
        List<Call> merged = new ArrayList<>();
        Pair previous = new Pair(-1, -1);
        for (int index = 0; index <= pairs.size(); index++) {
            Pair pair = index < pairs.size() ? pairs.get(index) : new Pair(firstCalls.size(), secondCalls.size());
            List<Call> firstOnly = firstCalls.subList(previous.firstIndex() + 1, pair.firstIndex());
            List<Call> secondOnly = secondCalls.subList(previous.secondIndex() + 1, pair.secondIndex());
            if (!firstOnly.isEmpty() && !secondOnly.isEmpty()) {
                return Optional.empty();
            }
            merged.addAll(firstOnly);
            merged.addAll(secondOnly);
            if (index < pairs.size()) {
                merged.add(mergeCalls(firstCalls, pair.firstIndex(), secondCalls, pair.secondIndex()));
            }
            previous = pair;
        }
        return Optional.of(new Itinerary(first.originSeconds(), merged));
    }

    /** A trip says nothing about the arrival at its first stop, or the departure from its last. */
    private static Call mergeCalls(List<Call> firstCalls, int firstIndex, List<Call> secondCalls, int secondIndex) {
        Call first = firstCalls.get(firstIndex);
        Call second = secondCalls.get(secondIndex);
        Call arrival = firstIndex == 0 && secondIndex > 0 ? second : first;
        Call departure = firstIndex == firstCalls.size() - 1 && secondIndex < secondCalls.size() - 1 ? second : first;
        Call timed = first.hasTime() ? first : second;
        boolean hasBothTimes = first.hasTime() && second.hasTime();
        return new Call(
                first.station(),
                (hasBothTimes ? arrival : timed).arrivalSeconds(),
                (hasBothTimes ? departure : timed).departureSeconds(),
                departure.pickupAllowed() || (secondIndex < secondCalls.size() - 1 && second.pickupAllowed()),
                arrival.dropOffAllowed() || (secondIndex > 0 && second.dropOffAllowed()));
    }

    private void findPairs() {
        int firstCount = first.calls().size();
        int secondCount = second.calls().size();
        int[][] scores = new int[firstCount + 1][secondCount + 1];
        for (int row = firstCount - 1; row >= 0; row--) {
            Station station = first.calls().get(row).station();
            for (int column = secondCount - 1; column >= 0; column--) {
                int score = Math.max(scores[row + 1][column], scores[row][column + 1]);
                if (station.matches(second.calls().get(column).station())) {
                    // Equal times decide between two calls at one station.
                    score = Math.max(score, scores[row + 1][column + 1] + (computeShift(row, column) == 0 ? 3 : 2));
                }
                scores[row][column] = score;
            }
        }
        int row = 0;
        int column = 0;
        while (scores[row][column] > 0) {
            if (scores[row][column] == scores[row + 1][column]) {
                row++;
            } else if (scores[row][column] == scores[row][column + 1]) {
                column++;
            } else {
                pairs.add(new Pair(row++, column++));
            }
        }
    }

    /** Returns whether both have the same stations and duration, as the successive trips of a line do. */
    private boolean isRepetition() {
        return hasSameStations()
                && first.getEndSeconds() - first.getStartSeconds() == second.getEndSeconds() - second.getStartSeconds();
    }

    private LongStream streamCallShifts() {
        Itinerary firstTimes = timedPairCount < 2 ? first.withTimeBounds() : first;
        Itinerary secondTimes = timedPairCount < 2 ? second.withTimeBounds() : second;
        return pairs.stream()
                .mapToLong(pair -> computeShift(firstTimes, pair.firstIndex(), secondTimes, pair.secondIndex()));
    }

    private long computeHeadway(Pair pair, ToIntFunction<Call> getSeconds) {
        Call firstCall = first.calls().get(pair.firstIndex());
        Call secondCall = second.calls().get(pair.secondIndex());
        return firstCall.hasTime() && secondCall.hasTime()
                ? Math.abs(first.originSeconds()
                        + getSeconds.applyAsInt(firstCall)
                        - second.originSeconds()
                        - getSeconds.applyAsInt(secondCall))
                : UNRELATED;
    }

    private long computeShift(int firstIndex, int secondIndex) {
        return computeShift(first, firstIndex, second, secondIndex);
    }

    /** Returns the time between the two stays at the station, which is 0 if they intersect. */
    static long computeShift(Itinerary first, int firstIndex, Itinerary second, int secondIndex) {
        Call firstCall = first.calls().get(firstIndex);
        Call secondCall = second.calls().get(secondIndex);
        if (!firstCall.hasTime() || !secondCall.hasTime()) {
            return UNRELATED;
        }
        long offset = first.originSeconds() - second.originSeconds();
        return Math.max(
                0,
                Math.max(
                        offset + firstCall.arrivalSeconds() - secondCall.departureSeconds(),
                        secondCall.arrivalSeconds() - offset - firstCall.departureSeconds()));
    }
}
