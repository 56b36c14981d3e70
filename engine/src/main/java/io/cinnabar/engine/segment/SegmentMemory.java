package io.cinnabar.engine.segment;

import io.cinnabar.engine.memory.NativeHeap;
import io.cinnabar.engine.memory.NativeHeap.Lifetime;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import org.agrona.BufferUtil;
import org.agrona.UnsafeApi;

/**
 * The native memory of one engine: allocation, byte counts, and the lifetime that makes closing safe while tasks still
 * run. Thread-safe.
 */
public final class SegmentMemory {
    private static final int CLOSED_FLAG = Integer.MIN_VALUE;

    private final int partCount;
    private final long detailsPartMask;
    private final Runnable deallocator;
    private final AtomicInteger userCount = new AtomicInteger();
    private final LongAdder allocatedBytes = new LongAdder();
    private final LongAdder copiedBytes = new LongAdder();
    private final LongAdder mutableBytes = new LongAdder();
    private final LongAdder detailsBytes = new LongAdder();
    private final LongAdder nonResidentBytes = new LongAdder();
    private final Set<DetailsGap> gapsWithMemory = ConcurrentHashMap.newKeySet();

    /** Takes the state machine's layout, and the action that frees everything once the last user has left. */
    public SegmentMemory(int partCount, long detailsPartMask, Runnable deallocator) {
        if (partCount < 1 || partCount > Long.SIZE || (detailsPartMask & ~getLowMask(partCount)) != 0) {
            throw new IllegalArgumentException(
                    "partCount=%d or detailsPartMask=%x is invalid".formatted(partCount, detailsPartMask));
        }
        this.partCount = partCount;
        this.detailsPartMask = detailsPartMask;
        this.deallocator = deallocator;
    }

    /** Keeps the memory valid until {@link #exit}. Returns false, and needs no exit, once closed. */
    public boolean enter() {
        return userCount.getAndUpdate(count -> count < 0 ? count : count + 1) >= 0;
    }

    public void exit() {
        if (userCount.decrementAndGet() == CLOSED_FLAG) {
            freeAll();
        }
    }

    public void close() {
        if (userCount.getAndUpdate(count -> count | CLOSED_FLAG) == 0) {
            freeAll();
        }
    }

    public boolean isClosed() {
        return userCount.get() < 0;
    }

    public MemoryUsage getUsage() {
        return new MemoryUsage(
                mutableBytes.sum(),
                detailsBytes.sum(),
                nonResidentBytes.sum(),
                allocatedBytes.sum(),
                copiedBytes.sum());
    }

    int getPartCount() {
        return partCount;
    }

    long getPartMask() {
        return getLowMask(partCount);
    }

    long getDetailsPartMask() {
        return detailsPartMask;
    }

    void addStateBytes(long mutableDelta, long detailsDelta) {
        mutableBytes.add(mutableDelta);
        detailsBytes.add(detailsDelta);
    }

    void addNonResidentBytes(long delta) {
        nonResidentBytes.add(delta);
    }

    /** Records that {@code gap} holds memory that no segment owns. */
    void registerGap(DetailsGap gap) {
        gapsWithMemory.add(gap);
    }

    void unregisterGap(DetailsGap gap) {
        gapsWithMemory.remove(gap);
    }

    /** Allocates the copy of a head that snapshots retain. */
    long allocateCopy(long key, long length) {
        copiedBytes.add(length);
        return allocate(key, Lifetime.SHORT, length);
    }

    void freeCopy(long key, long address, long length) {
        copiedBytes.add(-length);
        free(key, Lifetime.SHORT, address, length);
    }

    long allocate(long key, long capacity) {
        return allocate(key, Lifetime.LONG, capacity);
    }

    void free(long key, long address, long capacity) {
        free(key, Lifetime.LONG, address, capacity);
    }

    static void copyIn(byte[] source, int sourceOffset, long address, int length) {
        Objects.checkFromIndexSize(sourceOffset, length, source.length);
        UnsafeApi.copyMemory(source, BufferUtil.ARRAY_BASE_OFFSET + sourceOffset, null, address, length);
    }

    static void copyOut(long address, byte[] target, int targetOffset, int length) {
        Objects.checkFromIndexSize(targetOffset, length, target.length);
        UnsafeApi.copyMemory(null, address, target, BufferUtil.ARRAY_BASE_OFFSET + targetOffset, length);
    }

    private void freeAll() {
        gapsWithMemory.forEach(DetailsGap::discard);
        gapsWithMemory.clear();
        deallocator.run();
    }

    private long allocate(long key, Lifetime lifetime, long capacity) {
        allocatedBytes.add(NativeHeap.getBlockBytes(capacity));
        return NativeHeap.SHARED.allocate(key, lifetime, capacity);
    }

    private void free(long key, Lifetime lifetime, long address, long capacity) {
        allocatedBytes.add(-NativeHeap.getBlockBytes(capacity));
        NativeHeap.SHARED.free(key, lifetime, address, capacity);
    }

    private static long getLowMask(int bitCount) {
        return -1L >>> (Long.SIZE - bitCount);
    }
}
