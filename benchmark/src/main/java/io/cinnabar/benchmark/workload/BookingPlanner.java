package io.cinnabar.benchmark.workload;

import io.cinnabar.benchmark.workload.PlannedCommand.Kind;
import io.cinnabar.protocol.inventory.BookingId;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.LineRequest;
import java.util.List;
import java.util.SplittableRandom;

/** Draws new bookings: their party, departures, legs and seats. Confined to its seller's thread. */
final class BookingPlanner {
    private static final int MAX_DRAW_COUNT = 200;

    /** The hot train is not drawn again when it is full, so a complete scan of it would only slow the generator. */
    private static final int HOT_TRAIN_SCAN_COUNT = 128;

    private final Workload workload;
    private final DepartureCatalog catalog;
    private final Occupancy occupancy;
    private final int sellerIndex;
    private final int holdMillis;
    private final BookingLedger ledger;
    private final SplittableRandom random;
    private final RankedDraws rankedDraws;

    // The line that was drawn last.
    private int departure;
    private long line;
    private int classIndex;

    /** Where a booking's first departure is drawn from. */
    enum Source {
        UNIFORM,
        RANKED,
        HOT_TRAIN
    }

    BookingPlanner(Workload workload, int sellerIndex, SplittableRandom random) {
        this.workload = workload;
        this.catalog = workload.getCatalog();
        this.occupancy = workload.getOccupancy();
        this.sellerIndex = sellerIndex;
        this.holdMillis = (int) workload.getSettings().holdDuration().toMillis();
        this.ledger = workload.getLedger(sellerIndex);
        this.random = random;
        this.rankedDraws = new RankedDraws(catalog, random, this::loadDraw);
    }

    /** Adds a booking to the ledger, and returns the hold or one-step purchase that asks for it. */
    PlannedCommand planBooking(Kind kind, Source source, long nowNanos) {
        int partySize = 1 + random.nextInt(WorkloadSettings.MAX_PARTY_SIZE);
        int lineCount = random.nextDouble() < workload.getSettings().multiTrainShare() ? random.nextInt(2, 4) : 1;
        int slot = ledger.allocateSlot(
                partySize, lineCount, kind != Kind.BUY, workload.getSettings().computeIdExpirySeconds(nowNanos));
        boolean isNamed = kind != Kind.BEST_AVAILABLE_HOLD;
        boolean areSeatsFree = true;
        LineRequest[] lines = new LineRequest[lineCount];
        for (int lineIndex = 0; lineIndex < lineCount; lineIndex++) {
            Source lineSource = lineIndex > 0 && source == Source.HOT_TRAIN ? Source.RANKED : source;
            areSeatsFree &= drawFreeLine(slot, lineIndex, lineSource, partySize, nowNanos);
            ledger.setDeparture(slot, lineIndex, departure);
            ledger.setLine(slot, lineIndex, line);
            lines[lineIndex] = createLineRequest(isNamed, partySize);
            if (!isNamed) {
                occupancy.addUnassignedSeats(departure, partySize);
            }
        }
        boolean areSeatsTaken = isNamed && areSeatsFree;
        if (areSeatsTaken) {
            workload.toggleSeats(ledger, slot);
        }
        BookingId id = workload.getBookingId(sellerIndex, slot, ledger.getHeader(slot));
        Command.BookingCommand command = kind == Kind.BUY
                ? new Command.Buy(id, List.of(lines), workload.createDetails(id, partySize))
                : new Command.Hold(id, List.of(lines), holdMillis);
        return new PlannedCommand(kind, command, slot, areSeatsTaken, nowNanos);
    }

    /** Draws lines until one has free seats. Otherwise returns false, with a line that is likely to be rejected. */
    private boolean drawFreeLine(int slot, int lineIndex, Source source, int partySize, long nowNanos) {
        boolean isHot = source == Source.HOT_TRAIN;
        for (int drawCount = 1; ; drawCount++) {
            do {
                departure = drawDeparture(source, nowNanos);
            } while (isInBooking(slot, lineIndex));
            DepartureLayout layout = catalog.getLayout(departure);
            SeatPlan plan = layout.seatPlan();
            long emptyLine = layout.drawLine(random);
            int position = RankedDraws.selectIndex(
                    source == Source.RANKED ? rankedDraws.getFraction() : random.nextInt(), plan.getSeatCount());
            classIndex = plan.findClassIndex(position);
            line = isHot
                    ? occupancy.findFreeSeats(layout, emptyLine, position, partySize, 0, HOT_TRAIN_SCAN_COUNT)
                    : occupancy.findFreeSeats(
                            layout,
                            emptyLine,
                            position,
                            partySize,
                            occupancy.getUnassignedSeatCount(departure),
                            Integer.MAX_VALUE);
            if (line != Occupancy.NO_LINE) {
                return true;
            }
            if (isHot || drawCount == MAX_DRAW_COUNT) {
                line = emptyLine;
                for (int index = 0; index < partySize; index++) {
                    line = PackedLine.withSeatCode(
                            line, index, plan.getSeatCode((position + index) % plan.getSeatCount()));
                }
                return false;
            }
        }
    }

    private int drawDeparture(Source source, long nowNanos) {
        return switch (source) {
            case UNIFORM -> random.nextInt(catalog.getDepartureCount());
            case RANKED -> rankedDraws.drawDeparture(nowNanos);
            case HOT_TRAIN -> catalog.drawHotDeparture(random);
        };
    }

    private long loadDraw(int drawnDeparture, int fraction) {
        DepartureLayout layout = catalog.getLayout(drawnDeparture);
        return occupancy.loadSeat(
                        layout,
                        RankedDraws.selectIndex(fraction, layout.seatPlan().getSeatCount()))
                + occupancy.getUnassignedSeatCount(drawnDeparture);
    }

    private boolean isInBooking(int slot, int lineCount) {
        for (int lineIndex = 0; lineIndex < lineCount; lineIndex++) {
            if (ledger.getDeparture(slot, lineIndex) == departure) {
                return true;
            }
        }
        return false;
    }

    private LineRequest createLineRequest(boolean isNamed, int partySize) {
        DepartureLayout layout = catalog.getLayout(departure);
        int fromStop = layout.getFromStop(line);
        int toStop = layout.getToStop(line);
        return isNamed
                ? new LineRequest.NamedSeats(layout.id(), fromStop, toStop, PackedLine.getSeats(line, partySize))
                : new LineRequest.BestAvailable(layout.id(), fromStop, toStop, classIndex, partySize);
    }
}
