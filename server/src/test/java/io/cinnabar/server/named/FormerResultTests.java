package io.cinnabar.server.named;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.cinnabar.client.CinnabarException;
import io.cinnabar.client.named.NamedInventory;
import io.cinnabar.client.named.NamedLineRequest;
import io.cinnabar.client.named.NamedReceipt;
import io.cinnabar.client.named.NamedResult;
import io.cinnabar.client.named.NamedSeat;
import io.cinnabar.client.named.OperationSubmitter;
import io.cinnabar.engine.FormatVersion;
import io.cinnabar.engine.deduplication.ResultPolicy;
import io.cinnabar.engine.deduplication.ResultStore;
import io.cinnabar.engine.deduplication.StoredResult;
import io.cinnabar.engine.partition.Partition;
import io.cinnabar.engine.partition.Segment;
import io.cinnabar.inventory.AcceptanceMarkers;
import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Envelope;
import io.cinnabar.protocol.Hashes;
import io.cinnabar.protocol.Operation;
import io.cinnabar.protocol.inventory.BookingId;
import io.cinnabar.protocol.inventory.BookingReference;
import io.cinnabar.protocol.inventory.BookingStatus;
import io.cinnabar.protocol.inventory.Change;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.KeyedCommand;
import io.cinnabar.protocol.inventory.LineRequest;
import io.cinnabar.protocol.inventory.Query;
import io.cinnabar.protocol.inventory.Receipt;
import io.cinnabar.protocol.inventory.Rejection;
import io.cinnabar.protocol.inventory.Rejection.Cause;
import io.cinnabar.protocol.inventory.Result;
import io.cinnabar.protocol.inventory.Seat;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Retries by names of requests that release 0.1 sent as plain commands, and executed under its rules. */
class FormerResultTests extends NamedInventoryTestBase {
    private static final DepartureId DEPARTURE = new DepartureId("1", DATE);
    private static final NamedLineRequest LINE = createLine("1", "second", 1);
    private static final Command.SetSalesOpen CLOSING = new Command.SetSalesOpen(DEPARTURE, false);

    private record FlaglessAttempt<R>(Operation<R> attempt) implements Operation<R> {
        @Override
        public boolean isCommand() {
            return true;
        }

        @Override
        public void encode(ByteWriter writer, long requestIdHigh, long requestIdLow, long deadline) {
            attempt.encode(writer, requestIdHigh, requestIdLow, deadline);
            byte[] array = writer.getArray();
            Envelope.setDeadline(array, Envelope.getCommandBodyOffset(array, 0) + KeyedCommand.CONTENT_OFFSET, 0);
        }

        @Override
        public R decodeResult(ByteReader reader) {
            return attempt.decodeResult(reader);
        }
    }

    private UUID key = UUID.randomUUID();
    private int definitionHash;
    private Command.Buy sale;

    @BeforeEach
    void loadDeparture() {
        load("1");
        definitionHash = submit(new Query.GetDeparture(DEPARTURE), null)
                .join()
                .getValue()
                .definitionHash();
        sale = new Command.Buy(
                BookingId.from(key),
                List.of(new LineRequest.BestAvailable(DEPARTURE, 0, 2, 1, 1, definitionHash)),
                DETAILS);
    }

    @Test
    void aClosingIsNotRepeated() {
        submitFormer(CLOSING, key).getValue();
        operate(new Command.SetSalesOpen(DEPARTURE, true));

        assertThat(second.operate(CLOSING, key).join().value()).isEqualTo(Change.UPDATED);
        assertThat(buy(second, UUID.randomUUID(), LINE).rejection()).isNull();
    }

    @Test
    void aBlockIsNotRepeated() {
        List<Seat> seats = List.of(new Seat(0, 0));
        Command.SetSeatsBlocked unblocking = new Command.SetSeatsBlocked(DEPARTURE, seats, false, definitionHash);
        submitFormer(new Command.SetSeatsBlocked(DEPARTURE, seats, true, definitionHash), deriveSaleId())
                .getValue();
        operate(unblocking);

        second.setSeatsBlocked(DEPARTURE, List.of(new NamedSeat("A", "1")), true, key)
                .join()
                .requireValue();
        assertThat(first.operate(unblocking, null).join().value()).isEqualTo(Change.UNCHANGED);
    }

    @Test
    void aCancelledSaleGetsItsReceiptForThirtyDays() {
        Receipt receipt = sellAndCancel();

        NamedResult<NamedReceipt> retried = buy(first, key, LINE);
        assertThat(retried.requireValue().reference())
                .isEqualTo(receipt.reference().toString());
        advanceTime(Duration.ofDays(29));
        assertThat(buy(second, key, LINE)).isEqualTo(retried);
        assertThat(countBookings("1")).isZero();
    }

    @Test
    void aSaleGetsItsReceiptAtTheMemoryLimit() {
        Receipt receipt = sellAndCancel();
        isMemoryFull = true;
        assertThat(buy(first, key, LINE).requireValue().reference())
                .isEqualTo(receipt.reference().toString());
    }

    @Test
    void aLiveSaleGetsItsReceipt() {
        submitFormer(sale, deriveSaleId()).getValue();
        assertThat(buy(first, key, LINE).requireValue().status()).isEqualTo(BookingStatus.PURCHASED);
        assertThat(countBookings("1")).isOne();
    }

    @Test
    void aRejectedSaleStaysRejected() {
        operate(CLOSING);
        submitFormer(sale, deriveSaleId()).getRejection();
        operate(new Command.SetSalesOpen(DEPARTURE, true));
        assertThat(buy(first, key, LINE).rejection().cause()).isEqualTo(Cause.SALES_CLOSED);
    }

    @Test
    void anUpdateFindsTheResultOfItsSecondReference() {
        load("2");
        BookingId id = parseReference(buy(LINE, createLine("2"))).id();
        Command.Cancel cancellation = new Command.Cancel(new BookingReference(id, DEPARTURE));
        BookingReference current =
                submitFormer(cancellation, deriveId(0, 0)).getRejection().currentReference();
        submitFormer(new Command.Cancel(current), deriveId(0, 1)).getValue();

        NamedReceipt retried = second.update(cancellation, key).join().requireValue();
        assertThat(retried.status()).isEqualTo(BookingStatus.CANCELLED);
        assertThat(retried.reference()).isEqualTo(current.toString());
        assertThat(first.update(cancellation, key).join().requireValue()).isEqualTo(retried);
    }

    @ParameterizedTest
    @CsvSource({"1, false", "1, true", "2, false", "2, true"})
    void anIncompleteExchangeGetsItsReceiptForThirtyDays(String train, boolean hasDetails) {
        load("2");
        DepartureId target = new DepartureId(train, DATE);
        int hash =
                submit(new Query.GetDeparture(target), null).join().getValue().definitionHash();
        BookingReference reference = submitFormer(sale, null).getValue().reference();
        byte[] details = hasDetails ? DETAILS : null;
        List<LineRequest> resolved = List.of(new LineRequest.BestAvailable(target, 0, 2, 1, 1, hash));
        Receipt receipt = submitFormer(
                        new Command.Exchange(reference, 1, Command.ALL_LINES, resolved, details),
                        deriveId(Hashes.hashId(1, hash), 0))
                .getValue();

        for (int dayCount : new int[] {29, 0}) {
            NamedReceipt retried = first.exchange(
                            reference, 1, Command.ALL_LINES, List.of(createLine(train)), details, key)
                    .join()
                    .requireValue();
            assertThat(retried.reference()).isEqualTo(receipt.reference().toString());
            assertThat(retried.version()).isEqualTo(2);
            advanceTime(Duration.ofDays(dayCount));
        }
    }

    @Test
    void aRejectedExchangeThatOmitsItsSeatCountStaysRejected() {
        BookingReference reference = parseReference(buy(createLine("1", "second", 2)));
        operate(CLOSING);
        submitFormer(new Command.Exchange(reference, 1, Command.ALL_LINES, sale.lines(), null), deriveSaleId())
                .getRejection();
        operate(new Command.SetSalesOpen(DEPARTURE, true));

        NamedResult<NamedReceipt> retried = first.exchange(
                        reference, 1, Command.ALL_LINES, List.of(createLine("1")), null, key)
                .join();
        assertThat(retried.rejection().cause()).isEqualTo(Cause.SALES_CLOSED);
    }

    @Test
    void anotherRequestUnderTheKeyIsRefused() {
        sellAndCancel();
        assertThatThrownBy(() -> buy(first, key, createLine("1", "first", 1)))
                .hasMessageContaining("REQUEST_ID_REUSED");
        assertThat(countBookings("1")).isZero();
    }

    @Test
    void aReceiptIsNotDescribedByAnotherDefinition() {
        buy(LINE);
        sellAndCancel();
        load("1", "Bern HB", COACHES);
        assertThatThrownBy(() -> buy(first, key, LINE)).hasMessageContaining("REQUEST_ID_REUSED");
    }

    /** A truncated receipt, and ones with an absent coach, a coach beyond the limit, and an absent seat. */
    @ParameterizedTest
    @ValueSource(strings = {"010101", "01010102000005", "010101020000ff", "0101010200ff01"})
    void aResultOfAnotherCommandWithAnEqualFingerprintIsRefused(String result) {
        UUID id = deriveSaleId();
        ByteWriter envelope = new ByteWriter();
        sale.encode(envelope, id.getMostSignificantBits(), id.getLeastSignificantBits(), 0);
        long segmentKey = DEPARTURE.getSegmentKey();
        StoredResult stored = new StoredResult(
                segmentKey,
                id.getMostSignificantBits(),
                id.getLeastSignificantBits(),
                ResultPolicy.DEFAULT.getFingerprint(envelope.finish(), 0),
                logTime + 1000,
                false,
                HexFormat.of().parseHex(result));
        Segment shared = engine.getState().getSharedSegment(Partition.getNumber(segmentKey));
        shared.getImage().setWritable(true);
        new ResultStore().insert(shared, stored, logTime);

        assertThatThrownBy(() -> buy(first, key, LINE)).hasMessageContaining("REQUEST_ID_REUSED");
    }

    @Test
    @ExpectedToFail("release 0.1 kept nothing of an ended booking once its result had expired")
    void aCancelledSaleIsNotRepeatedAfterItsResultHasExpired() {
        sellAndCancel();
        advanceTime(Duration.ofMinutes(11));
        buy(first, key, LINE);
        assertThat(countBookings("1")).isZero();
    }

    /** The first front end has the replaced definition in its cache. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCancelledSaleIsNotRepeatedAfterItsDefinitionWasReplaced(boolean isCached) {
        cancel(buy(LINE));
        sellAndCancel();
        load("1", "Bern", COACHES.reversed());
        for (int dayCount : new int[] {29, 0}) {
            assertThatThrownBy(() -> buy(isCached ? first : second, key, LINE))
                    .hasMessageContaining("REQUEST_ID_REUSED");
            advanceTime(Duration.ofDays(dayCount));
        }
        assertThat(countBookings("1")).isZero();
    }

    @Test
    void aRefusalDoesNotExtendTheMarkerForOtherIdsWithItsLowHalf() {
        sellAndCancel();
        load("1", "Bern", COACHES.reversed());
        assertThatThrownBy(() -> buy(second, key, LINE)).hasMessageContaining("REQUEST_ID_REUSED");
        advanceTime(Duration.ofMinutes(11));

        assertThat(buy(second, createIdWithEqualLowHalf(), LINE).rejection()).isNull();
    }

    @Test
    @ExpectedToFail("release 0.1 changed the high half of an id, so another high half looks like a retry")
    void aNewSaleMayShareTheLowHalfOfARandomIdOfTheFirstReleases() {
        sellAndCancel();
        assertThat(buy(second, createIdWithEqualLowHalf(), LINE).rejection()).isNull();
    }

    @Test
    void aSaleIsNotRejectedBecauseItsDepartureWasRetired() {
        sellAndCancel();
        operate(CLOSING);
        operate(new Command.RetireDeparture(DEPARTURE));
        assertThatThrownBy(() -> buy(second, key, LINE)).hasMessageContaining("REQUEST_ID_REUSED");
    }

    @Test
    void aBlockIsNotRepeatedAfterItsDefinitionWasReplaced() {
        submitFormer(
                        new Command.SetSeatsBlocked(DEPARTURE, List.of(new Seat(0, 0)), true, definitionHash),
                        deriveSaleId())
                .getValue();
        load("1", "Bern", COACHES.reversed());
        assertThatThrownBy(() -> second.setSeatsBlocked(DEPARTURE, List.of(new NamedSeat("A", "1")), true, key)
                        .join())
                .hasMessageContaining("REQUEST_ID_REUSED");
    }

    @Test
    void aLiveSaleGetsItsReferenceAfterItsDefinitionWasReplaced() {
        Receipt receipt = submitFormer(sale, deriveSaleId()).getValue();
        load("1", "Bern HB", COACHES);
        assertThat(buy(second, key, LINE).rejection().currentReference())
                .isEqualTo(receipt.reference().toString());
    }

    @Test
    @ExpectedToFail("only the replaced definition gives the fingerprint and the names of the result")
    void aLiveSaleGetsItsReceiptAfterItsDefinitionWasReplaced() {
        submitFormer(sale, deriveSaleId()).getValue();
        load("1", "Bern", COACHES.reversed());
        buy(second, key, LINE).requireValue();
    }

    @Test
    void anotherSaleMayShareTheLowHalfOfATimeBasedId() {
        sellAndCancelUnderTimeBasedId();
        UUID laterKey = new UUID(key.getMostSignificantBits() + (1L << 32), key.getLeastSignificantBits());
        buy(second, laterKey, LINE).requireValue();
    }

    @Test
    @ExpectedToFail("the low half of a time-based id does not identify its request")
    void aCancelledSaleWithATimeBasedIdIsNotRepeatedAfterItsDefinitionWasReplaced() {
        sellAndCancelUnderTimeBasedId();
        load("1", "Bern", COACHES.reversed());
        var _ = catchThrowable(() -> buy(second, key, LINE));
        assertThat(countBookings("1")).isZero();
    }

    @Test
    void aHoldsKeyCanStillPurchaseIt() {
        Receipt hold = submitFormer(new Command.Hold(sale.id(), sale.lines()), deriveSaleId())
                .getValue();
        second.update(new Command.Purchase(hold.reference(), 1, DETAILS), key)
                .join()
                .requireValue();
    }

    /** Clients of commit 18c5dd31 leave the wrapped deadline field zero. */
    @Test
    void aProbeWithoutTheFingerprintLeadsToTheReceipt() {
        Receipt receipt = sellAndCancel();
        OperationSubmitter submitter = new OperationSubmitter() {
            @Override
            public <R> CompletableFuture<R> submit(Operation<R> operation, UUID requestId) {
                return FormerResultTests.this.submit(
                        requestId == null ? operation : new FlaglessAttempt<>(operation), requestId);
            }
        };
        assertThat(buy(first.withSubmitter(submitter), key, LINE).requireValue().reference())
                .isEqualTo(receipt.reference().toString());
        assertThat(countBookings("1")).isZero();
    }

    @Test
    void aRefusalBehindAStaleReferenceHasAKnownOutcomeAndStopsDelayedCopies() {
        load("2");
        BookingId id = parseReference(buy(LINE, createLine("2"))).id();
        Command.EraseDetails erasure =
                new Command.EraseDetails(new BookingReference(id, DEPARTURE), Command.ANY_VERSION);
        BookingReference current =
                submitFormer(erasure, deriveId(0, 0)).getRejection().currentReference();
        submitFormer(new Command.EraseDetails(current, Command.ANY_VERSION), deriveId(0, 1))
                .getValue();
        List<Operation<?>> attempts = new ArrayList<>();
        NamedInventory inventory = createRecordingInventory(attempts);

        for (int dayCount : new int[] {0, 1, 0}) {
            assertThatThrownBy(() -> inventory.update(erasure, key).join())
                    .hasMessageContaining("REQUEST_ID_REUSED (not applied)");
            assertThatThrownBy(() -> submit(attempts.getFirst(), key).join()).hasMessageContaining("REQUEST_ID_REUSED");
            advanceTime(Duration.ofDays(dayCount));
        }
    }

    @Test
    @ExpectedToFail("the fence occupies the request id, and the receipt of 0.1 is under another")
    void aRefusedReuseOfAKeyKeepsItsFormerReceipt() {
        Command.Cancel cancellation = new Command.Cancel(parseReference(buy(LINE)));
        submitFormer(cancellation, deriveId(0, 0)).getValue();
        // Another request under this key stores such a fence if it is refused after a stale reference.
        KeyedCommand<?> fence = KeyedCommand.Request.forDeparture(1, false)
                .createRejection(new Rejection(Cause.DEPARTURE_NOT_FOUND, Rejection.NO_LINE, null, 0), "");
        submit(fence, key).join();

        assertThat(createRecordingInventory(new ArrayList<>())
                        .update(cancellation, key)
                        .join()
                        .rejection())
                .isNull();
    }

    /** Adds each operation to {@code attempts}, and fails like the Java client. */
    private NamedInventory createRecordingInventory(List<Operation<?>> attempts) {
        return first.withSubmitter(new OperationSubmitter() {
            @Override
            public <R> CompletableFuture<R> submit(Operation<R> operation, UUID requestId) {
                attempts.add(operation);
                return FormerResultTests.this.submit(operation, requestId).exceptionally(failure -> {
                    throw new CinnabarException(
                            CinnabarException.Reason.valueOf(failure.getMessage()), false, null, "refused");
                });
            }
        });
    }

    @Test
    void aSaleWithOtherDetailsIsRefused() {
        sellAndCancel();
        assertThatThrownBy(() ->
                        first.buy(sale.id(), List.of(LINE), new byte[] {1}, key).join())
                .hasMessageContaining("REQUEST_ID_REUSED");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theRetryOfASaleSendsNoDetails(boolean isAtMemoryLimit) {
        sellAndCancel();
        isMemoryFull = isAtMemoryLimit;
        ByteWriter envelopes = new ByteWriter();
        OperationSubmitter recorder = new OperationSubmitter() {
            @Override
            public <R> CompletableFuture<R> submit(Operation<R> operation, UUID requestId) {
                operation.encode(envelopes, 0, 0, 0);
                return FormerResultTests.this.submit(operation, requestId);
            }
        };

        buy(new NamedInventory(recorder, NamedInventory.DEFAULT_CACHE_CAPACITY), key, LINE)
                .requireValue();
        assertThat(new String(envelopes.finish(), ISO_8859_1)).doesNotContain(new String(DETAILS, ISO_8859_1));
    }

    private void sellAndCancelUnderTimeBasedId() {
        key = UUID.fromString("3f2504e0-4f89-11d3-9a0c-0305e82c3301");
        sale = new Command.Buy(BookingId.from(key), sale.lines(), DETAILS);
        sellAndCancel();
    }

    private Receipt sellAndCancel() {
        Receipt receipt = submitFormer(sale, deriveSaleId()).getValue();
        submitFormer(new Command.Cancel(receipt.reference()), null).getValue();
        return receipt;
    }

    private <T> Result<T> submitFormer(Command<T> command, UUID requestId) {
        engine.setFormatVersion(FormatVersion.V2);
        Result<T> result = submit(command, requestId).join();
        engine.setFormatVersion(FormatVersion.CURRENT);
        markAcceptedResults();
        return result;
    }

    /** As the conversion does. */
    private void markAcceptedResults() {
        Segment shared = engine.getState().getSharedSegment(Partition.getNumber(DEPARTURE.getSegmentKey()));
        List<StoredResult> results = new ArrayList<>();
        ResultStore.forEachResult(shared, logTime, results::add);
        results.removeIf(stored -> stored.key() != DEPARTURE.getSegmentKey());
        shared.getImage().setWritable(true);
        results.forEach(stored -> new AcceptanceMarkers().markIfAccepted(shared, stored, logTime));
    }

    private UUID createIdWithEqualLowHalf() {
        return new UUID(key.getMostSignificantBits() + (1L << 32), key.getLeastSignificantBits());
    }

    private UUID deriveSaleId() {
        return deriveId(Hashes.hashId(1, definitionHash), 0);
    }

    /** As {@code NamedInventory.deriveRequestId} of release 0.1.2. */
    private UUID deriveId(long combinedHash, int attempt) {
        return new UUID(
                key.getMostSignificantBits() ^ Hashes.hashId(combinedHash, attempt), key.getLeastSignificantBits());
    }
}
