package io.cinnabar.server.network;

import io.cinnabar.cluster.PeerListener;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;

/** Records what a transport delivers, and on which thread. */
public final class RecordingListener implements PeerListener {
    public record Delivery(int peerId, byte[] message, String threadName) {}

    public final Set<Integer> connectedPeers = ConcurrentHashMap.newKeySet();
    public final BlockingQueue<Integer> disconnections = new LinkedBlockingQueue<>();
    public final BlockingQueue<Delivery> controlMessages = new LinkedBlockingQueue<>();
    public final BlockingQueue<Delivery> bulkMessages = new LinkedBlockingQueue<>();

    @Override
    public void onConnected(int peerId) {
        connectedPeers.add(peerId);
    }

    @Override
    public void onDisconnected(int peerId) {
        connectedPeers.remove(peerId);
        disconnections.add(peerId);
    }

    @Override
    public void onControlMessage(int peerId, byte[] message) {
        controlMessages.add(new Delivery(peerId, message, Thread.currentThread().getName()));
    }

    @Override
    public void onBulkMessage(int peerId, byte[] message) {
        bulkMessages.add(new Delivery(peerId, message, Thread.currentThread().getName()));
    }
}
