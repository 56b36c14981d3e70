package io.cinnabar.engine.segment;

import com.dynatrace.hash4j.hashing.ByteAccess;
import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import org.agrona.UnsafeApi;

/** The hash functions behind heads, details and digests. Their values are part of the stored formats. */
final class Hashes {
    private static final Hasher64 HASHER = Hashing.komihash5_0();
    private static final NativeAccess NATIVE_ACCESS = new NativeAccess();

    private Hashes() {}

    static long hashBytes(byte[] array, int offset, int length) {
        return HASHER.hashBytesToLong(array, offset, length);
    }

    static long hashMemory(long address, int length) {
        return HASHER.hashBytesToLong(NATIVE_ACCESS, address, length, NATIVE_ACCESS);
    }

    /** Returns a stream whose result is the {@link #hashBytes} of all the bytes put into it. */
    static HashStream64 createStream() {
        return HASHER.hashStream();
    }

    static long hashPair(long first, long second) {
        return HASHER.hashLongLongToLong(first, second);
    }

    /** Reads the hasher's offsets as absolute addresses. */
    private static final class NativeAccess implements ByteAccess<Object> {
        @Override
        public byte getByte(Object ignored, long address) {
            return UnsafeApi.getByte(address);
        }

        @Override
        public int getInt(Object ignored, long address) {
            return UnsafeApi.getInt(address);
        }

        @Override
        public long getLong(Object ignored, long address) {
            return UnsafeApi.getLong(address);
        }
    }
}
