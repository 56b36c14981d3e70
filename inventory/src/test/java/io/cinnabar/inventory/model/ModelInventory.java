package io.cinnabar.inventory.model;

import static io.cinnabar.inventory.model.RejectedException.rejectIf;
import static io.cinnabar.inventory.model.RejectedException.toResult;

import io.cinnabar.inventory.model.ModelBooking.Line;
import io.cinnabar.protocol.inventory.Availability;
import io.cinnabar.protocol.inventory.BookedLine;
import io.cinnabar.protocol.inventory.Booking;
import io.cinnabar.protocol.inventory.BookingReference;
import io.cinnabar.protocol.inventory.BookingStatus;
import io.cinnabar.protocol.inventory.Cancellation;
import io.cinnabar.protocol.inventory.Change;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.DefinitionCodec;
import io.cinnabar.protocol.inventory.Departure;
import io.cinnabar.protocol.inventory.DepartureDefinition;
import io.cinnabar.protocol.inventory.DepartureFilter;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.DeparturePage;
import io.cinnabar.protocol.inventory.DepartureQuotas;
import io.cinnabar.protocol.inventory.DepartureState;
import io.cinnabar.protocol.inventory.DepartureState.Origin;
import io.cinnabar.protocol.inventory.DepartureState.Status;
import io.cinnabar.protocol.inventory.DepartureSummary;
import io.cinnabar.protocol.inventory.Gender;
import io.cinnabar.protocol.inventory.ImportFence;
import io.cinnabar.protocol.inventory.LegRange;
import io.cinnabar.protocol.inventory.LineRequest;
import io.cinnabar.protocol.inventory.LineTerms;
import io.cinnabar.protocol.inventory.ManifestPage;
import io.cinnabar.protocol.inventory.Precondition;
import io.cinnabar.protocol.inventory.Query;
import io.cinnabar.protocol.inventory.Receipt;
import io.cinnabar.protocol.inventory.Rejection;
import io.cinnabar.protocol.inventory.Rejection.Cause;
import io.cinnabar.protocol.inventory.Result;
import io.cinnabar.protocol.inventory.Sale;
import io.cinnabar.protocol.inventory.Seat;
import io.cinnabar.protocol.inventory.SeatAssignment;
import io.cinnabar.protocol.inventory.SeatMap;
import io.cinnabar.protocol.inventory.TaggedDeparture;
import io.cinnabar.protocol.inventory.TripState;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The inventory as docs/inventory.md describes it, in plain collections and without regard to speed. It shares no logic
 * with the state machine. It omits the limits in bytes, and which booking {@code BOOKED_SEAT_AFFECTED} names.
 */
final class ModelInventory {
    private final Map<Long, ModelDeparture> departures = new HashMap<>();
    private final Map<Long, ModelDeparture> retiredDepartures = new HashMap<>();
    private final ModelHistory history = new ModelHistory();
    private ImportFence fence = ImportFence.INITIAL;
    private byte[] feedRecords = new byte[0];
    private final Map<String, String> timeZones = new HashMap<>();
    private long now;
    private String seller = "";

    /** Null unless the caller is a retailer. */
    private Integer maxHeldSeats;

    /** What each tag that the state machine has returned stands for. */
    private final Map<Long, List<?>> contentsByTag = new HashMap<>();

    private final Map<List<?>, Long> tagsByContent = new HashMap<>();
    private final Map<DepartureId, Long> lastTags = new HashMap<>();

    void advanceTime(long logTime) {
        now = logTime;
        retiredDepartures
                .values()
                .removeIf(departure ->
                        departure.hasArrived(now - Duration.ofDays(30).toMillis()));
        for (ModelDeparture departure : List.copyOf(departures.values())) {
            departure.bookings.values().removeIf(booking -> booking.isForgotten(now));
            if (departure.isPastRetireTime(now)) {
                removeDeparture(departure);
            }
        }
    }

    Optional<ModelDeparture> findDeparture(DepartureId id) {
        return Optional.ofNullable(departures.get(id.getSegmentKey()));
    }

    /** Returns the state that the list of departures shows. */
    Optional<DepartureState> findState(DepartureId id) {
        return findListedDeparture(id).map(ModelInventory::getListedState);
    }

    void setCaller(String name, Integer heldSeatLimit) {
        seller = name;
        maxHeldSeats = heldSeatLimit;
    }

    ImportFence getFence() {
        return fence;
    }

    Result<?> executeCommand(Command<?> command) {
        if (command.getOpcode().isAdministrative()) {
            setCaller("", null);
        }
        return toResult(() -> applyCommand(command));
    }

    private Object applyFenced(long importId, ImportFence expectedFence, Supplier<Object> execution) {
        rejectIf(fence.importId() != importId && !fence.equals(expectedFence), Cause.CONCURRENT_IMPORT);
        Object change = execution.get();
        fence = new ImportFence(importId, fence.commandCount() + 1);
        return change;
    }

    private Object applyRecorded(Command.RecordedImport recorded) {
        Command.FencedImport fenced = recorded.fenced();
        return applyFenced(fenced.importId(), fenced.expectedFence(), () -> {
            Change change = applyImport(fenced.command(), recorded.keepsStatus());
            if (recorded.record().length > 0) {
                getDeparture(recorded.departure()).importRecord = recorded.record();
            }
            return change;
        });
    }

    private Change applyUnrecorded(Command.DepartureCommand command) {
        rejectIf(readImportRecord(command.departure()).length > 0, Cause.DEPARTURE_CHANGED);
        return applyImport(command, false);
    }

    private Change applyImport(Command.DepartureCommand command, boolean keepsStatus) {
        return switch (command) {
            case Command.ImportDeparture load -> importDeparture(load, null, keepsStatus);
            case Command.ReplaceDeparture replacement -> replaceDeparture(replacement, keepsStatus);
            case Command.SuspendDeparture suspension -> suspendDeparture(suspension);
            default -> withdrawDeparture((Command.WithdrawDeparture) command);
        };
    }

    private byte[] readImportRecord(DepartureId id) {
        return findListedDeparture(id).map(departure -> departure.importRecord).orElse(new byte[0]);
    }

    /** The manual leaves a tag's value open. Returns whether equal departures, and only those, have had equal tags. */
    boolean recordTag(DepartureId id, long tag) {
        List<?> content = listTaggedContent(getDeparture(id));
        lastTags.put(id, tag);
        return contentsByTag.computeIfAbsent(tag, _ -> content).equals(content)
                && tagsByContent.computeIfAbsent(content, _ -> tag) == tag;
    }

    long getLastTag(DepartureId id) {
        return lastTags.getOrDefault(id, 0L);
    }

    private List<?> listTaggedContent(ModelDeparture departure) {
        return List.of(
                departure.definition,
                departure.status,
                departure.delayMinutes,
                departure.getCancellation(),
                Set.copyOf(departure.blockedSeats),
                Map.copyOf(departure.quotas),
                departure.isSalesOpen(now));
    }

    private Object applyConditional(Command.Conditional conditional) {
        Optional<ModelDeparture> departure = findDeparture(conditional.departure());
        rejectIf(
                departure.isEmpty() && !(conditional.command() instanceof Command.LoadDeparture),
                Cause.DEPARTURE_NOT_FOUND);
        Predicate<Precondition.Tags> matches = tags -> departure.isPresent()
                && (tags.isAny()
                        || tags.values().stream()
                                .map(contentsByTag::get)
                                .anyMatch(listTaggedContent(departure.get())::equals));
        Precondition condition = conditional.precondition();
        rejectIf(condition.ifMatch() != null && !matches.test(condition.ifMatch()), Cause.PRECONDITION_FAILED);
        rejectIf(condition.ifNoneMatch() != null && matches.test(condition.ifNoneMatch()), Cause.PRECONDITION_FAILED);
        rejectIf(
                condition.salesOpen() != null
                        && !condition
                                .salesOpen()
                                .equals(departure
                                        .map(found -> found.isSalesOpen(now))
                                        .orElse(true)),
                Cause.SALES_OPEN_MISMATCH);
        return applyCommand(conditional.command());
    }

    private Object applyCommand(Command<?> command) {
        return switch (command) {
            case Command.FencedImport fenced ->
                applyFenced(fenced.importId(), fenced.expectedFence(), () -> {
                    rejectIf(feedRecords.length > 0, Cause.CONCURRENT_IMPORT);
                    return applyUnrecorded(fenced.command());
                });
            case Command.Conditional conditional -> applyConditional(conditional);
            case Command.SetTimeZones setting -> {
                Map<String, String> before = Map.copyOf(timeZones);
                setting.zonesByCode()
                        .forEach((code, zone) -> timeZones.compute(code, (_, _) -> zone.isEmpty() ? null : zone));
                yield before.equals(timeZones) ? Change.UNCHANGED : Change.UPDATED;
            }
            case Command.RecordedImport recorded -> applyRecorded(recorded);
            case Command.SetFeedRecords update ->
                applyFenced(update.importId(), update.expectedFence(), () -> {
                    feedRecords = update.records();
                    return Change.UPDATED;
                });
            case Command.Hold hold -> createBooking(hold, booking -> booking.setExpiry(now, hold.holdMillis()));
            case Command.Buy buy -> createBooking(buy, booking -> booking.purchase(buy.details(), now));
            case Command.EraseDetails erase
            when findBooking(erase.reference()) == null && history.hasEndedWithin(erase.reference(), now) ->
                new Receipt(erase.reference(), BookingStatus.CANCELLED, 0, 0, List.of());
            case Command.BookingUpdate update -> updateBooking(update);
            case Command.LoadDeparture load -> loadDeparture(load.definition(), null, List.of());
            case Command.SetSalesOpen setting -> setSalesOpen(getDeparture(setting.departure()), setting.open());
            case Command.SetSeatsBlocked block -> setSeatsBlocked(getDeparture(block.departure()), block);
            case Command.ImportDeparture _,
                    Command.ReplaceDeparture _,
                    Command.SuspendDeparture _,
                    Command.WithdrawDeparture _ -> applyUnrecorded((Command.DepartureCommand) command);
            case Command.SetCancelled setting ->
                getDeparture(setting.departure()).setCancelled(setting);
            case Command.ReseatDeparture reseating -> {
                getDeparture(reseating.departure());
                yield loadDeparture(reseating.definition(), null, reseating.assignments());
            }
            case Command.SetQuotas setting -> getDeparture(setting.departure()).setQuotas(setting.change(), now);
            case Command.SetDelay delay -> setDelay(getDeparture(delay.departure()), delay.delayMinutes());
            case Command.RetireDeparture retire ->
                retireDeparture(getDeparture(retire.departure()), retire.confirmedBookingCount());
        };
    }

    Result<?> executeQuery(Query<?> query) {
        return toResult(() -> switch (query) {
            case Query.GetBooking get -> readBooking(get.reference(), null);
            case Query.GetSellerBooking get -> {
                ModelBooking booking = findBooking(get.reference());
                rejectIf(booking != null && !booking.sale.seller().equals(get.seller()), Cause.BOOKING_NOT_FOUND);
                yield readBooking(get.reference(), get.seller());
            }
            case Query.GetAvailability get ->
                get.ranges().stream()
                        .map(range -> toResult(() -> readAvailability(range)))
                        .toList();
            case Query.GetTripStates get ->
                get.ranges().stream()
                        .map(range -> toResult(() -> readTripState(range)))
                        .toList();
            case Query.GetTimeZones _ -> Map.copyOf(timeZones);
            case Query.GetQuotas get ->
                new DepartureQuotas(
                        getDeparture(get.departure()).definition.computeHash(),
                        getDeparture(get.departure()).listQuotas(now));
            case Query.GetImportFence _ -> fence;
            case Query.GetImportRecord get ->
                ByteBuffer.wrap(get.departure() == null ? feedRecords : readImportRecord(get.departure()));
            case Query.GetSeatMap get -> readSeatMap(get.range());
            case Query.GetManifest get -> readManifest(get);
            case Query.GetSummaries get -> listSummaries(get.departures());
            case Query.ListDepartures list -> listDepartures(list);
            case Query.GetTaggedDeparture get ->
                new TaggedDeparture(
                        0,
                        getDeparture(get.departure()).listSeats().stream()
                                .filter(getDeparture(get.departure()).blockedSeats::contains)
                                .toList(),
                        readDeparture(getDeparture(get.departure())));
            case Query.GetDeparture get -> readDeparture(getDeparture(get.departure()));
        });
    }

    private Receipt createBooking(Command.BookingCommand command, Consumer<ModelBooking> initializer) {
        ModelBooking booking = new ModelBooking(command.getBookingId());
        booking.sale = new Sale(seller, 0);
        initializer.accept(booking);
        checkDuplicates(booking, command.lines(), false);
        history.checkUnused(booking.id, collectDeclaredMasks(command).keySet(), now, getRetailer());
        return completeCommand(booking, replaceLines(booking, Command.ALL_LINES, command));
    }

    private Receipt updateBooking(Command.BookingUpdate update) {
        Map<Long, Integer> declaredMasks = collectDeclaredMasks(update);
        ModelBooking booking = getBookingForUpdate(update.reference(), update.expectedVersion(), declaredMasks);
        boolean needsHold = (update instanceof Command.Amend amend
                        && amend.details() == null
                        && booking.status == BookingStatus.HELD)
                || update instanceof Command.Purchase
                || update instanceof Command.Extend
                || update instanceof Command.Release;
        rejectIf(needsHold && booking.status != BookingStatus.HELD, Cause.ALREADY_PURCHASED);
        rejectIf(!needsHold && booking.status == BookingStatus.HELD, Cause.NOT_PURCHASED);
        boolean hasRetiredDeparture = booking.computeCoachMasks().size() < booking.coachMasks.size();

        Set<Long> oldKeys = booking.computeCoachMasks().keySet();
        List<BookedLine> addedLines = List.of();
        switch (update) {
            case Command.Purchase purchase -> {
                rejectIf(hasRetiredDeparture, Cause.DEPARTURE_NOT_FOUND);
                booking.lines
                        .values()
                        .forEach(line -> line.departure().checkRunning(line.fromStop(), line.toStop(), now));
                booking.purchase(purchase.details(), now);
            }
            case Command.Extend extend -> {
                rejectIf(hasRetiredDeparture, Cause.DEPARTURE_NOT_FOUND);
                booking.lines
                        .values()
                        .forEach(line -> line.departure().checkRunning(line.fromStop(), line.toStop(), now));
                if (now + extend.holdMillis() > booking.expiryTime) {
                    booking.setExpiry(now, extend.holdMillis());
                }
            }
            case Command.Release _ -> booking.lines.clear();
            case Command.Cancel cancel -> booking.lines.keySet().removeAll(selectLines(booking, cancel.lineNumbers()));
            case Command.Exchange exchange -> {
                addedLines = exchangeLines(booking, exchange.lineNumbers(), exchange);
                booking.details = Objects.requireNonNullElse(exchange.details(), booking.details);
            }
            case Command.Reaccommodate move -> addedLines = exchangeLines(booking, move.lineNumbers(), move);
            case Command.EraseDetails _ -> booking.details = new byte[0];
            case Command.CancelSeats cancel -> booking.cancelSeats(cancel.seats());
            case Command.Amend amend -> {
                selectLines(booking, amend.lineNumbers());
                rejectIf(needsHold && hasRetiredDeparture, Cause.DEPARTURE_NOT_FOUND);
                addedLines = exchangeLines(booking, amend.lineNumbers(), amend);
                booking.details = Objects.requireNonNullElse(amend.details(), booking.details);
            }
            case Command.ExchangeForHold exchange -> exchangeForHold(booking, exchange, declaredMasks);
        }
        if (booking.lines.isEmpty()) {
            linkDepartures(booking);
            history.recordUse(booking.id, oldKeys, oldKeys.size());
            BookingStatus status = needsHold ? BookingStatus.RELEASED : BookingStatus.CANCELLED;
            return new Receipt(update.reference(), status, booking.version + 1, 0, List.of());
        }
        Receipt receipt = completeCommand(booking, addedLines);
        history.recordMove(oldKeys, receipt, booking.sale.seller());
        if (booking.status == BookingStatus.HELD) {
            history.recordHoldChange(booking);
        }
        return receipt;
    }

    private ModelBooking getBookingForUpdate(
            BookingReference reference, int expectedVersion, Map<Long, Integer> declaredMasks) {
        Set<Long> declaredKeys = declaredMasks.keySet();
        rejectIf(isForeign(findBooking(reference)), Cause.BOOKING_NOT_FOUND);
        ModelBooking booking = getBooking(reference, declaredKeys, getRetailer());
        booking.computeCoachMasks()
                .forEach((key, mask) ->
                        rejectIf((mask & ~declaredMasks.get(key)) != 0, Cause.STALE_REFERENCE, booking, declaredKeys));
        rejectIf(
                expectedVersion != 0 && expectedVersion != booking.version,
                Cause.VERSION_MISMATCH,
                booking,
                declaredKeys);
        return booking;
    }

    private void exchangeForHold(
            ModelBooking booking, Command.ExchangeForHold exchange, Map<Long, Integer> declaredMasks) {
        Set<Integer> removedLines = selectLines(booking, exchange.lineNumbers());
        rejectIf(isForeign(findBooking(exchange.hold())), Cause.HOLD_NOT_FOUND);
        if (findBooking(exchange.hold()) == null) {
            history.checkNotMoved(exchange.hold(), getRetailer());
            rejectIf(true, Cause.HOLD_NOT_FOUND);
        }
        ModelBooking hold = getBookingForUpdate(exchange.hold(), exchange.expectedHoldVersion(), declaredMasks);
        rejectIf(hold.status != BookingStatus.HELD, Cause.ALREADY_PURCHASED);
        rejectIf(hold.computeCoachMasks().size() < hold.coachMasks.size(), Cause.DEPARTURE_NOT_FOUND);
        List<Line> lines = List.copyOf(hold.lines.values());
        lines.forEach(line -> line.departure().checkRunning(line.fromStop(), line.toStop(), now));
        List<LineRequest> requests = lines.stream().map(Line::toRequest).toList();
        checkDuplicates(booking, requests, true);
        checkSize(booking, removedLines, requests);
        hold.lines.clear();
        linkDepartures(hold);
        booking.lines.keySet().removeAll(removedLines);
        lines.forEach(booking::addLine);
        booking.details = Objects.requireNonNullElse(exchange.details(), booking.details);
    }

    private static Map<Long, Integer> collectDeclaredMasks(Command.BookingCommand command) {
        Map<Long, Integer> masks = new LinkedHashMap<>();
        if (command instanceof Command.BookingUpdate update) {
            update.reference().keys().forEach(key -> masks.put(key.segmentKey(), key.coachMask()));
        }
        if (command instanceof Command.ExchangeForHold exchange) {
            exchange.hold()
                    .keys()
                    .forEach(key -> masks.merge(key.segmentKey(), key.coachMask(), (left, right) -> left | right));
        }
        for (LineRequest line : command.lines()) {
            int mask = line instanceof LineRequest.NamedSeats named
                    ? new Line(null, 0, 0, named.seats(), LineTerms.NONE, 0).getCoachMask()
                    : -1;
            masks.merge(line.departure().getSegmentKey(), mask, (left, right) -> left | right);
        }
        return masks;
    }

    /** Returns null unless the caller is a retailer. */
    private String getRetailer() {
        return maxHeldSeats == null ? null : seller;
    }

    private boolean isForeign(ModelBooking booking) {
        return maxHeldSeats != null && booking != null && !booking.sale.seller().equals(seller);
    }

    /** {@code ownSeatCount} counts the seats that {@code booking} will have on {@code departure}. */
    private void checkHoldLimit(ModelBooking booking, ModelDeparture departure, int ownSeatCount) {
        if (maxHeldSeats != null && booking.status == BookingStatus.HELD) {
            int otherSeatCount = departure.listLiveBookings(now).stream()
                    .filter(other -> other != booking && other.status == BookingStatus.HELD && !isForeign(other))
                    .flatMap(other -> other.lines.values().stream())
                    .filter(line -> line.departure() == departure)
                    .mapToInt(Line::countTickets)
                    .sum();
            rejectIf(ownSeatCount + otherSeatCount > maxHeldSeats, Cause.HOLD_LIMIT_EXCEEDED);
        }
    }

    private ModelBooking findBooking(BookingReference reference) {
        return reference.keys().stream()
                .map(key -> departures.get(key.segmentKey()))
                .filter(Objects::nonNull)
                .map(departure -> departure.bookings.get(reference.id()))
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null);
    }

    private ModelBooking getBooking(BookingReference reference, Set<Long> declaredKeys, String retailer) {
        ModelBooking booking = findBooking(reference);
        if (booking == null) {
            history.checkNotMoved(reference, retailer);
        }
        rejectIf(booking == null, Cause.BOOKING_NOT_FOUND);
        rejectIf(!booking.isLive(now), Cause.HOLD_EXPIRED);
        rejectIf(!declaredKeys.containsAll(booking.coachMasks.keySet()), Cause.STALE_REFERENCE, booking, declaredKeys);
        return booking;
    }

    private void checkDuplicates(ModelBooking booking, List<LineRequest> lines, boolean isUpdate) {
        for (LineRequest line : lines) {
            ModelBooking other = findDeparture(line.departure())
                    .map(departure -> departure.bookings.get(booking.id))
                    .orElse(booking);
            rejectIf(other != booking && (isForeign(other) || (!other.isLive(now) && !isUpdate)), Cause.BOOKING_ENDED);
            rejectIf(
                    other != booking,
                    Cause.DUPLICATE_BOOKING,
                    other,
                    Set.of(line.departure().getSegmentKey()));
        }
        lines.stream()
                .map(line -> line.departure().getSegmentKey())
                .filter(key -> isUpdate && !booking.computeCoachMasks().containsKey(key))
                .forEach(key -> history.checkNoForeignForward(booking.id, key, getRetailer()));
    }

    private static Set<Integer> selectLines(ModelBooking booking, Set<Integer> lineNumbers) {
        if (lineNumbers.equals(Command.ALL_LINES)) {
            return Set.copyOf(booking.lines.keySet());
        }
        rejectIf(!booking.lines.keySet().containsAll(lineNumbers), Cause.LINE_NOT_FOUND);
        return lineNumbers;
    }

    private static void checkSize(ModelBooking booking, Set<Integer> removedLines, List<LineRequest> requests) {
        Map<DepartureId, Integer> seatCounts = new HashMap<>();
        requests.forEach(request -> seatCounts.merge(request.departure(), request.seatCount(), Integer::sum));
        booking.lines.forEach((lineNumber, line) -> {
            if (!removedLines.contains(lineNumber)) {
                seatCounts.merge(line.departure().definition.id(), line.countTickets(), Integer::sum);
            }
        });
        int lineCount = booking.lines.size() - removedLines.size() + requests.size();
        rejectIf(
                lineCount > 32
                        || seatCounts.size() > 8
                        || seatCounts.values().stream().anyMatch(count -> count > 64),
                Cause.BOOKING_TOO_LARGE);
    }

    private List<BookedLine> exchangeLines(
            ModelBooking booking, Set<Integer> lineNumbers, Command.BookingUpdate command) {
        Set<Integer> removedLines = selectLines(booking, lineNumbers);
        checkDuplicates(booking, command.lines(), true);
        checkSize(booking, removedLines, command.lines());
        return replaceLines(booking, removedLines, command);
    }

    private List<BookedLine> replaceLines(
            ModelBooking booking, Set<Integer> removedLines, Command.BookingCommand command) {
        Map<Integer, Line> originalLines = Map.copyOf(booking.lines);
        booking.lines.keySet().removeAll(removedLines);
        List<BookedLine> addedLines = new ArrayList<>();
        try {
            for (LineRequest request : command.lines()) {
                ModelDeparture departure = getDeparture(request.departure());
                int otherSeatCount = booking.lines.values().stream()
                                .filter(other -> other.departure() == departure)
                                .mapToInt(Line::countTickets)
                                .sum()
                        + command.lines().stream()
                                .skip(addedLines.size() + 1L)
                                .filter(later -> later.departure().equals(request.departure()))
                                .mapToInt(LineRequest::seatCount)
                                .sum();
                Line line =
                        departure.sellLine(request, 64 - otherSeatCount, command instanceof Command.Reaccommodate, now);
                checkHoldLimit(booking, departure, otherSeatCount + line.countTickets());
                int lineNumber = booking.addLine(line);
                departure.bookings.put(booking.id, booking);
                addedLines.add(line.toBookedLine(lineNumber, request.definitionHash()));
            }
            return addedLines;
        } catch (RejectedException e) {
            booking.lines.clear();
            booking.lines.putAll(originalLines);
            linkDepartures(booking);
            throw new RejectedException(new Rejection(e.rejection.cause(), addedLines.size(), null, 0));
        }
    }

    /** Makes exactly the departures of the booking's lines list it. */
    private void linkDepartures(ModelBooking booking) {
        departures.values().forEach(departure -> departure.bookings.remove(booking.id, booking));
        booking.lines.values().forEach(line -> line.departure().bookings.put(booking.id, booking));
    }

    private Receipt completeCommand(ModelBooking booking, List<BookedLine> addedLines) {
        linkDepartures(booking);
        booking.version++;
        booking.coachMasks.clear();
        booking.coachMasks.putAll(booking.computeCoachMasks());
        if (booking.version == 1 && booking.status == BookingStatus.HELD) {
            history.recordUse(booking.id, booking.coachMasks.keySet(), booking.coachMasks.size());
        }
        return new Receipt(
                booking.getReference(Set.of()), booking.status, booking.version, booking.expiryTime, addedLines);
    }

    private ModelDeparture getDeparture(DepartureId id) {
        rejectIf(findDeparture(id).isEmpty(), Cause.DEPARTURE_NOT_FOUND);
        return departures.get(id.getSegmentKey());
    }

    private Optional<ModelDeparture> findListedDeparture(DepartureId id) {
        return findDeparture(id).or(() -> Optional.ofNullable(retiredDepartures.get(id.getSegmentKey())));
    }

    private static DepartureState getListedState(ModelDeparture departure) {
        return departure.status == Status.RETIRED
                ? departure.getState().withDelay(0).withCancellation(Cancellation.NONE)
                : departure.getState();
    }

    private Change loadDeparture(
            DepartureDefinition definition, List<Integer> newStopIndexes, List<SeatAssignment> assignments) {
        ModelDeparture departure = findDeparture(definition.id()).orElse(null);
        if (departure != null && departure.definition.equals(definition)) {
            return Change.UNCHANGED;
        }
        ModelDeparture loaded = new ModelDeparture(definition);
        loaded.delayMinutes = departure == null ? 0 : departure.delayMinutes;
        rejectIf(loaded.isPastRetireTime(now), Cause.RETIRE_TIME_PASSED);
        rejectIf(
                definition.retireTime() != null && loaded.listStopTimes().anyMatch(definition.retireTime()::isBefore),
                Cause.RETIRE_TIME_PASSED);
        if (departure == null) {
            ModelDeparture retired = retiredDepartures.remove(loaded.getKey());
            if (retired != null) {
                loaded.importSource = retired.importSource;
                loaded.importRecord = retired.importRecord;
                loaded.importedHash = retired.importedHash;
                loaded.isRemovedFromTimetable = retired.isRemovedFromTimetable;
            }
            departures.put(loaded.getKey(), loaded);
        } else {
            departure.replaceDefinition(definition, newStopIndexes, assignments, now);
            loaded = departure;
        }
        loaded.origin = loaded.importedHash == definition.computeHash() ? Origin.IMPORT : Origin.OPERATOR;
        return departure == null ? Change.CREATED : Change.UPDATED;
    }

    private Change replaceDeparture(Command.ReplaceDeparture command, boolean keepsStatus) {
        rejectIf(
                findDeparture(command.departure())
                        .filter(departure -> !command.requiresEmpty() || isEmpty(departure))
                        .filter(departure -> departure.definition.stops().size()
                                == command.newStopIndexes().size())
                        .isEmpty(),
                Cause.DEPARTURE_CHANGED);
        return importDeparture(
                new Command.ImportDeparture(command.definition(), command.source(), command.expectedState()),
                command.newStopIndexes(),
                keepsStatus);
    }

    private Change suspendDeparture(Command.SuspendDeparture command) {
        rejectIf(
                command.requiresEmpty()
                        && !findDeparture(command.departure())
                                .map(this::isEmpty)
                                .orElse(true),
                Cause.DEPARTURE_CHANGED);
        Change change = withdrawDeparture(new Command.WithdrawDeparture(command.departure(), command.expectedState()));
        getDeparture(command.departure()).importSource = command.source();
        return change;
    }

    private boolean isEmpty(ModelDeparture departure) {
        return departure.blockedSeats.isEmpty()
                && departure.quotas.isEmpty()
                && departure.listLiveBookings(now).isEmpty();
    }

    private Change importDeparture(Command.ImportDeparture command, List<Integer> newStopIndexes, boolean keepsStatus) {
        rejectIf(
                !findState(command.departure()).equals(Optional.ofNullable(command.expectedState())),
                Cause.DEPARTURE_CHANGED);
        Change change = loadDeparture(command.definition(), newStopIndexes, List.of());
        ModelDeparture departure = getDeparture(command.departure());
        departure.importSource = command.source();
        if (keepsStatus && change != Change.CREATED) {
            departure.origin = command.expectedState().origin();
            return change;
        }
        departure.origin = Origin.IMPORT;
        departure.importedHash = command.definition().computeHash();
        departure.isRemovedFromTimetable = false;
        return departure.status == Status.WITHDRAWN ? setStatus(departure, Status.OPEN) : change;
    }

    private Change withdrawDeparture(Command.WithdrawDeparture command) {
        rejectIf(!findState(command.departure()).equals(Optional.of(command.expectedState())), Cause.DEPARTURE_CHANGED);
        ModelDeparture departure = getDeparture(command.departure());
        departure.isRemovedFromTimetable = true;
        return departure.status == Status.OPEN ? setStatus(departure, Status.WITHDRAWN) : Change.UNCHANGED;
    }

    private Change setSalesOpen(ModelDeparture departure, boolean isOpen) {
        rejectIf(isOpen && departure.isCancelled, Cause.DEPARTURE_CANCELLED);
        rejectIf(isOpen && departure.isPastCloseTime(now), Cause.SALES_CLOSED);
        if (!isOpen && departure.status == Status.OPEN) {
            departure.isRemovedFromTimetable = false;
        }
        return setStatus(departure, isOpen ? Status.OPEN : Status.CLOSED);
    }

    private static Change setStatus(ModelDeparture departure, Status status) {
        Change change = departure.status == status ? Change.UNCHANGED : Change.UPDATED;
        departure.status = status;
        return change;
    }

    private Change setDelay(ModelDeparture departure, int delayMinutes) {
        Change change = departure.delayMinutes == delayMinutes ? Change.UNCHANGED : Change.UPDATED;
        departure.delayMinutes = delayMinutes;
        advanceTime(now);
        return change;
    }

    private static Change setSeatsBlocked(ModelDeparture departure, Command.SetSeatsBlocked command) {
        departure.checkDefinitionHash(command.definitionHash());
        departure.checkSeatsExist(command.seats());
        boolean isChanged = command.blocked()
                ? departure.blockedSeats.addAll(command.seats())
                : departure.blockedSeats.removeAll(command.seats());
        return isChanged ? Change.UPDATED : Change.UNCHANGED;
    }

    private Change retireDeparture(ModelDeparture departure, int confirmedBookingCount) {
        rejectIf(departure.isSalesOpen(now), Cause.SALES_OPEN);
        int bookingCount = departure.countPurchasedBookings(now);
        if (!departure.hasArrived(now) && bookingCount > 0 && bookingCount != confirmedBookingCount) {
            throw new RejectedException(
                    new Rejection(Cause.BOOKINGS_NOT_CONFIRMED, Rejection.NO_LINE, null, 0, bookingCount));
        }
        departure.status = Status.RETIRED;
        if (!departure.hasArrived(now - Duration.ofDays(30).toMillis())) {
            retiredDepartures.put(departure.getKey(), departure);
        }
        removeDeparture(departure);
        return Change.REMOVED;
    }

    private void removeDeparture(ModelDeparture departure) {
        departures.remove(departure.getKey());
        departure.bookings.values().forEach(booking -> history.recordRetirement(departure.getKey(), booking));
        departure
                .bookings
                .values()
                .forEach(booking -> booking.lines.values().removeIf(line -> line.departure() == departure));
    }

    private Booking readBooking(BookingReference reference, String retailer) {
        Set<Long> declaredKeys =
                reference.keys().stream().map(BookingReference.Key::segmentKey).collect(Collectors.toSet());
        return getBooking(reference, declaredKeys, retailer).toBooking(declaredKeys, true);
    }

    private Availability readAvailability(LegRange range) {
        ModelDeparture departure = getDeparture(range.departure());
        departure.checkRange(range.fromStop(), range.toStop());
        List<Integer> freeSeatCounts = departure.definition.getClasses().stream()
                .map(travelClass -> departure.listFreeSeats(range.fromStop(), range.toStop(), travelClass, now).stream()
                        .filter(seat -> new ModelSeating(departure.definition)
                                .listRestrictions(seat)
                                .isEmpty())
                        .toList()
                        .size())
                .toList();
        return new Availability(
                departure.definition.computeHash(),
                departure.isSalesOpen(now)
                        && !departure.hasLeft(range.fromStop(), now)
                        && !departure.isDisrupted(range.fromStop(), range.toStop()),
                freeSeatCounts,
                departure.countFreeTickets(range.fromStop(), range.toStop(), now));
    }

    private TripState readTripState(LegRange range) {
        ModelDeparture departure = getDeparture(range.departure());
        return new TripState(
                readAvailability(range),
                departure.delayMinutes,
                departure.isDisrupted(range.fromStop(), range.toStop()),
                departure.isRemovedFromTimetable && departure.status != Status.OPEN);
    }

    private SeatMap readSeatMap(LegRange range) {
        ModelDeparture departure = getDeparture(range.departure());
        rejectIf(range.toStop() >= departure.definition.stops().size(), Cause.STOP_NOT_FOUND);
        Map<Seat, SeatMap.State> takenSeats = departure.mapTakenSeats(range.fromStop(), range.toStop(), now);
        Map<Integer, List<SeatMap.State>> coaches = new TreeMap<>();
        for (Seat seat : departure.listSeats()) {
            coaches.computeIfAbsent(seat.coachIndex(), _ -> new ArrayList<>())
                    .add(takenSeats.getOrDefault(seat, SeatMap.State.FREE));
        }
        Map<Seat, List<Gender>> genders = new HashMap<>();
        for (Gender gender : Gender.values()) {
            departure.listLines(range.fromStop(), range.toStop(), now).stream()
                    .filter(line -> line.terms().gender() == gender)
                    .flatMap(line -> line.seats().stream())
                    .distinct()
                    .forEach(seat -> genders.computeIfAbsent(seat, _ -> new ArrayList<>())
                            .add(gender));
        }
        return new SeatMap(departure.definition.computeHash(), List.copyOf(coaches.values()), genders);
    }

    private ManifestPage readManifest(Query.GetManifest query) {
        ModelDeparture departure = getDeparture(query.departure());
        List<Booking> bookings = departure.listLiveBookings(now).stream()
                .filter(booking -> query.cursor() == null || booking.id.compareTo(query.cursor()) > 0)
                .map(booking -> booking.toBooking(Set.of(departure.getKey()), query.includeDetails()))
                .toList();
        if (bookings.size() <= query.maxBookingCount()) {
            return new ManifestPage(bookings, null);
        }
        List<Booking> page = bookings.subList(0, query.maxBookingCount());
        return new ManifestPage(page, page.getLast().reference().id());
    }

    private DeparturePage listDepartures(Query.ListDepartures query) {
        Comparator<Long> keyOrder = Comparator.comparing(key -> Long.rotateRight(key, 8), Long::compareUnsigned);
        return new DeparturePage(
                Stream.concat(departures.values().stream(), retiredDepartures.values().stream())
                        .filter(departure -> keyOrder.compare(departure.getKey(), query.cursor()) >= 0)
                        .filter(departure -> query.filter().matches(departure.definition.id()))
                        .sorted(Comparator.comparing(ModelDeparture::getKey, keyOrder))
                        .map(this::summarizeDeparture)
                        .toList(),
                null);
    }

    private List<DepartureSummary> listSummaries(List<DepartureId> ids) {
        List<DepartureSummary> rows =
                listDepartures(new Query.ListDepartures(DepartureFilter.ALL, 0)).departures();
        return ids.stream()
                .flatMap(id -> rows.stream().filter(row -> row.id().equals(id)))
                .map(row -> new DepartureSummary(
                        row.id(),
                        row.state(),
                        row.salesOpen(),
                        row.hasBookings(),
                        row.hasBlockedSeats(),
                        row.arrivalTime(),
                        null))
                .toList();
    }

    private DepartureSummary summarizeDeparture(ModelDeparture departure) {
        boolean isRetired = departure.status == Status.RETIRED;
        return new DepartureSummary(
                departure.definition.id(),
                getListedState(departure),
                departure.isSalesOpen(now),
                !isRetired && !departure.listLiveBookings(now).isEmpty(),
                !isRetired && !departure.blockedSeats.isEmpty(),
                isRetired ? null : departure.getArrivalTime(),
                isRetired ? ByteBuffer.wrap(DefinitionCodec.encode(departure.definition)) : null);
    }

    private Departure readDeparture(ModelDeparture departure) {
        return new Departure(departure.definition, departure.definition.computeHash(), departure.isSalesOpen(now));
    }
}
