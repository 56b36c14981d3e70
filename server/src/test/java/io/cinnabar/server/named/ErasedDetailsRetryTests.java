package io.cinnabar.server.named;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.client.named.NamedReceipt;
import io.cinnabar.client.named.NamedResult;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Operation;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.Rejection.Cause;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** No retry submits the details of its booking again, whether or not its result is still stored. */
class ErasedDetailsRetryTests extends NamedInventoryTestBase {
    private final ByteWriter submitted = new ByteWriter();
    private final UUID key = UUID.randomUUID();

    @BeforeEach
    void loadDepartures() {
        load("1");
        load("2");
    }

    @Override
    public <R> CompletableFuture<R> submit(Operation<R> operation, UUID requestId) {
        operation.encode(submitted, 0, 0, 0);
        return super.submit(operation, requestId);
    }

    @Test
    void aRetryOfASaleDoesNotSubmitErasedDetails() {
        assertRetriesOmitDetails(() -> buy(second, key, createLine("1")), Cause.DUPLICATE_BOOKING);
    }

    @Test
    void aRetryOfAPurchaseDoesNotSubmitErasedDetails() {
        NamedReceipt held = first.hold(List.of(createLine("1")), 60_000, UUID.randomUUID())
                .join()
                .requireValue();
        Command.Purchase purchase = new Command.Purchase(parseReference(held), Command.ANY_VERSION, DETAILS);
        assertRetriesOmitDetails(() -> second.update(purchase, key).join(), Cause.ALREADY_PURCHASED);
    }

    @Test
    void aRetryOfAnExchangeDoesNotSubmitErasedDetails() {
        NamedReceipt sold = buy(createLine("1"));
        assertRetriesOmitDetails(
                () -> second.exchange(
                                parseReference(sold),
                                1,
                                Command.ALL_LINES,
                                List.of(createLine("2", "second", 1)),
                                DETAILS,
                                key)
                        .join(),
                Cause.VERSION_MISMATCH);
    }

    private void assertRetriesOmitDetails(Supplier<NamedResult<NamedReceipt>> call, Cause lateCause) {
        NamedResult<NamedReceipt> result = call.get();
        var reference = parseReference(result.requireValue());
        assertThat(first.getBooking(reference).join().requireValue().details()).isEqualTo(DETAILS);
        first.update(new Command.EraseDetails(reference, Command.ANY_VERSION), null)
                .join()
                .requireValue();
        submitted.truncate(0);

        assertThat(call.get()).isEqualTo(result);
        advanceTime(Duration.ofDays(31));
        assertThat(call.get().rejection().cause()).isEqualTo(lateCause);
        assertThat(new String(submitted.toByteArray(), ISO_8859_1)).doesNotContain(new String(DETAILS, ISO_8859_1));
    }
}
