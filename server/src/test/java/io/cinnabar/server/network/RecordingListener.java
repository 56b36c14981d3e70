package io.cinnabar.server.network;

import io.cinnabar.server.replica.PeerListener;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;

/** Records what a transport delivers, and on which thread. */
final class RecordingListener implements PeerListener {
    record Delivery(int peerId, byte[] message, String threadName) {}

    final Set<Integer> connectedPeers = ConcurrentHashMap.newKeySet();
    final BlockingQueue<Integer> disconnections = new LinkedBlockingQueue<>();
    final BlockingQueue<Delivery> controlMessages = new LinkedBlockingQueue<>();
    final BlockingQueue<Delivery> bulkMessages = new LinkedBlockingQueue<>();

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
