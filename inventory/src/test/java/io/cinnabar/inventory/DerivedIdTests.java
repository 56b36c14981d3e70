package io.cinnabar.inventory;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.engine.FormatVersion;
import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Envelope;
import io.cinnabar.protocol.ResultCode;
import io.cinnabar.protocol.inventory.BookingId;
import io.cinnabar.protocol.inventory.BookingReference;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.DescribedReceipt;
import io.cinnabar.protocol.inventory.KeyedCommand;
import io.cinnabar.protocol.inventory.Rejection.Cause;
import io.cinnabar.protocol.inventory.Result;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Sales under a request id that a replica derived from a key, and that every caller can compute. */
class DerivedIdTests extends InventoryTestBase {
    private static final BookingId PUBLIC_ID = new BookingId(7, 11);
    private static final Command.Buy SALE = new Command.Buy(PUBLIC_ID, List.of(requestBest(TRAIN_A, 1)), new byte[0]);
    private static final KeyedCommand<DescribedReceipt> ATTEMPT =
            KeyedCommand.Request.forBooking(PUBLIC_ID, 5, true).createExecution(SALE);

    private long secretCandidate = 1;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anotherCallersUseOfThePublicIdDoesNotAffectTheKey(boolean isCancelled) {
        setCaller("rival");
        BookingReference rivalReference =
                sell(KeyedCommand.LONG_LIVED).getValue().reference();
        if (isCancelled) {
            accept(new Command.Cancel(rivalReference));
        }

        setCaller("shop");
        BookingReference reference =
                sell(KeyedCommand.DERIVED_LONG_LIVED).getValue().reference();

        assertThat(reference.id()).isNotEqualTo(PUBLIC_ID);
        assertThat(readBooking(reference).sale().findSeller()).isEqualTo("shop");
        setCaller("rival");
        assertThat(sell(KeyedCommand.LONG_LIVED).getValue().reference()).isEqualTo(rivalReference);
    }

    @Test
    void theFirstSecretDecidesTheBookingIdAlsoOnceAllResultsAreGone() {
        BookingReference reference =
                sell(KeyedCommand.DERIVED_LONG_LIVED).getValue().reference();
        expireResults();
        inventory.reloadImages();
        secretCandidate++;

        assertThat(sell(KeyedCommand.DERIVED_LONG_LIVED).getRejection().currentReference())
                .isEqualTo(reference);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "shop", ":4:shop"})
    void aSaleOfVersionSevenIsFoundByItsResultAndThenByItsBookingId(String formerCaller) {
        inventory.engine.setFormatVersion(FormatVersion.V7);
        setCaller(formerCaller);
        DescribedReceipt receipt = sell(KeyedCommand.DERIVED_LONG_LIVED).getValue();
        inventory.engine.setFormatVersion(FormatVersion.V8);
        setCaller("shop");

        assertThat(sell(KeyedCommand.DERIVED_LONG_LIVED).getValue()).isEqualTo(receipt);
        accept(new Command.Cancel(receipt.reference()));
        expireResults();
        assertThat(sell(KeyedCommand.DERIVED_LONG_LIVED).getRejection().cause()).isEqualTo(Cause.BOOKING_ENDED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSaleThatLeftNoRecordIsFoundByItsBookingId(boolean isCancelled) {
        inventory.engine.setFormatVersion(FormatVersion.V6);
        BookingReference reference = sell(KeyedCommand.LONG_LIVED).getValue().reference();
        inventory.engine.setFormatVersion(FormatVersion.V8);
        setCaller("shop");
        if (isCancelled) {
            accept(new Command.Cancel(reference));
        }
        expireResults();

        assertThat(sell(KeyedCommand.DERIVED_LONG_LIVED).getRejection().cause())
                .isEqualTo(isCancelled ? Cause.BOOKING_ENDED : Cause.DUPLICATE_BOOKING);
    }

    @Test
    void onlyAReplicaMaySubmitADerivedId() {
        assertThat(List.of(KeyedCommand.LONG_LIVED, KeyedCommand.DERIVED_LONG_LIVED))
                .map(mode -> InventoryStateMachine.create().isInternal(encodeAttempt(mode), 0))
                .containsExactly(false, true);
    }

    private void setCaller(String callerName) {
        inventory.engine.setCallerName(callerName.getBytes(StandardCharsets.US_ASCII));
    }

    private void expireResults() {
        inventory.now += Duration.ofDays(31).toMillis();
        inventory.engine.sweepAll(inventory.now);
    }

    private Result<DescribedReceipt> sell(byte mode) {
        ByteReader reader = new ByteReader(inventory.executeEncoded(encodeAttempt(mode), true));
        assertThat(ResultCode.read(reader)).isEqualTo(ResultCode.EXECUTED);
        return ATTEMPT.decodeResult(reader).result();
    }

    private byte[] encodeAttempt(byte mode) {
        ByteWriter writer = new ByteWriter();
        ATTEMPT.encode(writer, PUBLIC_ID.high(), PUBLIC_ID.low(), inventory.now + InventoryHarness.DEADLINE_MILLIS);
        byte[] envelope = writer.finish();
        int bodyOffset = Envelope.getCommandBodyOffset(envelope, 0);
        envelope[bodyOffset + KeyedCommand.MODE_OFFSET] = mode;
        if (mode == KeyedCommand.DERIVED_LONG_LIVED) {
            Envelope.setRequestId(
                    envelope,
                    bodyOffset + KeyedCommand.getContentOffset(envelope[bodyOffset]),
                    secretCandidate,
                    PUBLIC_ID.low());
        }
        return envelope;
    }
}
