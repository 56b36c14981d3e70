package io.cinnabar.protocol.wire;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;

/**
 * What a client cannot infer from latency: the leader answers fastest however congested it is, because every other
 * replica waits for it too.
 *
 * @param activeClientCount the mean number of connections that send a request in {@link #PERIOD_MILLIS}
 * @param isLogRateHigh whether this is a leader that would congest its network if it received all the commands, since
 *     their receiver sends them to every other replica
 */
public record ReplicaLoad(boolean isLeader, int activeClientCount, boolean isLogRateHigh) {
    public static final int PERIOD_MILLIS = 10;

    /** What a client assumes until it is told otherwise. */
    public static final ReplicaLoad IDLE_FOLLOWER = new ReplicaLoad(false, 0, false);

    public static ReplicaLoad decode(byte[] payload) {
        ByteReader reader = new ByteReader(payload);
        return new ReplicaLoad(reader.readBoolean(), reader.readUnsignedShort(), reader.readBoolean());
    }

    public byte[] encode() {
        return new ByteWriter()
                .writeBoolean(isLeader)
                .writeShort(Math.min(activeClientCount, 0xFFFF))
                .writeBoolean(isLogRateHigh)
                .finish();
    }
}
