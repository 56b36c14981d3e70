package io.cinnabar.engine.image;

import static org.assertj.core.api.Assertions.assertThat;

import org.agrona.UnsafeApi;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class GrowingBlockTests {
    private static final int SMALL_BYTES = 512 << 10;

    private final GrowingBlock block = new GrowingBlock();

    @AfterEach
    void freeBlock() {
        block.free();
    }

    @Test
    void moveToAPreparedSlotKeepsTheContent() {
        block.grow(0, SMALL_BYTES);
        UnsafeApi.setMemory(block.getAddress(), SMALL_BYTES, (byte) 7);

        block.prepareMove(SMALL_BYTES);
        block.grow(SMALL_BYTES, SMALL_BYTES + 1);
        block.prepareMove(SMALL_BYTES + 1);

        assertThat(block.getCapacity()).isEqualTo(AddressSlots.SLOT_BYTES);
        assertThat(UnsafeApi.getByte(block.getAddress())).isEqualTo((byte) 7);
        assertThat(UnsafeApi.getByte(block.getAddress() + SMALL_BYTES - 1)).isEqualTo((byte) 7);
    }

    @Test
    void blockThatWasFreedWithAPreparedSlotSharesNoMemoryWithAnother() {
        block.grow(0, SMALL_BYTES);
        block.prepareMove(SMALL_BYTES);
        block.free();
        GrowingBlock other = new GrowingBlock();

        other.grow(0, SMALL_BYTES + 1);
        block.grow(0, SMALL_BYTES + 1);

        assertThat(block.getAddress()).isNotEqualTo(other.getAddress());
        other.free();
    }
}
