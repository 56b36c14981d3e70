package io.cinnabar.client.named;

import static io.cinnabar.client.named.StopNames.foldText;
import static java.util.Objects.requireNonNullElse;

import io.cinnabar.protocol.inventory.Availability;
import io.cinnabar.protocol.inventory.BookedLine;
import io.cinnabar.protocol.inventory.Coach;
import io.cinnabar.protocol.inventory.Departure;
import io.cinnabar.protocol.inventory.DepartureDefinition;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.DepartureQuotas;
import io.cinnabar.protocol.inventory.LegRange;
import io.cinnabar.protocol.inventory.Limits;
import io.cinnabar.protocol.inventory.LineRequest;
import io.cinnabar.protocol.inventory.Rejection;
import io.cinnabar.protocol.inventory.SaleOptions;
import io.cinnabar.protocol.inventory.Seat;
import io.cinnabar.protocol.inventory.SeatMap;
import io.cinnabar.protocol.inventory.Stop;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Converts between names and the indexes of one version of a departure's definition. Thread-safe. */
final class NameResolver {
    private static final Pattern CALL_NUMBER = Pattern.compile("(.+)#([1-9][0-9]{0,2})");

    private final DepartureId id;
    private final int hash;
    private final List<Stop> stops;
    private final List<Coach> coaches;
    private final List<String> classes;
    private final int[] seatCountsByClass;
    private final StopTexts texts;

    /** {@code coaches} equals the definition's list, but may be shared with other departures, as {@code texts} is. */
    NameResolver(Departure departure, List<Coach> coaches, StopTexts texts) {
        this.texts = texts;
        this.id = departure.definition().id();
        this.hash = departure.definitionHash();
        this.stops = texts.shareTexts(departure.definition().stops());
        this.coaches = coaches;
        this.classes = coaches.stream().map(Coach::travelClass).distinct().toList();
        this.seatCountsByClass = new int[classes.size()];
        for (Coach coach : coaches) {
            seatCountsByClass[classes.indexOf(coach.travelClass())] +=
                    coach.seatLabels().size();
        }
    }

    int getHash() {
        return hash;
    }

    List<Stop> getStops() {
        return stops;
    }

    /** Returns an upper estimate of the heap that a cached resolver takes without its coaches and its {@link StopTexts}. */
    static long estimateOwnBytes(DepartureDefinition definition) {
        long byteCount = 448 + 8L * definition.coaches().size();
        for (Stop stop : definition.stops()) {
            byteCount += 36 + (stop.arrivalTime() == null ? 0 : 24) + (stop.departureTime() == null ? 0 : 24);
        }
        return byteCount;
    }

    /** Consecutive coaches of one layout share their list of seat labels. */
    static long estimateBytes(List<Coach> coaches) {
        long byteCount = 128;
        Set<List<String>> seatLabelLists = Collections.newSetFromMap(new IdentityHashMap<>());
        for (Coach coach : coaches) {
            byteCount += 64 + estimateBytes(coach.label()) + estimateBytes(coach.travelClass());
            byteCount +=
                    coach.compartments() == null ? 0 : 32L * coach.seatLabels().size();
            byteCount += coach.seatProperties() == null
                    ? 0
                    : coach.seatProperties().size()
                            * (256 + 4L * coach.seatLabels().size());
            if (seatLabelLists.add(coach.seatLabels())) {
                for (String label : coach.seatLabels()) {
                    byteCount += estimateBytes(label);
                }
            }
        }
        return byteCount;
    }

    static long estimateBytes(String text) {
        return 52 + 2L * text.length();
    }

    /** Returns the shortest matching range, preferring one on which passengers may board and alight. */
    LegRange resolveRange(NamedRange range) {
        return selectRange(findFromStops(range.from(), null), findToStops(range.to(), null));
    }

    private List<Integer> findFromStops(@Nullable String name, CompletedLine.@Nullable Call inherited) {
        return inherited != null ? findInheritedStops(inherited) : name == null ? List.of(0) : findStops(name);
    }

    private List<Integer> findToStops(@Nullable String name, CompletedLine.@Nullable Call inherited) {
        return inherited == null && name == null ? List.of(stops.size() - 1) : findFromStops(name, inherited);
    }

    private LegRange selectRange(List<Integer> fromStops, List<Integer> toStops) {
        LegRange best = null;
        int bestCost = Integer.MAX_VALUE;
        for (int fromStop : fromStops) {
            for (int toStop : toStops) {
                boolean isSellable =
                        stops.get(fromStop).pickupAllowed() && stops.get(toStop).dropOffAllowed();
                int cost = toStop - fromStop + (isSellable ? 0 : Limits.MAX_STOPS);
                if (fromStop < toStop && cost < bestCost) {
                    best = new LegRange(id, fromStop, toStop);
                    bestCost = cost;
                }
            }
        }
        if (best == null) {
            throw new UnresolvedNameException(
                    Rejection.Cause.STOP_NOT_FOUND,
                    "departure=%s does not call at to=%s after from=%s"
                            .formatted(
                                    id,
                                    stops.get(toStops.get(0)).code(),
                                    stops.get(fromStops.get(0)).code()));
        }
        return best;
    }

    /** As {@link #resolveRange}, and requires that passengers may board and alight at the range's ends. */
    LegRange resolveSellableRange(NamedRange range) {
        return requireSellable(resolveRange(range));
    }

    /**
     * Returns the first sellable range that starts at {@code minFromStop} or later, else the last one that starts earlier,
     * else null. The availability of such a range tells the current definition's hash, and whether sales are closed.
     */
    @Nullable
    LegRange findSellableRange(int minFromStop) {
        int toStop = stops.size() - 1;
        while (toStop > 0 && !stops.get(toStop).dropOffAllowed()) {
            toStop--;
        }
        LegRange found = null;
        for (int fromStop = 0; fromStop < toStop && (found == null || found.fromStop() < minFromStop); fromStop++) {
            if (stops.get(fromStop).pickupAllowed()) {
                found = new LegRange(id, fromStop, toStop);
            }
        }
        return found;
    }

    /**
     * The stops of a line, as far as its names resolve.
     *
     * @param fromStop if the range does not resolve, the last call at which the line may start
     * @param toStop null if the range does not resolve
     */
    record PartialRange(int fromStop, @Nullable Integer toStop) {}

    PartialRange resolvePartialRange(CompletedLine line) {
        List<Integer> fromStops = List.of(stops.size() - 2);
        try {
            fromStops = findFromStops(line.request().from(), line.from());
            LegRange range = selectRange(fromStops, findToStops(line.request().to(), line.to()));
            return new PartialRange(range.fromStop(), range.toStop());
        } catch (UnresolvedNameException e) {
            return new PartialRange(Math.min(Collections.max(fromStops), Limits.MAX_STOPS - 2), null);
        }
    }

    private LegRange requireSellable(LegRange legs) {
        Stop from = stops.get(legs.fromStop());
        Stop to = stops.get(legs.toStop());
        if (!from.pickupAllowed()) {
            throw new UnresolvedNameException(
                    Rejection.Cause.PICKUP_NOT_ALLOWED,
                    "departure=%s has no pickup at stop=%s".formatted(id, from.code()));
        }
        if (!to.dropOffAllowed()) {
            throw new UnresolvedNameException(
                    Rejection.Cause.DROP_OFF_NOT_ALLOWED,
                    "departure=%s has no drop-off at stop=%s".formatted(id, to.code()));
        }
        return legs;
    }

    LineRequest resolveLine(CompletedLine completed) {
        NamedLineRequest line = completed.request();
        LegRange legs = requireSellable(
                selectRange(findFromStops(line.from(), completed.from()), findToStops(line.to(), completed.to())));
        if (line.seats() != null) {
            return new LineRequest.NamedSeats(
                    id, legs.fromStop(), legs.toStop(), resolveSeats(line.seats()), hash, line.toOptions());
        }
        int seatCount = requireNonNullElse(line.seatCount(), 1);
        int classIndex = resolveClass(line.travelClass());
        SaleOptions options = line.toOptions();
        int excludedCoachMask = completed.kind() == null ? 0 : findOtherKindMask(classIndex, completed.kind());
        return new LineRequest.BestAvailable(
                id,
                legs.fromStop(),
                legs.toStop(),
                classIndex,
                seatCount,
                hash,
                excludedCoachMask == 0
                        ? options
                        : new SaleOptions(
                                options.quota(), options.withoutSeat(), options.criteria(), excludedCoachMask));
    }

    /** Returns a bit for each coach of a class that is not of {@code kind}, or 0 if none is of that kind. */
    private int findOtherKindMask(int classIndex, Coach.Kind kind) {
        int otherKindMask = 0;
        boolean hasKind = false;
        for (int index = 0; index < coaches.size(); index++) {
            Coach coach = coaches.get(index);
            if (coach.travelClass().equals(classes.get(classIndex))) {
                hasKind |= coach.kind() == kind;
                otherKindMask |= coach.kind() == kind ? 0 : 1 << index;
            }
        }
        return hasKind ? otherKindMask : 0;
    }

    List<Seat> resolveSeats(List<NamedSeat> seats) {
        List<String> coachLabels = coaches.stream().map(Coach::label).toList();
        List<Seat> resolved = new ArrayList<>(seats.size());
        for (NamedSeat seat : seats) {
            int coachIndex = findLabel(coachLabels, seat.coach());
            if (coachIndex < 0) {
                throw new UnresolvedNameException(
                        Rejection.Cause.SEAT_NOT_FOUND,
                        "departure=%s has no coach=%s; its coaches are %s".formatted(id, seat.coach(), coachLabels));
            }
            List<String> seatLabels = coaches.get(coachIndex).seatLabels();
            int seatIndex = findLabel(seatLabels, seat.seat());
            if (seatIndex < 0) {
                throw new UnresolvedNameException(
                        Rejection.Cause.SEAT_NOT_FOUND,
                        "departure=%s has no seat=%s; that coach has seats %s to %s"
                                .formatted(id, seat, seatLabels.get(0), seatLabels.get(seatLabels.size() - 1)));
            }
            resolved.add(new Seat(coachIndex, seatIndex));
        }
        return resolved;
    }

    boolean isPickupAllowed(int stopIndex) {
        return stops.get(stopIndex).pickupAllowed();
    }

    CompletedLine.Call describeCall(int stopIndex) {
        String code = stops.get(stopIndex).code();
        List<Integer> calls = findCallsByCode(code);
        return new CompletedLine.Call(code, stops.get(stopIndex).name(), calls.indexOf(stopIndex), calls.size());
    }

    NamedLine describeLine(BookedLine line) {
        List<NamedLine.BookedSeat> seats = new ArrayList<>(line.seats().size());
        for (Seat seat : line.seats()) {
            Coach coach = coaches.get(seat.coachIndex());
            seats.add(new NamedLine.BookedSeat(
                    coach.label(), coach.seatLabels().get(seat.seatIndex()), coach.travelClass()));
        }
        return new NamedLine(
                        line.lineNumber(),
                        id.getTrain(),
                        id.getServiceDate(),
                        describeStart(line.fromStop()),
                        describeEnd(line.toStop()),
                        seats)
                .withTerms(line.terms());
    }

    NamedAvailability describeAvailability(LegRange legs, Availability availability) {
        List<NamedAvailability.ClassCount> counts = new ArrayList<>(classes.size());
        for (int classIndex = 0; classIndex < classes.size(); classIndex++) {
            counts.add(new NamedAvailability.ClassCount(
                    classes.get(classIndex),
                    availability.freeSeatCounts().get(classIndex),
                    seatCountsByClass[classIndex]));
        }
        return new NamedAvailability(
                id.getTrain(),
                id.getServiceDate(),
                describeStart(legs.fromStop()),
                describeEnd(legs.toStop()),
                availability.salesOpen(),
                counts,
                availability.quotas().isEmpty() ? null : availability.quotas());
    }

    NamedQuotas describeQuotas(DepartureQuotas quotas) {
        return new NamedQuotas(
                id.getTrain(),
                id.getServiceDate(),
                stops.stream().map(Stop::code).toList(),
                quotas.quotas().stream().map(NamedQuotas.Usage::from).toList());
    }

    NamedSeatMap describeSeatMap(LegRange legs, SeatMap seatMap) {
        List<NamedSeatMap.CoachMap> coachMaps = new ArrayList<>(coaches.size());
        for (int coachIndex = 0; coachIndex < coaches.size(); coachIndex++) {
            Coach coach = coaches.get(coachIndex);
            List<SeatMap.State> states = seatMap.coaches().get(coachIndex);
            List<NamedSeatMap.SeatState> seats = new ArrayList<>(states.size());
            for (int seatIndex = 0; seatIndex < states.size(); seatIndex++) {
                String label = coach.seatLabels().get(seatIndex);
                List<String> properties = coach.listProperties(label);
                List<String> compartment = coach.findCompartment(label);
                seats.add(new NamedSeatMap.SeatState(
                        label,
                        states.get(seatIndex),
                        properties.isEmpty() ? null : properties,
                        compartment.isEmpty() ? null : compartment.get(0),
                        compartment.isEmpty() ? null : seatMap.genders().get(new Seat(coachIndex, seatIndex))));
            }
            coachMaps.add(new NamedSeatMap.CoachMap(coach.label(), coach.travelClass(), coach.kind(), seats));
        }
        return new NamedSeatMap(
                id.getTrain(),
                id.getServiceDate(),
                describeStart(legs.fromStop()),
                describeEnd(legs.toStop()),
                coachMaps);
    }

    private NamedStop describeStart(int stopIndex) {
        Stop stop = stops.get(stopIndex);
        return new NamedStop(stop.code(), stop.name(), stop.departureTime());
    }

    private NamedStop describeEnd(int stopIndex) {
        Stop stop = stops.get(stopIndex);
        return new NamedStop(stop.code(), stop.name(), stop.arrivalTime());
    }

    private int resolveClass(@Nullable String travelClass) {
        if (travelClass == null) {
            int largestClass = 0;
            for (int classIndex = 1; classIndex < classes.size(); classIndex++) {
                if (seatCountsByClass[classIndex] > seatCountsByClass[largestClass]) {
                    largestClass = classIndex;
                }
            }
            return largestClass;
        }
        int classIndex = findLabel(classes, travelClass);
        if (classIndex < 0) {
            throw new UnresolvedNameException(
                    Rejection.Cause.CLASS_NOT_FOUND,
                    "departure=%s has no class=%s; its classes are %s".formatted(id, travelClass, classes));
        }
        return classIndex;
    }

    /** Returns the indexes of the calls that {@code text} names; at least one. */
    List<Integer> findStops(String text) {
        List<Integer> calls = findCalls(text);
        if (!calls.isEmpty()) {
            return calls;
        }
        Matcher numbered = CALL_NUMBER.matcher(text);
        if (numbered.matches()) {
            calls = findCalls(numbered.group(1));
            int callNumber = Integer.parseInt(numbered.group(2));
            if (callNumber <= calls.size()) {
                return List.of(calls.get(callNumber - 1));
            }
        }
        throw createStopNotFound(text);
    }

    List<Coach> getCoaches() {
        return coaches;
    }

    /** Returns the indexes of the calls that correspond to {@code inherited}, of the replaced train; at least one. */
    private List<Integer> findInheritedStops(CompletedLine.Call inherited) {
        List<Integer> calls = findCorrespondingCalls(inherited);
        String inheritedName = foldText(inherited.name());
        // HTTP gives a stop without a name its code as the name.
        List<String> missingNames = List.of("", foldText(inherited.code()));
        for (int index : calls) {
            // Feeds give a station's code to another station, in another edition or another feed.
            String name = texts.foldText(stops.get(index).name());
            if (!missingNames.contains(name) && !missingNames.contains(inheritedName) && !name.equals(inheritedName)) {
                throw new UnresolvedNameException(
                        Rejection.Cause.STOP_NOT_FOUND,
                        "stop=%s has name=%s on departure=%s, but name=%s on the replaced one; give the line's from and to"
                                .formatted(inherited.code(), stops.get(index).name(), id, inherited.name()));
            }
        }
        return calls;
    }

    private List<Integer> findCorrespondingCalls(CompletedLine.Call inherited) {
        List<Integer> calls = findCallsByCode(inherited.code());
        if (calls.isEmpty()) {
            throw createStopNotFound(inherited.code());
        }
        if (calls.size() == inherited.callCount()) {
            return List.of(calls.get(inherited.callIndex()));
        }
        if (calls.size() > 1 && inherited.callCount() > 1) {
            throw new UnresolvedNameException(
                    Rejection.Cause.STOP_NOT_FOUND,
                    "stop=%s is ambiguous: departure=%s calls there %d times, the replaced one %d times; name the call as %s#N"
                            .formatted(inherited.code(), id, calls.size(), inherited.callCount(), inherited.code()));
        }
        return calls;
    }

    private UnresolvedNameException createStopNotFound(String text) {
        return new UnresolvedNameException(
                Rejection.Cause.STOP_NOT_FOUND,
                "departure=%s has no stop=%s; its stops are %s"
                        .formatted(id, text, stops.stream().map(Stop::code).toList()));
    }

    private List<Integer> findCallsByCode(String code) {
        return filterStops(stops, stop -> stop.code().equals(code));
    }

    private List<Integer> findCalls(String text) {
        List<Integer> calls = findCallsByCode(text);
        if (!calls.isEmpty()) {
            return calls;
        }
        String folded = foldText(text);
        if (folded.isEmpty()) {
            return List.of();
        }
        calls = filterStops(
                stops,
                stop -> texts.foldText(stop.code()).equals(folded)
                        || texts.foldText(stop.name()).equals(folded));
        List<Integer> exactCalls = filterStops(stops, stop -> stop.name().equals(text));
        if (listCodes(calls).size() > 1 && !exactCalls.isEmpty()) {
            calls = exactCalls;
        }
        List<String> codes = listCodes(calls);
        if (codes.size() > 1) {
            throw new UnresolvedNameException(
                    Rejection.Cause.STOP_NOT_FOUND,
                    "stop=%s is ambiguous on departure=%s; use one of the codes %s".formatted(text, id, codes));
        }
        return calls;
    }

    private List<String> listCodes(List<Integer> calls) {
        return calls.stream().map(index -> stops.get(index).code()).distinct().toList();
    }

    private static List<Integer> filterStops(List<Stop> stops, Predicate<Stop> predicate) {
        List<Integer> indexes = new ArrayList<>(2);
        for (int stopIndex = 0; stopIndex < stops.size(); stopIndex++) {
            if (predicate.test(stops.get(stopIndex))) {
                indexes.add(stopIndex);
            }
        }
        return indexes;
    }

    /** Returns the index of the equal label, else of the only label that differs just in case, else -1. */
    private static int findLabel(List<String> labels, String text) {
        int exactIndex = labels.indexOf(text);
        if (exactIndex >= 0) {
            return exactIndex;
        }
        List<String> matches = labels.stream().filter(text::equalsIgnoreCase).toList();
        return matches.size() == 1 ? labels.indexOf(matches.get(0)) : -1;
    }
}
