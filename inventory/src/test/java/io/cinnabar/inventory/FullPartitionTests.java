package io.cinnabar.inventory;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.engine.FormatVersion;
import io.cinnabar.engine.image.Image;
import io.cinnabar.protocol.ResultCode;
import io.cinnabar.protocol.inventory.BookingReference;
import io.cinnabar.protocol.inventory.Coach;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.DepartureDefinition;
import io.cinnabar.protocol.inventory.KeyedCommand;
import io.cinnabar.protocol.inventory.Query;
import io.cinnabar.protocol.inventory.Rejection.Cause;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Fills the image of one partition to its real limit, with blocks that nothing refers to. */
class FullPartitionTests extends InventoryTestBase {
    private static final int MEBIBYTE = 1 << 20;
    private static final int FULL_LENGTH = 1800 * MEBIBYTE;
    private static final int THIRD_MAX_LENGTH = 2044 * MEBIBYTE;
    private static final int SMALL_BLOCK_BYTES = 1024;

    @Test
    void forwardsStayInAFullPartition() {
        Command.Buy firstBuy = new Command.Buy(createBookingId(), List.of(requestBest(TRAIN_A, 1)), DETAILS);
        BookingReference first = accept(firstBuy).reference();
        BookingReference second = buy(requestBest(TRAIN_A, 1)).reference();
        moveToOtherTrain(first);
        extendImage(FULL_LENGTH);
        assertRejected(createHold(requestBest(TRAIN_A, 1)), Cause.STORAGE_FULL);

        moveToOtherTrain(second);

        assertRejected(new Query.GetBooking(first), Cause.STALE_REFERENCE);
        assertRejected(new Query.GetBooking(second), Cause.STALE_REFERENCE);
        assertRejected(firstBuy, Cause.BOOKING_MOVED);
    }

    @Test
    void smallFreeBlocksAreRoomForBookingsButNotForALargeDefinition() {
        freeSmallBlocksOfImage(FULL_LENGTH);

        hold(requestBest(TRAIN_A, 1));
        assertRejected(createLargeLoad(), Cause.STORAGE_FULL);
    }

    @Test
    void partitionWithoutReserveRefusesEveryCommand() {
        BookingReference reference =
                buy(requestBest(TRAIN_B, 1), requestBest(TRAIN_A, 1)).reference();
        extendImage(THIRD_MAX_LENGTH - MEBIBYTE);

        assertRefused(new Command.Cancel(reference));
        assertThat(readBooking(reference).lines()).hasSize(2);
        buy(requestBest(TRAIN_B, 1));
    }

    @Test
    void storedEntryThatOverflowedItsPartitionReplays() {
        inventory.engine.setFormatVersion(FormatVersion.V3);
        freeSmallBlocksOfImage(THIRD_MAX_LENGTH);

        accept(createLargeLoad());

        assertRefused(createHold(requestBest(TRAIN_A, 1)));
        buy(requestBest(TRAIN_B, 1));
    }

    @Test
    void partitionWithoutReserveRefusesNoKeyedCommandOnAnotherDeparture() {
        freeSmallBlocksOfImage(THIRD_MAX_LENGTH - MEBIBYTE);
        KeyedCommand<?> command =
                KeyedCommand.Request.forDeparture(0, true).createExecution(new Command.SetSalesOpen(TRAIN_B, true));

        for (int index = 0; index < 4096; index++) {
            assertThat(inventory.executeEncoded(inventory.encode(command), true))
                    .startsWith(ResultCode.EXECUTED.ordinal());
        }
    }

    @Test
    void partitionThatOverflowedSellsUnderTheFifthVersionOnly() {
        inventory.engine.setFormatVersion(FormatVersion.V3);
        freeSmallBlocksOfImage(THIRD_MAX_LENGTH);
        accept(createLargeLoad());
        inventory.engine.setFormatVersion(FormatVersion.V4);
        inventory.engine.sweepAll(inventory.now);
        assertRefused(createHold(requestBest(TRAIN_A, 1)));
        int length = getImage().getLength();

        inventory.engine.setFormatVersion(FormatVersion.V5);

        BookingReference reference = buy(requestBest(TRAIN_A, 1)).reference();
        assertThat(readBooking(reference).lines()).hasSize(1);
        assertThat(getImage().getLength()).isEqualTo(length);
    }

    @Test
    void partitionWithoutReserveAdmitsARetirement() {
        BookingReference reference = buy(requestBest(TRAIN_A, 1)).reference();
        extendImage(THIRD_MAX_LENGTH - 20 * MEBIBYTE);
        assertRefused(new Command.Cancel(reference));
        assertRefused(createLargeLoad());

        accept(new Command.SetSalesOpen(TRAIN_A, false));
        accept(new Command.RetireDeparture(TRAIN_A, 1));
    }

    @Test
    void scatteredFreeBlocksRestoreTheReserve() {
        BookingReference reference = buy(requestBest(TRAIN_A, 1)).reference();
        int[] offsets = allocateSmallBlocks(MEBIBYTE);
        extendImage(THIRD_MAX_LENGTH - 31 * MEBIBYTE);
        assertRefused(new Command.Cancel(reference));

        for (int index = 0; index < offsets.length; index += 2) {
            getImage().free(offsets[index], SMALL_BLOCK_BYTES);
        }

        accept(new Command.Cancel(reference));
    }

    @Test
    void sweepRestoresTheReserveOnceTheBlocksBetweenFreeOnesAreFreed() {
        BookingReference reference = buy(requestBest(TRAIN_A, 1)).reference();
        int[] offsets = allocateSmallBlocks(40 * MEBIBYTE);
        int separator = offsets[offsets.length / 2];
        extendImage(THIRD_MAX_LENGTH - MEBIBYTE);
        Image image = getImage();
        IntStream.of(offsets)
                .filter(offset -> offset != separator)
                .forEach(offset -> image.free(offset, SMALL_BLOCK_BYTES));
        int usedBytes = image.getUsedBytes();
        assertRefused(new Command.Cancel(reference));

        getImage().free(separator, SMALL_BLOCK_BYTES);
        inventory.engine.sweepAll(inventory.now);

        assertThat(image.getUsedBytes()).isEqualTo(usedBytes - SMALL_BLOCK_BYTES);
        accept(new Command.Cancel(reference));
    }

    private void assertRefused(Command<?> command) {
        assertThat(inventory.executeEncoded(inventory.encode(command), true))
                .containsExactly(ResultCode.RESULT_STORE_FULL.ordinal());
    }

    private static Command.LoadDeparture createLargeLoad() {
        return new Command.LoadDeparture(new DepartureDefinition(
                TRAIN_A,
                createStops(100),
                IntStream.range(0, 32)
                        .mapToObj(index -> Coach.createNumbered("C" + index, "standard", 256))
                        .toList()));
    }

    private void moveToOtherTrain(BookingReference reference) {
        accept(new Command.Exchange(reference, 1, Command.ALL_LINES, List.of(requestBest(TRAIN_B, 1)), null));
    }

    /** Leaves an image of about {@code length} bytes, of which 300 MiB are free. */
    private void freeSmallBlocksOfImage(int length) {
        Image image = getImage();
        int[] offsets = allocateSmallBlocks(300 * MEBIBYTE);
        extendImage(length);
        IntStream.of(offsets).forEach(offset -> image.free(offset, SMALL_BLOCK_BYTES));
    }

    private int[] allocateSmallBlocks(int byteCount) {
        Image image = getImage();
        return IntStream.range(0, byteCount / SMALL_BLOCK_BYTES)
                .map(_ -> image.allocate(SMALL_BLOCK_BYTES))
                .toArray();
    }

    private void extendImage(int length) {
        Image image = getImage();
        while (image.getLength() + SMALL_BLOCK_BYTES <= length) {
            image.allocate(Math.min(256 * MEBIBYTE, Integer.highestOneBit(length - image.getLength())));
        }
    }

    private Image getImage() {
        Image image =
                inventory.engine.getState().getSegment(TRAIN_A.getSegmentKey()).getImage();
        image.setWritable(true);
        return image;
    }
}
