package io.cinnabar.protocol.wire;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import java.util.Arrays;

/**
 * Orders the processes that have run with one replica id and generation. Only the highest counts in quorums.
 *
 * @param epoch rises when a process takes the id over with a disk that it does not trust
 * @param epochProcessId the process that began the epoch, which orders equal epochs
 * @param startCount the starts with an intact disk within the epoch
 * @param predecessorId the process of the highest claim that this one knew. If that still runs, two processes have the id.
 */
public record ProcessClaim(long epoch, long epochProcessId, long startCount, long processId, long predecessorId) {
    public static final ProcessClaim NONE = new ProcessClaim(0, 0, 0, 0, 0);

    public static ProcessClaim decode(ByteReader reader) {
        return new ProcessClaim(
                reader.readLong(), reader.readLong(), reader.readLong(), reader.readLong(), reader.readLong());
    }

    public void encode(ByteWriter writer) {
        writer.writeLong(epoch)
                .writeLong(epochProcessId)
                .writeLong(startCount)
                .writeLong(processId)
                .writeLong(predecessorId);
    }

    public ProcessClaim resume(long newProcessId) {
        return new ProcessClaim(epoch, epochProcessId, startCount + 1, newProcessId, processId);
    }

    /** The clock is not needed for safety. It keeps a claim that few peers saw from displacing a later one. */
    public ProcessClaim takeOver(long newProcessId, long wallMillis) {
        return new ProcessClaim(Math.max(epoch + 1, wallMillis), newProcessId, 0, newProcessId, processId);
    }

    public boolean isAbove(ProcessClaim other) {
        return Arrays.compare(getSortKey(), other.getSortKey()) > 0;
    }

    public boolean hasSameEpoch(ProcessClaim other) {
        return epoch == other.epoch && epochProcessId == other.epochProcessId;
    }

    private long[] getSortKey() {
        return new long[] {epoch, epochProcessId, startCount, processId};
    }
}
