package io.cinnabar.engine.image;

import io.cinnabar.engine.memory.HugePages;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.agrona.BitUtil;
import org.agrona.UnsafeApi;

/**
 * Reserves the addresses of large images, many with one allocation. The C library writes a header before each block
 * while it holds its lock, which makes the threads that load images fault one at a time.
 * Thread-safe.
 */
final class AddressSlots {
    /** A multiple of a huge page. A JVM that records an AOT cache touches all that it allocates, and needs less. */
    static final int SLOT_BYTES = Integer.getInteger("cinnabar.imageSlotBytes", 128 << 20);

    static final int HUGE_PAGE_BYTES = HugePages.PAGE_BYTES;
    static final AddressSlots SHARED = new AddressSlots();

    /** Linux refuses one allocation that exceeds the machine's memory, even if it is never touched. */
    private static final int SLOTS_PER_REGION = 8;

    private static final long REGION_BYTES = (long) SLOTS_PER_REGION * SLOT_BYTES;

    private final List<Region> regions = new ArrayList<>();

    private record Region(long allocation, long address, BitSet usedSlots) {}

    /** Returns the address of {@link #SLOT_BYTES} with any content, which starts a huge page. */
    synchronized long allocate() {
        Region region = regions.stream()
                .filter(candidate -> candidate.usedSlots.cardinality() < SLOTS_PER_REGION)
                .findFirst()
                .orElseGet(this::addRegion);
        int slot = region.usedSlots.nextClearBit(0);
        region.usedSlots.set(slot);
        return region.address + (long) slot * SLOT_BYTES;
    }

    /** The pages of a slot stay resident until all slots of its region are free. */
    synchronized void free(long address) {
        Region region = regions.stream()
                .filter(candidate -> Long.compareUnsigned(address - candidate.address, REGION_BYTES) < 0)
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("address=%x is in no region".formatted(address)));
        region.usedSlots.clear((int) ((address - region.address) / SLOT_BYTES));
        if (region.usedSlots.isEmpty()) {
            regions.remove(region);
            UnsafeApi.freeMemory(region.allocation);
        }
    }

    private Region addRegion() {
        long allocation = UnsafeApi.allocateMemory(REGION_BYTES + HUGE_PAGE_BYTES);
        long address = BitUtil.align(allocation, (long) HUGE_PAGE_BYTES);
        HugePages.tryEnable(address, REGION_BYTES);
        regions.add(new Region(allocation, address, new BitSet()));
        return regions.getLast();
    }
}
