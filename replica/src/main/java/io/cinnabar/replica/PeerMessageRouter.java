package io.cinnabar.replica;

import io.cinnabar.cluster.PeerListener;
import io.cinnabar.cluster.PeerMessageType;
import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.MalformedMessageException;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.IntConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decodes peers' messages on the network's threads, and passes each to its component on the core thread. Components
 * register before the transport starts, and listeners run in the order of their registration.
 */
public final class PeerMessageRouter implements PeerListener {
    /** Starts a bulk message whose further bytes are those of a control message. Any other is for recovery. */
    public static final byte ROUTED_BULK_MARKER = -1;

    private static final Logger LOGGER = LoggerFactory.getLogger(PeerMessageRouter.class);
    private static final PeerMessageType[] TYPES = PeerMessageType.values();

    private final Executor core;
    private final Map<PeerMessageType, Receiver> receiversByType = new EnumMap<>(PeerMessageType.class);
    private final List<IntConsumer> connectionListeners = new ArrayList<>();
    private final List<IntConsumer> disconnectionListeners = new ArrayList<>();
    private Runnable supersessionListener = () -> {};
    private BiConsumer<Integer, byte[]> bulkReceiver = (peerId, message) -> {};

    public interface Decoder {
        /** Decodes the body on a network thread, and returns the task that handles it on the core thread. */
        Runnable decodeMessage(int peerId, ByteReader body);
    }

    public interface Receiver {
        /** Handles the body on a network thread, without blocking. */
        void receiveMessage(int peerId, ByteReader body);
    }

    PeerMessageRouter(Executor core) {
        this.core = core;
    }

    public void registerDecoder(PeerMessageType type, Decoder decoder) {
        registerReceiver(type, (peerId, body) -> core.execute(decoder.decodeMessage(peerId, body)));
    }

    public void registerReceiver(PeerMessageType type, Receiver receiver) {
        if (receiversByType.putIfAbsent(type, receiver) != null) {
            throw new IllegalStateException("type=%s already has a receiver".formatted(type));
        }
    }

    public void addConnectionListener(IntConsumer listener) {
        connectionListeners.add(listener);
    }

    public void addDisconnectionListener(IntConsumer listener) {
        disconnectionListeners.add(listener);
    }

    void setSupersessionListener(Runnable listener) {
        supersessionListener = listener;
    }

    void setBulkReceiver(BiConsumer<Integer, byte[]> receiver) {
        bulkReceiver = receiver;
    }

    @Override
    public void onConnected(int peerId) {
        core.execute(() -> connectionListeners.forEach(listener -> listener.accept(peerId)));
    }

    @Override
    public void onDisconnected(int peerId) {
        core.execute(() -> disconnectionListeners.forEach(listener -> listener.accept(peerId)));
    }

    @Override
    public void onSuperseded() {
        core.execute(supersessionListener);
    }

    @Override
    public void onControlMessage(int peerId, byte[] message) {
        routeMessage(peerId, new ByteReader(message));
    }

    @Override
    public void onBulkMessage(int peerId, byte[] message) {
        if (message.length > 0 && message[0] == ROUTED_BULK_MARKER) {
            routeMessage(peerId, new ByteReader(message, 1, message.length - 1));
        } else {
            bulkReceiver.accept(peerId, message);
        }
    }

    private void routeMessage(int peerId, ByteReader reader) {
        try {
            PeerMessageType type = reader.readEnum(TYPES);
            Receiver receiver = receiversByType.get(type);
            if (receiver == null) {
                throw new MalformedMessageException("type=%s has no receiver".formatted(type));
            }
            receiver.receiveMessage(peerId, reader);
        } catch (MalformedMessageException e) {
            LOGGER.warn("dropped a malformed message from peerId={}: {}", peerId, e.getMessage());
        }
    }
}
