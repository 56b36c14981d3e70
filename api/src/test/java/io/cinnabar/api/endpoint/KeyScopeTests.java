package io.cinnabar.api.endpoint;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinnabar.api.http.Caller;
import io.cinnabar.api.http.Problem;
import io.cinnabar.api.http.ProblemException;
import io.cinnabar.api.http.ProblemType;
import io.cinnabar.api.http.Request;
import io.cinnabar.api.http.Response;
import io.cinnabar.client.named.NamedInventory;
import io.cinnabar.client.named.NamedLineRequest;
import io.cinnabar.client.named.NamedReceipt;
import io.cinnabar.client.named.NamedResult;
import io.cinnabar.client.named.OperationSubmitter;
import io.cinnabar.engine.FormatVersion;
import io.cinnabar.engine.SynchronousEngine;
import io.cinnabar.engine.deduplication.StoredResult;
import io.cinnabar.engine.partition.Partition;
import io.cinnabar.engine.partition.Segment;
import io.cinnabar.inventory.AcceptanceMarkers;
import io.cinnabar.inventory.InventoryStateMachine;
import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Hashes;
import io.cinnabar.protocol.Operation;
import io.cinnabar.protocol.ResultCode;
import io.cinnabar.protocol.inventory.BookingId;
import io.cinnabar.protocol.inventory.BookingReference;
import io.cinnabar.protocol.inventory.Change;
import io.cinnabar.protocol.inventory.Coach;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.DepartureDefinition;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.LineRequest;
import io.cinnabar.protocol.inventory.Query;
import io.cinnabar.protocol.inventory.Receipt;
import io.cinnabar.protocol.inventory.Stop;
import io.cinnabar.protocol.wire.Role;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.time.Duration;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiFunction;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Late retries under a key whose request id has changed, on an inventory with a controlled log time. */
class KeyScopeTests implements OperationSubmitter {
    private static final DepartureId DEPARTURE = new DepartureId("1", LocalDate.of(2090, 3, 1));
    private static final DepartureId OTHER_DEPARTURE = new DepartureId("2", DEPARTURE.getServiceDate());
    private static final Command.SetSalesOpen CLOSING = new Command.SetSalesOpen(DEPARTURE, false);
    private static final Command.SetSalesOpen OPENING = new Command.SetSalesOpen(DEPARTURE, true);
    private static final String KEY = "order-1";
    private static final String RANDOM_UUID_KEY = "3F2504E0-4F89-41D3-9A0C-0305E82C3301";
    private static final String TIME_UUID_KEY = "3F2504E0-4F89-11D3-9A0C-0305E82C3301";
    private static final String FIRST_TOKEN = "v2.first.secret~";
    private static final String SECOND_TOKEN = "v2.second.secret~";
    private static final byte[] DETAILS = {1, 2, 3};

    private final SynchronousEngine engine = new SynchronousEngine(InventoryStateMachine.create());
    private final NamedInventory inventory = new NamedInventory(this, NamedInventory.DEFAULT_CACHE_CAPACITY);
    private final IdempotencyKeys keys = new IdempotencyKeys(this, new FormerRequestIds(), false);
    private final List<byte[]> envelopes = new ArrayList<>();
    private long logTime = 1_800_000_000_000L;

    @BeforeEach
    void loadDeparture() {
        execute(createLoad(DEPARTURE, "1", "2", "3", "4", "5"), null);
    }

    @AfterEach
    void closeEngine() {
        engine.close();
    }

    @Test
    void anotherApplicationsEqualKeyDoesNotMakeALateRetrySellAgain() {
        buySeats("", KEY, 1);
        advanceDays(32);
        assertThatThrownBy(() -> buySeats(SECOND_TOKEN, KEY, 6)).hasCauseInstanceOf(ProblemException.class);
        assertThatThrownBy(() -> buySeats(FIRST_TOKEN, KEY, 1)).hasMessageEndingWith("duplicate-booking");
    }

    @Test
    void theResultOfAnotherRequestHidesNeitherABookingIdNorAUsedId() {
        buySeats("", KEY, 1);
        advanceDays(32);
        closeSales("", KEY);
        execute(OPENING, null);
        advanceDays(32);
        assertThatThrownBy(() -> buySeats("", KEY, 2)).hasMessageEndingWith("duplicate-booking");

        assertThatThrownBy(() -> buySeats(FIRST_TOKEN, KEY, 1)).hasMessageEndingWith("duplicate-booking");
        assertThatThrownBy(() -> closeSales(FIRST_TOKEN, KEY)).hasMessageEndingWith("idempotency-key-reused");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aReceiptOnAnotherDepartureDoesNotHideABookingId(boolean isCancelled) {
        execute(createLoad(OTHER_DEPARTURE, "1"), null);
        NamedReceipt sale = buySeats("", KEY, 1);
        if (isCancelled) {
            execute(new Command.Cancel(BookingReference.parse(sale.reference())), null);
        }
        advanceDays(32);
        buyLines("", KEY, createLines(OTHER_DEPARTURE, 1));

        assertThatThrownBy(() -> buySeats(FIRST_TOKEN, KEY, 1))
                .hasMessageEndingWith(isCancelled ? "booking-ended" : "duplicate-booking");
    }

    @Test
    void anotherApplicationCanSellOnTheDepartureOfAReceiptAndAFurtherOne() {
        execute(createLoad(OTHER_DEPARTURE, "1"), null);
        NamedReceipt first = buySeats("", KEY, 1);
        List<NamedLineRequest> lines = List.of(
                createLines(OTHER_DEPARTURE, 1).getFirst(),
                createLines(DEPARTURE, 1).getFirst());
        assertThat(buyLines(SECOND_TOKEN, KEY, lines).id()).isNotEqualTo(first.id());
    }

    @Test
    void anotherApplicationKeepsItsOwnSaleUnderTheKey() {
        NamedReceipt first = buySeats("", KEY, 1);
        advanceDays(20);
        NamedReceipt second = buySeats(SECOND_TOKEN, KEY, 2);
        assertThat(buySeats(FIRST_TOKEN, KEY, 1)).isEqualTo(first);
        advanceDays(20);
        assertThat(buySeats(SECOND_TOKEN, KEY, 2)).isEqualTo(second);
    }

    @Test
    @ExpectedToFail("once its fingerprint is gone, a sale from before TLS cannot be told from another under its key")
    void anotherApplicationCanSellUnderAKeyWhoseResultIsGone() {
        buySeats("", KEY, 1);
        advanceDays(32);
        buySeats(SECOND_TOKEN, KEY, 2);
    }

    @ParameterizedTest
    @ValueSource(strings = {KEY, RANDOM_UUID_KEY, TIME_UUID_KEY})
    void aLateRetryFindsTheUsedIdOfItsFormerRequestId(String key) throws Exception {
        inventory.operate(CLOSING, hashAsSent(key)).join().requireValue();
        execute(OPENING, null);
        advanceDays(32);
        assertThatThrownBy(() -> closeSales(FIRST_TOKEN, key)).hasMessageEndingWith("idempotency-key-reused");
        assertThat(execute(OPENING, null)).isEqualTo(Change.UNCHANGED);
    }

    @Test
    void aLateErasureFindsItsUsedIdThroughAStaleReference() {
        execute(createLoad(OTHER_DEPARTURE, "1"), null);
        BookingReference reference =
                BookingReference.parse(buySeats("", "sale", 1).reference());
        inventory
                .exchange(reference, 1, Command.ALL_LINES, createLines(OTHER_DEPARTURE, 1), null, null)
                .join()
                .requireValue();
        Command.EraseDetails erasure = new Command.EraseDetails(reference, Command.ANY_VERSION);
        runWithKey("", KEY, List.of(), (target, id) -> target.update(erasure, id));
        advanceDays(405);
        assertThatThrownBy(() -> runWithKey(FIRST_TOKEN, KEY, List.of(), (target, id) -> target.update(erasure, id)))
                .hasMessageEndingWith("idempotency-key-reused")
                .cause()
                .isInstanceOfSatisfying(
                        ProblemException.class,
                        refusal -> assertThat(refusal.getProblem().outcome()).isEqualTo(Problem.Outcome.NOT_APPLIED));
    }

    @Test
    void aLateLoadIsRefusedIfOnlyALaterItemHasAUsedId() throws Exception {
        List<Command.LoadDeparture> items = List.of(createLoad(DEPARTURE, "1"), createLoad(OTHER_DEPARTURE, "1"));
        inventory
                .operate(items.get(1), IdempotencyKeys.deriveItemId(hashAsSent(KEY), 1))
                .join()
                .requireValue();
        advanceDays(32);
        assertThatThrownBy(
                        () -> runWithKey(FIRST_TOKEN, KEY, items, (target, id) -> target.operate(items.getFirst(), id)))
                .hasMessageEndingWith("idempotency-key-reused");
        runWithKey(FIRST_TOKEN, "unused", items, (target, id) -> target.operate(items.getFirst(), id));
    }

    @ParameterizedTest
    @ValueSource(strings = {KEY, RANDOM_UUID_KEY, TIME_UUID_KEY})
    void aCancelledSaleOfTheFirstReleasesGetsItsReceipt(String key) throws Exception {
        Receipt receipt = storeCancelledSale(key);

        NamedReceipt retried = buySeats(FIRST_TOKEN, key, 1);
        assertThat(retried.reference()).isEqualTo(receipt.reference().toString());
        advanceDays(29);
        assertThat(buySeats(FIRST_TOKEN, key, 1)).isEqualTo(retried);
    }

    @ParameterizedTest
    @ValueSource(strings = {KEY, RANDOM_UUID_KEY, TIME_UUID_KEY})
    void anIncompleteExchangeOfTheFirstReleasesGetsItsReceipt(String key) throws Exception {
        BookingReference reference =
                BookingReference.parse(buySeats("", "sale", 1).reference());
        UUID id = hashAsSent(key);
        int hash = submit(new Query.GetDeparture(DEPARTURE), null)
                .join()
                .getValue()
                .definitionHash();
        engine.setFormatVersion(FormatVersion.V2);
        execute(
                new Command.Exchange(
                        reference,
                        1,
                        Command.ALL_LINES,
                        List.of(new LineRequest.BestAvailable(DEPARTURE, 0, 1, 0, 1, hash)),
                        DETAILS),
                new UUID(
                        id.getMostSignificantBits() ^ Hashes.hashId(Hashes.hashId(1, hash), 0),
                        id.getLeastSignificantBits()));
        engine.setFormatVersion(FormatVersion.CURRENT);

        List<NamedLineRequest> lines =
                List.of(new NamedLineRequest("1", DEPARTURE.getServiceDate(), null, null, null, null, null));
        NamedReceipt retried = runWithKey(
                FIRST_TOKEN,
                key,
                List.of(),
                (target, requestId) -> target.exchange(reference, 1, Command.ALL_LINES, lines, DETAILS, requestId));
        assertThat(retried.version()).isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(strings = {KEY, RANDOM_UUID_KEY, TIME_UUID_KEY})
    void anIncompleteExchangeOfTheFirstReleasesGetsItsRejection(String key) throws Exception {
        BookingReference reference =
                BookingReference.parse(buySeats("", "sale", 2).reference());
        storeRejectedExchange(key, reference, DEPARTURE);

        List<NamedLineRequest> lines =
                List.of(new NamedLineRequest("1", DEPARTURE.getServiceDate(), null, null, null, null, null));
        BiFunction<NamedInventory, UUID, CompletableFuture<NamedResult<NamedReceipt>>> exchange =
                (target, requestId) -> target.exchange(reference, 1, Command.ALL_LINES, lines, DETAILS, requestId);
        for (int dayCount : new int[] {29, 0}) {
            assertThatThrownBy(() -> runWithKey(FIRST_TOKEN, key, List.of(), exchange))
                    .hasMessageEndingWith("sales-closed");
            advanceDays(dayCount);
        }
        NamedReceipt receipt = runWithKey(FIRST_TOKEN, "order-2", List.of(), exchange);
        assertThat(receipt.addedLines().getFirst().seats()).hasSize(2);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", FIRST_TOKEN})
    void aRejectionOfTheFirstReleasesPrecedesAnUnknownCompletedStop(String token) throws Exception {
        execute(
                new Command.LoadDeparture(new DepartureDefinition(
                        OTHER_DEPARTURE,
                        List.of(new Stop("C", "Chur"), new Stop("B", "Bern"), new Stop("D", "Davos")),
                        createLoad(OTHER_DEPARTURE, "1").definition().coaches(),
                        null,
                        null)),
                null);
        NamedLineRequest bookedLine =
                new NamedLineRequest("2", DEPARTURE.getServiceDate(), "C", "B", null, "second", 1);
        BookingReference reference =
                BookingReference.parse(buyLines("", "sale", List.of(bookedLine)).reference());
        storeRejectedExchange(KEY, reference, DEPARTURE);

        List<NamedLineRequest> lines =
                List.of(new NamedLineRequest("1", DEPARTURE.getServiceDate(), null, null, null, null, null));
        BiFunction<NamedInventory, UUID, CompletableFuture<NamedResult<NamedReceipt>>> exchange =
                (target, requestId) -> target.exchange(reference, 1, Command.ALL_LINES, lines, DETAILS, requestId);
        for (int dayCount : new int[] {29, 0}) {
            assertThatThrownBy(() -> runWithKey(token, KEY, List.of(), exchange))
                    .hasMessageEndingWith("sales-closed");
            assertThatThrownBy(() -> runWithKey(token, "order-2", List.of(), exchange))
                    .hasMessageContaining("stop-not-found");
            advanceDays(dayCount);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {KEY, RANDOM_UUID_KEY, TIME_UUID_KEY})
    void aSaleOfTheFirstReleasesIsRetriedWithoutItsDetails(String key) throws Exception {
        storeCancelledSale(key);
        envelopes.clear();
        buySeats(FIRST_TOKEN, key, 1);
        assertThat(envelopes)
                .isNotEmpty()
                .noneSatisfy(envelope -> assertThat(envelope).endsWith(DETAILS));
    }

    @ParameterizedTest
    @ValueSource(strings = {KEY, RANDOM_UUID_KEY, TIME_UUID_KEY})
    void aCancelledSaleOfTheFirstReleasesIsRefusedAfterItsDefinitionWasReplaced(String key) throws Exception {
        storeCancelledSale(key);
        long segmentKey = DEPARTURE.getSegmentKey();
        Segment shared = engine.getState().getSharedSegment(Partition.getNumber(segmentKey));
        shared.getImage().setWritable(true);
        StoredResult accepted = new StoredResult(
                segmentKey, 0, hashAsSent(key).getLeastSignificantBits(), 0, logTime, false, new byte[] {1});
        new AcceptanceMarkers().markIfAccepted(shared, accepted, logTime);
        execute(createLoad(DEPARTURE, "1"), null);

        assertThatThrownBy(() -> buySeats(FIRST_TOKEN, key, 1)).hasMessageEndingWith("idempotency-key-reused");
        buySeats(FIRST_TOKEN, "order-2", 1);
    }

    @Test
    void aClosingOfTheFirstReleasesGetsItsResultAndThenAUsedId() throws Exception {
        engine.setFormatVersion(FormatVersion.V2);
        execute(CLOSING, hashAsSent(KEY));
        engine.setFormatVersion(FormatVersion.CURRENT);
        execute(OPENING, null);

        assertThat(closeSales(FIRST_TOKEN, KEY)).isEqualTo(Change.UPDATED);
        advanceDays(32);
        assertThatThrownBy(() -> closeSales(FIRST_TOKEN, KEY)).hasMessageEndingWith("idempotency-key-reused");
        assertThat(execute(OPENING, null)).isEqualTo(Change.UNCHANGED);
    }

    @Override
    public <R> CompletableFuture<R> submit(Operation<R> operation, UUID requestId) {
        UUID id = requestId == null ? UUID.randomUUID() : requestId;
        ByteWriter envelope = new ByteWriter();
        operation.encode(envelope, id.getMostSignificantBits(), id.getLeastSignificantBits(), logTime + 600_000);
        envelopes.add(envelope.finish());
        ByteWriter result = new ByteWriter();
        if (operation.isCommand()) {
            engine.executeCommand(envelope.finish(), 0, logTime, result);
        } else {
            engine.executeRead(envelope.finish(), 0, logTime, result);
        }
        ByteReader reader = new ByteReader(result.finish());
        return switch (ResultCode.read(reader)) {
            case EXECUTED -> CompletableFuture.completedFuture(operation.decodeResult(reader));
            case REQUEST_ID_REUSED ->
                CompletableFuture.failedFuture(new ProblemException(ProblemType.IDEMPOTENCY_KEY_REUSED));
            case DEADLINE_EXCEEDED ->
                CompletableFuture.failedFuture(new ProblemException(ProblemType.DEADLINE_EXCEEDED));
            case DEADLINE_TOO_FAR, RESULT_STORE_FULL -> throw new AssertionError("unexpected result code");
        };
    }

    @Override
    public Throwable markOutcomeUnknown(Throwable failure) {
        return failure instanceof ProblemException problem ? problem.withUnknownOutcome() : failure;
    }

    private Receipt storeCancelledSale(String key) throws Exception {
        UUID id = hashAsSent(key);
        int hash = submit(new Query.GetDeparture(DEPARTURE), null)
                .join()
                .getValue()
                .definitionHash();
        engine.setFormatVersion(FormatVersion.V2);
        Receipt receipt = execute(
                new Command.Buy(
                        BookingId.from(id),
                        List.of(new LineRequest.BestAvailable(DEPARTURE, 0, 1, 0, 1, hash)),
                        DETAILS),
                new UUID(
                        id.getMostSignificantBits() ^ Hashes.hashId(Hashes.hashId(1, hash), 0),
                        id.getLeastSignificantBits()));
        execute(new Command.Cancel(receipt.reference()), null);
        engine.setFormatVersion(FormatVersion.CURRENT);
        return receipt;
    }

    /** Stores what release 0.1 did for an exchange to the whole of {@code departure} while its sales were closed. */
    private void storeRejectedExchange(String key, BookingReference reference, DepartureId departure) throws Exception {
        UUID id = hashAsSent(key);
        int hash = submit(new Query.GetDeparture(departure), null)
                .join()
                .getValue()
                .definitionHash();
        execute(new Command.SetSalesOpen(departure, false), null);
        engine.setFormatVersion(FormatVersion.V2);
        submit(
                        new Command.Exchange(
                                reference,
                                1,
                                Command.ALL_LINES,
                                List.of(new LineRequest.BestAvailable(departure, 0, 1, 0, 1, hash)),
                                DETAILS),
                        new UUID(
                                id.getMostSignificantBits() ^ Hashes.hashId(Hashes.hashId(1, hash), 0),
                                id.getLeastSignificantBits()))
                .join();
        engine.setFormatVersion(FormatVersion.CURRENT);
        execute(new Command.SetSalesOpen(departure, true), null);
    }

    private NamedReceipt buySeats(String token, String key, int seatCount) {
        return buyLines(token, key, createLines(DEPARTURE, seatCount));
    }

    private NamedReceipt buyLines(String token, String key, List<NamedLineRequest> lines) {
        return runWithKey(token, key, List.of(), (target, id) -> target.buy(lines, DETAILS, id));
    }

    private Change closeSales(String token, String key) {
        return runWithKey(token, key, List.of(), (target, id) -> target.operate(CLOSING, id));
    }

    private <T> T runWithKey(
            String token,
            String key,
            List<Command.LoadDeparture> items,
            BiFunction<NamedInventory, UUID, CompletableFuture<NamedResult<T>>> call) {
        Request request = new Request(
                List.of(),
                Map.of(),
                new DefaultHttpHeaders().add(Request.IDEMPOTENCY_KEY_HEADER, key),
                new Caller(token, Role.ADMIN),
                new byte[0],
                null,
                Runnable::run);
        AtomicReference<T> value = new AtomicReference<>();
        keys.runWithKey(
                        request,
                        inventory,
                        () -> List.of(DEPARTURE),
                        items,
                        (target, id) -> call.apply(target, id).thenApply(result -> {
                            value.set(Results.requireAccepted(result));
                            return Response.createJson(value.get());
                        }))
                .join();
        return value.get();
    }

    private <T> T execute(Command<T> command, UUID requestId) {
        return submit(command, requestId).join().getValue();
    }

    private void advanceDays(int dayCount) {
        logTime += Duration.ofDays(dayCount).toMillis();
        engine.sweepAll(logTime);
    }

    private static List<NamedLineRequest> createLines(DepartureId departure, int seatCount) {
        return List.of(new NamedLineRequest(
                departure.getTrain(), departure.getServiceDate(), "A", "B", null, "second", seatCount));
    }

    private static Command.LoadDeparture createLoad(DepartureId departure, String... seatLabels) {
        return new Command.LoadDeparture(new DepartureDefinition(
                departure,
                List.of(new Stop("A", "Aarau"), new Stop("B", "Bern")),
                List.of(new Coach("1", "second", Coach.Kind.values()[0], List.of(seatLabels))),
                null,
                null));
    }

    private static UUID hashAsSent(String key) throws Exception {
        ByteBuffer hash = ByteBuffer.wrap(
                MessageDigest.getInstance("SHA-256").digest(("\n" + key).getBytes(StandardCharsets.UTF_8)));
        return new UUID(hash.getLong(), hash.getLong());
    }
}
