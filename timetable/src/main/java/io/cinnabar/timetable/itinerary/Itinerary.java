package io.cinnabar.timetable.itinerary;

import static java.util.Objects.requireNonNullElse;

import io.cinnabar.protocol.inventory.Stop;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The calls of a train on one date. The dates of a trip share one list of calls.
 *
 * @param originSeconds the epoch second from which the times of {@code calls} count
 */
public record Itinerary(long originSeconds, List<Call> calls) {
    /** The longest stop at which two sections count as one train. */
    static final int MAX_JUNCTION_SECONDS = 2 * 3600;

    public static Itinerary fromStops(List<Stop> stops) {
        long origin = stops.stream()
                .flatMap(stop -> Stream.of(stop.departureTime(), stop.arrivalTime()))
                .filter(Objects::nonNull)
                .mapToLong(Instant::getEpochSecond)
                .findFirst()
                .orElse(0);
        return new Itinerary(
                origin,
                stops.stream()
                        .map(stop -> new Call(
                                new Station(stop.code(), stop.name()),
                                toOffset(origin, stop.arrivalTime(), stop.departureTime()),
                                toOffset(origin, stop.departureTime(), stop.arrivalTime()),
                                stop.pickupAllowed(),
                                stop.dropOffAllowed()))
                        .toList());
    }

    public List<Stop> toStops() {
        return calls.stream()
                .map(call -> new Stop(
                        call.station().code(),
                        call.station().name(),
                        call.hasTime() ? toInstant(call.arrivalSeconds()) : null,
                        call.hasTime() ? toInstant(call.departureSeconds()) : null,
                        call.pickupAllowed(),
                        call.dropOffAllowed()))
                .toList();
    }

    public Instant toInstant(int seconds) {
        return Instant.ofEpochSecond(originSeconds + seconds);
    }

    /** Returns the epoch second of the first departure. */
    public long getStartSeconds() {
        return originSeconds + calls.getFirst().departureSeconds();
    }

    /** Returns the epoch second of the last arrival. */
    public long getEndSeconds() {
        return originSeconds + calls.getLast().arrivalSeconds();
    }

    /** Returns the number of whole days from its first departure to its last arrival, or 0 if either has no time. */
    public long countWholeDays() {
        return calls.getFirst().hasTime() && calls.getLast().hasTime()
                ? Math.max(
                        0,
                        Duration.ofSeconds(getEndSeconds() - getStartSeconds()).toDays())
                : 0;
    }

    /** Returns whether {@code next} starts where and after this ends, and does not turn back. */
    public boolean isContinuedBy(Itinerary next) {
        Call last = calls.getLast();
        Call first = next.calls.getFirst();
        if (!last.hasTime() || !first.hasTime() || !last.station().matches(first.station())) {
            return false;
        }
        long stopSeconds = next.getStartSeconds() - (originSeconds + last.arrivalSeconds());
        Set<Station> stations = new HashSet<>();
        calls.forEach(call -> stations.add(call.station()));
        return stopSeconds >= 0
                && stopSeconds <= MAX_JUNCTION_SECONDS
                && next.calls.stream().skip(1).noneMatch(call -> stations.contains(call.station()));
    }

    /**
     * Returns whether both are under way at one time, whatever their stations. Neither one that starts where the other
     * ends nor another day's run of a long train counts.
     */
    public boolean runsDuring(Itinerary other) {
        if (getStartSeconds() > other.getEndSeconds()
                || other.getStartSeconds() > getEndSeconds()
                || endsAtStartOf(other)
                || other.endsAtStartOf(this)) {
            return false;
        }
        Alignment alignment = new Alignment(this, other);
        return !alignment.hasCommonSection()
                || alignment.getMinCallShiftSeconds() < Alignment.MAX_OVERLAP_SHIFT_SECONDS;
    }

    private boolean endsAtStartOf(Itinerary next) {
        return getEndSeconds() == next.getStartSeconds()
                && calls.getLast().station().matches(next.calls.getFirst().station());
    }

    /** Returns this followed by {@code next}, for which {@link #isContinuedBy} holds. */
    public Itinerary append(Itinerary next) {
        List<Call> nextCalls = next.rebaseCalls(originSeconds);
        List<Call> joined = new ArrayList<>(calls);
        Call arrival = joined.removeLast();
        Call departure = nextCalls.getFirst();
        joined.add(new Call(
                arrival.station(),
                arrival.arrivalSeconds(),
                departure.departureSeconds(),
                departure.pickupAllowed(),
                arrival.dropOffAllowed()));
        joined.addAll(nextCalls.subList(1, nextCalls.size()));
        return new Itinerary(originSeconds, joined);
    }

    /** Returns the calls from {@code firstIndex} to {@code lastIndex}, both included. */
    public Itinerary getSection(int firstIndex, int lastIndex) {
        return new Itinerary(originSeconds, calls.subList(firstIndex, lastIndex + 1));
    }

    public Itinerary shiftTimes(long seconds) {
        return new Itinerary(originSeconds + seconds, calls);
    }

    /** Returns whether it arrives at a call before either time of an earlier one. */
    public boolean hasDecreasingTimes() {
        int latestSeconds = Call.NO_TIME;
        for (Call call : calls) {
            if (call.hasTime() && call.arrivalSeconds() < latestSeconds) {
                return true;
            }
            latestSeconds = Math.max(latestSeconds, Math.max(call.arrivalSeconds(), call.departureSeconds()));
        }
        return false;
    }

    /** Returns the epoch seconds of all its arrivals and departures. */
    public LongStream streamSeconds() {
        return calls.stream()
                .filter(Call::hasTime)
                .flatMapToLong(call ->
                        LongStream.of(originSeconds + call.arrivalSeconds(), originSeconds + call.departureSeconds()));
    }

    /** Returns the latest of {@code minTime} and its times. */
    public Instant findLatestTime(Instant minTime) {
        Instant latestTime = Instant.ofEpochSecond(streamSeconds().max().orElse(0));
        return latestTime.isAfter(minTime) ? latestTime : minTime;
    }

    public boolean hasAllTimes() {
        return calls.stream().allMatch(Call::hasTime);
    }

    /** Returns whether both have equal calls at equal absolute times. */
    public boolean hasCallsOf(Itinerary other) {
        return Math.abs(originSeconds - other.originSeconds) < 1 << 30
                && calls.equals(other.rebaseCalls(originSeconds));
    }

    /** Gives each untimed call between timed ones a stay from the previous departure to the next arrival. */
    public Itinerary withTimeBounds() {
        if (hasAllTimes()) {
            return this;
        }
        List<Call> bounded = new ArrayList<>(calls);
        int previousIndex = -1;
        for (int nextIndex = 0; nextIndex < calls.size(); nextIndex++) {
            if (calls.get(nextIndex).hasTime()) {
                for (int index = previousIndex + 1; previousIndex >= 0 && index < nextIndex; index++) {
                    Call call = calls.get(index);
                    bounded.set(
                            index,
                            new Call(
                                    call.station(),
                                    /* arrivalSeconds= */ calls.get(previousIndex)
                                            .departureSeconds(),
                                    /* departureSeconds= */ calls.get(nextIndex).arrivalSeconds(),
                                    call.pickupAllowed(),
                                    call.dropOffAllowed()));
                }
                previousIndex = nextIndex;
            }
        }
        return new Itinerary(originSeconds, bounded);
    }

    List<Call> rebaseCalls(long newOriginSeconds) {
        int shiftSeconds = Math.toIntExact(originSeconds - newOriginSeconds);
        return calls.stream().map(call -> call.shiftTimes(shiftSeconds)).toList();
    }

    /** Returns the ends, such as {@code A 2026-02-16T08:00:00Z to C}. */
    @Override
    public String toString() {
        Call first = calls.getFirst();
        return "%s%s to %s"
                .formatted(
                        first.station().code(),
                        first.hasTime() ? " " + toInstant(first.departureSeconds()) : "",
                        calls.getLast().station().code());
    }

    private static int toOffset(long origin, @Nullable Instant time, @Nullable Instant fallback) {
        if (time == null && fallback == null) {
            return Call.NO_TIME;
        }
        return Math.clamp(requireNonNullElse(time, fallback).getEpochSecond() - origin, -(1 << 30), 1 << 30);
    }
}
