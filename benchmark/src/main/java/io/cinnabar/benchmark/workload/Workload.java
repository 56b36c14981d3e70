package io.cinnabar.benchmark.workload;

import io.cinnabar.protocol.inventory.Availability;
import io.cinnabar.protocol.inventory.BookingId;
import io.cinnabar.protocol.inventory.BookingReference;
import io.cinnabar.protocol.inventory.DepartureDefinition;
import io.cinnabar.protocol.inventory.Query;
import io.cinnabar.protocol.inventory.Result;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** One shard of the workload: its departures, their occupancy, and one seller for each generator thread. */
public final class Workload {
    /** Keeps each seller's element of {@link #latestPurchaseSlots} in its own cache line. */
    private static final int CACHE_LINE_INT_COUNT = 32;

    private final WorkloadSettings settings;
    private final DepartureCatalog catalog;
    private final Occupancy occupancy;
    private final List<BookingLedger> ledgers;
    private final List<Seller> sellers;
    private final AtomicIntegerArray latestPurchaseSlots;
    private final Violations violations = new Violations();

    /** Creates the workload for any timetable whose departures stay open for sale during the run. */
    public Workload(List<DepartureDefinition> timetable, WorkloadSettings settings, int sellerCount) {
        if (sellerCount < 1 || sellerCount > BookingKey.MAX_SELLER_COUNT) {
            throw new IllegalArgumentException(
                    "sellerCount=%d is outside 1..%d".formatted(sellerCount, BookingKey.MAX_SELLER_COUNT));
        }
        this.settings = settings;
        catalog = new DepartureCatalog(timetable, settings);
        occupancy = new Occupancy(catalog);
        ledgers = Stream.generate(BookingLedger::new).limit(sellerCount).toList();
        latestPurchaseSlots = new AtomicIntegerArray(sellerCount * CACHE_LINE_INT_COUNT);
        SplittableRandom random = new SplittableRandom(settings.seed() * settings.shardCount() + settings.shardIndex());
        sellers = IntStream.range(0, sellerCount)
                .mapToObj(sellerIndex -> new Seller(this, sellerIndex, random.split()))
                .toList();
    }

    public WorkloadSettings getSettings() {
        return settings;
    }

    public List<DepartureDefinition> getDepartures() {
        return catalog.getDefinitions();
    }

    public List<Seller> getSellers() {
        return sellers;
    }

    public Violations getViolations() {
        return violations;
    }

    /** Returns this shard's share of the cluster's load. */
    public double getLoadShare() {
        return catalog.getLoadShare();
    }

    /** Returns the most bookings to preload: one ticket for each seat-night, which leaves most legs free. */
    public long getMaxPreloadCount() {
        double meanLineCount = 1 + 1.5 * settings.multiTrainShare();
        double meanPartySize = (1 + WorkloadSettings.MAX_PARTY_SIZE) / 2.0;
        // The standard share of multi-train bookings fits on top of that.
        double excess = Math.max(1, meanLineCount / (1 + 1.5 * WorkloadSettings.STANDARD_MULTI_TRAIN_SHARE));
        return (long) (catalog.getSeatCount() / meanPartySize / excess);
    }

    /** Returns a query for one departure, drawn like those of the commands. */
    public Query.GetAvailability drawAvailabilityQuery(SplittableRandom random, long nowNanos) {
        boolean isHot = catalog.getHotShare() > 0 && random.nextDouble() < catalog.getHotShare();
        int departure = isHot ? catalog.drawHotDeparture(random) : catalog.drawRankedDeparture(random, nowNanos);
        return new Query.GetAvailability(List.of(catalog.getLayout(departure).drawLegRange(random)));
    }

    /** Returns a query for one uniformly random departure. */
    public Query.GetAvailability drawUniformAvailabilityQuery(SplittableRandom random) {
        DepartureLayout layout = catalog.getLayout(random.nextInt(catalog.getDepartureCount()));
        return new Query.GetAvailability(List.of(layout.drawLegRange(random)));
    }

    /** Records a violation if a loaded departure was not found. */
    public void checkAvailability(Query.GetAvailability query, Result<List<Result<Availability>>> result) {
        if (!result.isAccepted() || !result.getValue().getFirst().isAccepted()) {
            violations.add("query=%s returned %s".formatted(query, result));
        }
    }

    /** Returns the commands sent so far for each home departure, busiest first. Exact once the sellers have stopped. */
    public List<Long> listCommandCountsByDeparture() {
        return Arrays.stream(countCommandsByDeparture())
                .boxed()
                .sorted(Comparator.reverseOrder())
                .toList();
    }

    long[] countCommandsByDeparture() {
        long[] counts = new long[catalog.getDepartureCount()];
        for (Seller seller : sellers) {
            Arrays.setAll(counts, departure -> counts[departure] + seller.getCommandCount(departure));
        }
        return counts;
    }

    DepartureCatalog getCatalog() {
        return catalog;
    }

    Occupancy getOccupancy() {
        return occupancy;
    }

    List<BookingLedger> getLedgers() {
        return ledgers;
    }

    BookingLedger getLedger(int sellerIndex) {
        return ledgers.get(sellerIndex);
    }

    void publishLatestPurchase(int sellerIndex, int slot) {
        latestPurchaseSlots.setRelease(sellerIndex * CACHE_LINE_INT_COUNT, slot);
    }

    int getLatestPurchaseSlot(int sellerIndex) {
        return latestPurchaseSlots.get(sellerIndex * CACHE_LINE_INT_COUNT);
    }

    BookingId getBookingId(int sellerIndex, int slot, long header) {
        return new BookingKey(sellerIndex, slot, BookingLedger.getGeneration(header))
                .toId(settings.seed(), BookingLedger.getIdExpirySeconds(header));
    }

    byte[] createDetails(BookingId id, int partySize) {
        return BookingKey.createDetails(id, settings.getDetailsLength(partySize));
    }

    /** Rebuilds the reference that the receipt carried. */
    BookingReference createReference(int sellerIndex, int slot, long header) {
        BookingLedger ledger = ledgers.get(sellerIndex);
        BookingReference.Key[] keys = new BookingReference.Key[BookingLedger.getLineCount(header)];
        for (int lineIndex = 0; lineIndex < keys.length; lineIndex++) {
            keys[lineIndex] = new BookingReference.Key(
                    catalog.getLayout(ledger.getDeparture(slot, lineIndex)).id().getSegmentKey(),
                    PackedLine.getCoachMask(ledger.getLine(slot, lineIndex), BookingLedger.getPartySize(header)));
        }
        return new BookingReference(getBookingId(sellerIndex, slot, header), List.of(keys));
    }

    void toggleSeats(BookingLedger ledger, int slot) {
        long header = ledger.getHeader(slot);
        for (int lineIndex = 0; lineIndex < BookingLedger.getLineCount(header); lineIndex++) {
            occupancy.toggleSeats(
                    catalog.getLayout(ledger.getDeparture(slot, lineIndex)),
                    ledger.getLine(slot, lineIndex),
                    BookingLedger.getPartySize(header));
        }
    }
}
