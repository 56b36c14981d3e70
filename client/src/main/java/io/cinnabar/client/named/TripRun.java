package io.cinnabar.client.named;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.inventory.DefinitionCodec;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.Stop;
import io.cinnabar.protocol.inventory.StopTimes;
import io.cinnabar.protocol.inventory.TripState;
import java.nio.LongBuffer;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * A departure in the {@link TripIndex}.
 *
 * @param startTime the earliest time at which it leaves a stop
 * @param byteCount an estimate of the heap that it added to the index
 */
record TripRun(long segmentKey, int definitionHash, int epochDay, long startTime, Schedule schedule, int byteCount) {
    /** What the runs of a train on different dates have in common. Its times are relative to their start. */
    record Schedule(
            String train,
            TripRoute route,
            LongBuffer arrivalOffsets,
            LongBuffer leaveOffsets,
            List<ClassSize> classes) {}

    record ClassSize(String travelClass, int seatCount) {}

    /** Creates runs that share their equal parts. Not thread-safe. */
    static final class Decoder {
        private final Map<TripRoute, TripRoute> routes = new HashMap<>();
        private final Map<Schedule, Schedule> schedules = new HashMap<>();
        private final Map<List<ClassSize>, List<ClassSize>> classLists = new HashMap<>();
        private final Map<TripRoute.Call, TripRoute.Call> calls = new HashMap<>();
        private int addedBytes;

        Decoder(Set<TripRoute> knownRoutes) {
            knownRoutes.forEach(route -> routes.put(route, route));
        }

        TripRun decodeRun(byte[] definition) {
            ByteReader reader = new ByteReader(definition);
            DepartureId id = DepartureId.read(reader);
            List<Stop> stops = DefinitionCodec.decodeStops(reader);
            List<ClassSize> classes = new ArrayList<>();
            DefinitionCodec.decodeClassSizes(reader)
                    .forEach((name, seatCount) -> classes.add(new ClassSize(name, seatCount)));
            StopTimes times = new StopTimes(id, stops, 0);
            long startTime = times.getFirstLeaveTime();
            LongBuffer arrivalOffsets = LongBuffer.allocate(stops.size());
            LongBuffer leaveOffsets = LongBuffer.allocate(stops.size());
            List<TripRoute.Call> routeCalls = new ArrayList<>(stops.size());
            addedBytes = 64;
            for (int index = 0; index < stops.size(); index++) {
                Stop stop = stops.get(index);
                Instant arrivalTime = stop.arrivalTime();
                arrivalOffsets.put(index, arrivalTime == null ? 0 : arrivalTime.toEpochMilli() - startTime);
                leaveOffsets.put(index, times.getLeaveTime(index) - startTime);
                TripRoute.Call call = new TripRoute.Call(
                        stop.code(),
                        stop.name(),
                        arrivalTime != null,
                        stop.departureTime() != null,
                        stop.pickupAllowed(),
                        stop.dropOffAllowed());
                routeCalls.add(share(
                        calls,
                        call,
                        256 + 2 * (stop.code().length() + stop.name().length())));
            }
            TripRoute route = share(routes, new TripRoute(routeCalls), 192 + 48 * stops.size());
            Schedule schedule = share(
                    schedules,
                    new Schedule(
                            id.getTrain(),
                            route,
                            arrivalOffsets,
                            leaveOffsets,
                            share(classLists, classes, 128 * classes.size())),
                    256 + 16 * stops.size());
            return new TripRun(
                    id.getSegmentKey(),
                    DefinitionCodec.computeHash(definition, 0, definition.length),
                    (int) id.getServiceDate().toEpochDay(),
                    startTime,
                    schedule,
                    addedBytes);
        }

        private <T> T share(Map<T, T> instances, T value, int byteCount) {
            T shared = instances.putIfAbsent(value, value);
            addedBytes += shared == null ? byteCount : 0;
            return shared == null ? value : shared;
        }
    }

    TripRoute getRoute() {
        return schedule.route;
    }

    DepartureId toDepartureId() {
        return new DepartureId(schedule.train, LocalDate.ofEpochDay(epochDay));
    }

    long getLeaveTime(int stopIndex) {
        return startTime + schedule.leaveOffsets.get(stopIndex);
    }

    NamedTrip describeTrip(int fromStop, int toStop, TripState state) {
        List<NamedAvailability.ClassCount> counts = new ArrayList<>(schedule.classes.size());
        for (ClassSize size : schedule.classes) {
            counts.add(new NamedAvailability.ClassCount(
                    size.travelClass, state.availability().freeSeatCounts().get(counts.size()), size.seatCount));
        }
        TripRoute.Call from = getRoute().getCalls().get(fromStop);
        TripRoute.Call to = getRoute().getCalls().get(toStop);
        return new NamedTrip(
                schedule.train,
                LocalDate.ofEpochDay(epochDay),
                new NamedStop(
                        from.code(),
                        from.name(),
                        from.hasDepartureTime() ? Instant.ofEpochMilli(getLeaveTime(fromStop)) : null),
                new NamedStop(
                        to.code(),
                        to.name(),
                        to.hasArrivalTime()
                                ? Instant.ofEpochMilli(startTime + schedule.arrivalOffsets.get(toStop))
                                : null),
                getRoute().formatCall(fromStop),
                getRoute().formatCall(toStop),
                state.delayMinutes(),
                state.isCancelled(),
                state.availability().salesOpen(),
                counts,
                state.availability().quotas().isEmpty()
                        ? null
                        : state.availability().quotas());
    }
}
