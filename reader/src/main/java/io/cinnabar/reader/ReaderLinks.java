package io.cinnabar.reader;

import io.cinnabar.cluster.ClusterVersion;
import io.cinnabar.cluster.CurrentLineage;
import io.cinnabar.cluster.PeerListener;
import io.cinnabar.cluster.PeerTransport;
import io.cinnabar.cluster.ReaderTransport;
import io.cinnabar.protocol.MalformedMessageException;
import io.cinnabar.protocol.wire.Lineage;
import io.cinnabar.protocol.wire.ReaderIds;
import java.util.Arrays;
import java.util.Set;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One member's end of its {@link ReaderTransport}: encodes its messages, and passes those of others to the core thread. */
final class ReaderLinks implements PeerListener, ReaderMessage.Sender {
    private static final Logger LOGGER = LoggerFactory.getLogger(ReaderLinks.class);

    /** Called on the core thread, unless stated. */
    interface Handler {
        Set<Long> getForceIds();

        void handleFrame(int memberId, ReaderFrame frame);

        void handleDisconnection(int memberId);

        /** Receives the response to a fetch, on a network thread. */
        default void handleBulkMessage(int memberId, byte[] message) {}
    }

    private final ReaderTransport transport;
    private final ClusterVersion version;
    private final Executor core;
    private final Handler handler;
    private CurrentLineage currentLineage = new CurrentLineage(Lineage.EMPTY, /* isPinned= */ false);

    ReaderLinks(ReaderTransport transport, ClusterVersion version, Executor core, Handler handler) {
        this.transport = transport;
        this.version = version;
        this.core = core;
        this.handler = handler;
    }

    /** Returns the recovery's message in {@code message}, which starts with its {@code PeerMessageType}. */
    static byte[] removeMessageType(byte[] message) {
        return Arrays.copyOfRange(message, 1, message.length);
    }

    /** Sets the history that each frame announces. It precedes the first frame. */
    void setLineage(CurrentLineage lineage) {
        currentLineage = lineage;
    }

    CurrentLineage getLineage() {
        return currentLineage;
    }

    boolean isOfOtherHistory(ReaderFrame frame) {
        return currentLineage.get().conflictsWith(frame.lineage());
    }

    /** Returns the transport on which a source answers the readers that rejoin. */
    PeerTransport createSourceTransport() {
        return new PeerTransport() {
            @Override
            public void sendControl(int readerId, byte[] message) {
                send(readerId, new ReaderMessage.SourceResponse(removeMessageType(message)));
            }

            @Override
            public void sendBulk(int readerId, int streamIndex, byte[] message) {
                transport.sendBulk(readerId, streamIndex, message);
            }
        };
    }

    @Override
    public void send(int memberId, ReaderMessage message) {
        Lineage lineage = currentLineage
                .get()
                .limitTerms(message instanceof ReaderMessage.Heartbeat ? Lineage.MAX_TERM_COUNT : 1);
        transport.sendControlParts(
                memberId, new ReaderFrame(version.getCurrent(), handler.getForceIds(), message, lineage).encodeParts());
    }

    @Override
    public void onConnected(int memberId) {}

    @Override
    public void onDisconnected(int memberId) {
        core.execute(() -> handler.handleDisconnection(memberId));
    }

    @Override
    public void onControlMessage(int memberId, byte[] message) {
        try {
            ReaderFrame frame = ReaderFrame.decode(message);
            core.execute(() -> handler.handleFrame(memberId, frame));
        } catch (MalformedMessageException e) {
            LOGGER.warn("dropped a malformed message from {}: {}", ReaderIds.formatName(memberId), e.getMessage());
        }
    }

    @Override
    public void onBulkMessage(int memberId, byte[] message) {
        handler.handleBulkMessage(memberId, message);
    }
}
