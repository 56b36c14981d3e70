package io.cinnabar.api.http;

import io.netty.buffer.ByteBuf;
import java.util.Arrays;

/** Collects the bodies of one connection's requests, one at a time, within the limits. Confined to its event loop. */
final class RequestBody {
    private static final byte[] EMPTY = new byte[0];

    private final MemoryBudget budget;
    private byte[] bytes = EMPTY;
    private int length;
    private int maxLength;
    private int reservedBytes;

    RequestBody(MemoryBudget budget) {
        this.budget = budget;
    }

    /** Refuses a body by its {@code declaredLength}, which is 0 if it is chunked, before any of it is read. */
    void begin(long declaredLength, int newMaxLength) {
        maxLength = newMaxLength;
        ensureCapacity(declaredLength);
    }

    void append(ByteBuf content) {
        int byteCount = content.readableBytes();
        ensureCapacity((long) length + byteCount);
        content.readBytes(bytes, length, byteCount);
        length += byteCount;
    }

    /** Returns the body. Its memory stays reserved until {@link #release}. */
    byte[] finish() {
        byte[] body = length == bytes.length ? bytes : Arrays.copyOf(bytes, length);
        bytes = EMPTY;
        return body;
    }

    void release() {
        budget.release(reservedBytes);
        bytes = EMPTY;
        length = 0;
        reservedBytes = 0;
    }

    private void ensureCapacity(long byteCount) {
        if (byteCount > maxLength) {
            throw new ProblemException(
                    ProblemType.BODY_TOO_LARGE, "body length=%d exceeds %d bytes".formatted(byteCount, maxLength));
        }
        if (byteCount > bytes.length) {
            int capacity = Math.clamp(2L * bytes.length, (int) byteCount, maxLength);
            if (!budget.tryReserve(capacity)) {
                throw new ProblemException(ProblemType.OVERLOADED, "the memory for large bodies is in use");
            }
            budget.release(reservedBytes);
            reservedBytes = capacity;
            bytes = Arrays.copyOf(bytes, capacity);
        }
    }
}
