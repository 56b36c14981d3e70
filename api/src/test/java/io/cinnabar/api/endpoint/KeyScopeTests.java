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
import io.cinnabar.inventory.InventoryStateMachine;
import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Operation;
import io.cinnabar.protocol.ResultCode;
import io.cinnabar.protocol.inventory.BookingReference;
import io.cinnabar.protocol.inventory.Change;
import io.cinnabar.protocol.inventory.Coach;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.DepartureDefinition;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.Stop;
import io.cinnabar.protocol.wire.Role;
import io.cinnabar.transport.security.TokenFormat;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.time.Duration;
import java.time.LocalDate;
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
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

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
    private final IdempotencyKeys keys =
            new IdempotencyKeys(this, () -> FormatVersion.CURRENT, _ -> CompletableFuture.completedFuture(false));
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
        // Later versions refuse a second request under one key on a departure.
        engine.setFormatVersion(FormatVersion.V6);
        buySeats("", KEY, 1);
        advanceDays(32);
        closeSales("", KEY);
        engine.setFormatVersion(FormatVersion.CURRENT);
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
    void anotherApplicationCanSellUnderAKeyWhoseResultIsGone() {
        buySeats("", KEY, 1);
        advanceDays(32);

        NamedReceipt second = buySeats(SECOND_TOKEN, KEY, 2);

        assertThat(second.addedLines().getFirst().seats()).hasSize(2);
        assertThat(buySeats(SECOND_TOKEN, KEY, 2)).isEqualTo(second);
        assertThatThrownBy(() -> buySeats(FIRST_TOKEN, KEY, 1)).hasMessageEndingWith("duplicate-booking");
    }

    @Test
    void theRecordOfAnotherRequestDoesNotHideASaleWithoutARecord() {
        engine.setFormatVersion(FormatVersion.V6);
        buySeats("", KEY, 1);
        engine.setFormatVersion(FormatVersion.CURRENT);
        advanceDays(32);
        closeSales("", KEY);
        execute(OPENING, null);

        assertThatThrownBy(() -> buySeats(FIRST_TOKEN, KEY, 1)).hasMessageEndingWith("duplicate-booking");
    }

    @Test
    void aQuotedKeyIsUnescaped() {
        NamedReceipt receipt = buySeats("", "shop\\7", 1);

        assertThat(buySeats("", "\"shop\\\\7\"", 1)).isEqualTo(receipt);
        assertThat(buySeats("", "\"shop\\7\"", 1)).isEqualTo(receipt);
        assertThat(buySeats("", "\"a\\\"b\"", 1)).isEqualTo(buySeats("", "a\"b", 1));
    }

    @Test
    void aKeyDiffersFromTheKeyThatItsEscapedTextSpells() {
        NamedReceipt twoBackslashes = buySeats("", "shop\\\\7", 1);

        assertThat(buySeats("", "\"shop\\\\7\"", 1).id()).isNotEqualTo(twoBackslashes.id());
    }

    @ParameterizedTest
    @ValueSource(strings = {"shop\\7", "shop\\\\7"})
    void aQuotedKeyFindsTheSaleUnderAFormerSpelling(String formerSpelling) throws Exception {
        engine.setFormatVersion(FormatVersion.V6);
        NamedReceipt receipt = inventory
                .buy(createLines(DEPARTURE, 1), DETAILS, hashAsSent(formerSpelling))
                .join()
                .requireValue();
        engine.setFormatVersion(FormatVersion.CURRENT);
        List<String> tokens = List.of("", FIRST_TOKEN);

        assertThat(tokens).map(token -> buySeats(token, "\"shop\\\\7\"", 1)).containsOnly(receipt);
        advanceDays(32);
        for (String token : tokens) {
            assertThatThrownBy(() -> buySeats(token, "\"shop\\\\7\"", 1)).hasMessageEndingWith("duplicate-booking");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {KEY, RANDOM_UUID_KEY, TIME_UUID_KEY})
    void aLateRetryFindsTheUsedIdOfItsFormerRequestId(String key) throws Exception {
        engine.setFormatVersion(FormatVersion.V7);
        inventory.operate(CLOSING, hashAsSent(key)).join().requireValue();
        engine.setFormatVersion(FormatVersion.CURRENT);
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
        engine.setFormatVersion(FormatVersion.V7);
        inventory
                .operate(items.get(1), IdempotencyKeys.deriveItemId(hashAsSent(KEY), 1))
                .join()
                .requireValue();
        engine.setFormatVersion(FormatVersion.CURRENT);
        advanceDays(32);
        assertThatThrownBy(
                        () -> runWithKey(FIRST_TOKEN, KEY, items, (target, id) -> target.operate(items.getFirst(), id)))
                .hasMessageEndingWith("idempotency-key-reused");
        runWithKey(FIRST_TOKEN, "unused", items, (target, id) -> target.operate(items.getFirst(), id));
    }

    @ParameterizedTest
    @CsvSource({"7, '', order", "8, '', order", "7, v2.first.~, order", "8, v2.first.~, order", "8, v2.first.~, a\\b"})
    void anExpiredKeyNamesItsBookingInAnyScope(int formatVersion, String firstToken, String text) {
        String key = "cinnabar-until-%d-%s".formatted(logTime / 1000 + 60, text);
        engine.setFormatVersion(formatVersion);
        NamedReceipt receipt = buySeats(firstToken, key, 1);
        engine.setFormatVersion(FormatVersion.CURRENT);
        advanceDays(1);

        assertThatThrownBy(() -> buySeats(FIRST_TOKEN, key, 1))
                .cause()
                .isInstanceOfSatisfying(
                        ProblemException.class,
                        refusal -> assertThat(refusal.getProblem().detail()).endsWith("id=" + receipt.id()));
    }

    @Override
    public <R> CompletableFuture<R> submit(Operation<R> operation, UUID requestId) {
        UUID id = requestId == null ? UUID.randomUUID() : requestId;
        ByteWriter envelope = new ByteWriter();
        operation.encode(envelope, id.getMostSignificantBits(), id.getLeastSignificantBits(), logTime + 600_000);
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
            case ID_EXPIRED -> {
                if (operation instanceof DerivedIdSubmitter.Attempt<?> attempt) {
                    attempt.decodeExpiry(reader);
                }
                yield CompletableFuture.failedFuture(new ProblemException(ProblemType.KEY_EXPIRED));
            }
            case DEADLINE_TOO_FAR, RESULT_STORE_FULL -> throw new AssertionError("unexpected result code");
        };
    }

    @Override
    public Throwable markOutcomeUnknown(Throwable failure) {
        return failure instanceof ProblemException problem ? problem.withUnknownOutcome() : failure;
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
                new Caller(token, TokenFormat.findTokenName(token), Role.ADMIN),
                new byte[0],
                null,
                Runnable::run);
        AtomicReference<T> value = new AtomicReference<>();
        keys.runWithKey(
                        request,
                        inventory,
                        () -> KeyedBooking.forSale(null, List.of(DEPARTURE)),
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
