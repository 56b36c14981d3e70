package io.cinnabar.inventory;

import io.cinnabar.protocol.inventory.Opcode;

/** The handler of each opcode. */
final class OperationHandlers {
    private static final OperationHandler[] BY_CODE = new OperationHandler[Opcode.CODE_COUNT];

    static {
        for (Opcode opcode : Opcode.values()) {
            BY_CODE[opcode.getCode()] = createHandler(opcode);
        }
    }

    private OperationHandlers() {}

    static OperationHandler getHandler(Opcode opcode) {
        return BY_CODE[opcode.getCode()];
    }

    /** It has no default, so an opcode without a handler does not compile. */
    private static OperationHandler createHandler(Opcode opcode) {
        return switch (opcode) {
            case HOLD -> new BookingHandlers.Hold();
            case BUY -> new BookingHandlers.Buy();
            case PURCHASE -> new BookingHandlers.Purchase();
            case EXTEND -> new BookingHandlers.Extend();
            case RELEASE -> new BookingHandlers.Release();
            case CANCEL -> new BookingHandlers.Cancel();
            case EXCHANGE -> new BookingHandlers.Exchange();
            case CANCEL_SEATS -> new AmendmentHandlers.CancelSeats();
            case AMEND -> new AmendmentHandlers.Amend();
            case EXCHANGE_FOR_HOLD -> new AmendmentHandlers.ExchangeForHold();
            case ERASE_DETAILS -> new BookingHandlers.EraseDetails();
            case LOAD_DEPARTURE -> new DepartureHandlers.Load();
            case SET_SALES_OPEN -> new DepartureHandlers.SetSalesOpen();
            case SET_QUOTAS -> new QuotaHandlers.SetQuotas();
            case GET_QUOTAS -> new QuotaHandlers.GetQuotas();
            case SET_DELAY -> new DepartureHandlers.SetDelay();
            case SET_SEATS_BLOCKED -> new DepartureHandlers.SetSeatsBlocked();
            case SET_CANCELLED -> new DisruptionHandlers.SetCancelled();
            case REACCOMMODATE -> new DisruptionHandlers.Reaccommodate();
            case RESEAT_DEPARTURE -> new DisruptionHandlers.ReseatDeparture();
            case CONDITIONAL -> new DepartureHandlers.Conditional();
            case RETIRE_DEPARTURE, RETIRE_WITH_BOOKINGS -> new DepartureHandlers.Retire();
            case IMPORT_DEPARTURE -> new ImportHandlers.Import();
            case WITHDRAW_DEPARTURE -> new ImportHandlers.Withdraw();
            case REPLACE_DEPARTURE -> new ImportHandlers.Replace();
            case SUSPEND_DEPARTURE -> new ImportHandlers.Suspend();
            case FENCED_IMPORT, RECORDED_IMPORT -> new ImportHandlers.FencedImport();
            case SET_FEED_RECORDS -> new ImportHandlers.SetFeedRecords();
            case LIST_DEPARTURES, SCAN_DEPARTURES -> new QueryHandlers.ListDepartures();
            case GET_BOOKING, GET_SELLER_BOOKING -> new QueryHandlers.GetBooking();
            case GET_TIMETABLE_REVISIONS -> new SearchHandlers.GetRevisions();
            case LIST_DEFINITIONS -> new SearchHandlers.ListDefinitions();
            case SET_TIME_ZONES -> new SearchHandlers.SetTimeZones();
            case GET_TIME_ZONES -> new SearchHandlers.GetTimeZones();
            case GET_AVAILABILITY, GET_TRIP_STATES -> new QueryHandlers.GetAvailability();
            case GET_SEAT_MAP -> new QueryHandlers.GetSeatMap();
            case GET_MANIFEST -> new QueryHandlers.GetManifest();
            case GET_DEPARTURE -> new QueryHandlers.GetDeparture();
            case GET_IMPORT_FENCE -> new QueryHandlers.GetImportFence();
            case GET_SUMMARIES -> new QueryHandlers.GetSummaries();
            case GET_TAGGED_DEPARTURE -> new QueryHandlers.GetTaggedDeparture();
            case GET_IMPORT_RECORD -> new QueryHandlers.GetImportRecord();
            case GET_STORED_DEFINITION -> new QueryHandlers.GetStoredDefinition();
            case SCAN_BOOKINGS -> new QueryHandlers.ScanBookings();
        };
    }
}
