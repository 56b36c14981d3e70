package io.cinnabar.peers.replica;

import io.cinnabar.engine.StateMachine;
import io.cinnabar.engine.SynchronousEngine;
import io.cinnabar.engine.details.DetailsStore;
import io.cinnabar.engine.image.ImageVersion;
import io.cinnabar.engine.partition.Partition;
import io.cinnabar.engine.snapshot.Snapshot;
import io.cinnabar.protocol.ByteWriter;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.stream.LongStream;
import java.util.zip.CRC32C;

/**
 * A whole state as a stream, for the peers' snapshots.
 *
 * <pre>
 * per partition  i32 length, i64 hash, then per chunk of lines: i32 size, bytes; then i32 -1
 * per details    i32 length, i64 id, bytes, by ascending id; then i32 -1
 * </pre>
 */
final class StateStream {
    private static final int END = -1;
    private static final int CHUNK_BYTES = 1 << 20;

    /** Details are sorted as one word, with the length in these low bits. */
    private static final int LENGTH_BITS = 20;

    private StateStream() {}

    /** Closes each version of {@code snapshot} once it is written, which ends its undo log. */
    static void write(Snapshot snapshot, DetailsStore details, StateMachine stateMachine, DataOutput output)
            throws IOException {
        LongStream.Builder references = LongStream.builder();
        ByteWriter buffer = new ByteWriter();
        try (Partition scratch = new Partition(0)) {
            for (int partitionNumber = 0; partitionNumber < Partition.COUNT; partitionNumber++) {
                try (ImageVersion version = snapshot.getVersion(partitionNumber)) {
                    writeImage(version, buffer, output);
                    snapshot.listDetails(
                            partitionNumber,
                            stateMachine,
                            scratch,
                            (id, length) -> references.add(id << LENGTH_BITS | length));
                }
            }
        }
        for (long reference : references.build().sorted().distinct().toArray()) {
            long id = reference >>> LENGTH_BITS;
            int length = (int) reference & ((1 << LENGTH_BITS) - 1);
            buffer.truncate(0);
            buffer.reserve(length);
            details.read(id, buffer.getArray(), 0, length).join();
            output.writeInt(length);
            output.writeLong(id);
            output.write(buffer.getArray(), 0, length);
        }
        output.writeInt(END);
    }

    /** Loads what {@link #write} wrote into an engine that has executed nothing. */
    static void read(DataInput input, SynchronousEngine engine) throws IOException {
        ByteWriter buffer = new ByteWriter();
        for (int partitionNumber = 0; partitionNumber < Partition.COUNT; partitionNumber++) {
            Partition partition = engine.getState().getPartition(partitionNumber);
            partition.beginLoad(input.readInt());
            long hash = input.readLong();
            for (int size = input.readInt(); size != END; size = input.readInt()) {
                partition.getImage().loadLines(0, readBytes(input, size, buffer), 0, size);
            }
            partition.endLoad(0, hash);
        }
        CRC32C checksum = new CRC32C();
        for (int length = input.readInt(); length != END; length = input.readInt()) {
            long id = input.readLong();
            checksum.reset();
            checksum.update(readBytes(input, length, buffer), 0, length);
            engine.getDetails().append(id, buffer.getArray(), 0, length, (int) checksum.getValue());
        }
    }

    private static void writeImage(ImageVersion version, ByteWriter buffer, DataOutput output) throws IOException {
        output.writeInt(version.getLength());
        output.writeLong(version.getHash());
        for (int line = 0; line != ImageVersion.END; ) {
            buffer.truncate(0);
            line = version.copyLines(ImageVersion.NO_BASE, line, CHUNK_BYTES, buffer);
            output.writeInt(buffer.getLength());
            output.write(buffer.getArray(), 0, buffer.getLength());
        }
        output.writeInt(END);
    }

    private static byte[] readBytes(DataInput input, int length, ByteWriter buffer) throws IOException {
        buffer.truncate(0);
        buffer.reserve(length);
        input.readFully(buffer.getArray(), 0, length);
        return buffer.getArray();
    }
}
