package io.cinnabar.replica.status;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;

/**
 * What a reader reports of itself.
 *
 * @param isComplete whether it can supply the state to other readers
 * @param publisherId the member whose entries it follows
 * @param readCount the reads that its process has admitted
 */
public record ReaderState(boolean isServing, boolean isComplete, long appliedIndex, int publisherId, long readCount) {
    public static ReaderState decode(ByteReader reader) {
        return new ReaderState(
                reader.readBoolean(), reader.readBoolean(), reader.readLong(), reader.readInt(), reader.readLong());
    }

    public ByteWriter encode(ByteWriter writer) {
        return writer.writeBoolean(isServing)
                .writeBoolean(isComplete)
                .writeLong(appliedIndex)
                .writeInt(publisherId)
                .writeLong(readCount);
    }
}
