package io.cinnabar.replica.site;

import io.cinnabar.cluster.PeerMessageType;
import io.cinnabar.cluster.Site;
import io.cinnabar.cluster.Topology.Stage;
import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;

/**
 * Describes its sender, and measures a round trip.
 *
 * @param requestNanos when the request was sent, by the requester's clock
 * @param roundTripMillis the longest round trip to a peer that the sender has measured itself
 */
record SiteReport(boolean isResponse, long requestNanos, Site site, Stage stage, int roundTripMillis) {
    private static final Stage[] STAGES = Stage.values();

    byte[] encode() {
        ByteWriter writer = new ByteWriter()
                .writeEnum(PeerMessageType.SITE_REPORT)
                .writeBoolean(isResponse)
                .writeLong(requestNanos);
        return site.encode(writer).writeEnum(stage).writeShort(roundTripMillis).finish();
    }

    static SiteReport decode(ByteReader reader) {
        return new SiteReport(
                reader.readBoolean(),
                reader.readLong(),
                Site.decode(reader),
                reader.readEnum(STAGES),
                reader.readUnsignedShort());
    }
}
