package io.cinnabar.transport.security;

import io.cinnabar.protocol.MalformedMessageException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * The hashes of the tokens that this process knows to be revoked, from its files and its peers. The set only grows. Each
 * connection carries it before any other message, so a replica with old files has its leader's before it serves. Thread-safe.
 */
public final class RevokedTokens {
    private static final int HASH_BYTES = 32;
    private static final int MAX_HASHES_PER_FRAME = 1024;

    private final Set<String> hashes = ConcurrentHashMap.newKeySet();
    private final List<String> orderedHashes = new ArrayList<>();
    private final Runnable growthListener;

    RevokedTokens(Runnable growthListener) {
        this.growthListener = growthListener;
    }

    /** Passes the hashes after the first {@code sentCount} to {@code sender}, in payloads, and returns the next such count. */
    public synchronized int sendHashes(int sentCount, Consumer<byte[]> sender) {
        for (int first = sentCount; first < orderedHashes.size(); first += MAX_HASHES_PER_FRAME) {
            List<String> part =
                    orderedHashes.subList(first, Math.min(first + MAX_HASHES_PER_FRAME, orderedHashes.size()));
            sender.accept(HexFormat.of().parseHex(String.join("", part)));
        }
        return orderedHashes.size();
    }

    /** Adds the hashes in a peer's payload, which may be empty. */
    public void receiveHashes(byte[] payload) {
        if (payload.length % HASH_BYTES != 0) {
            throw new MalformedMessageException("length=%d is no multiple of a hash's".formatted(payload.length));
        }
        if (payload.length > 0) {
            addHashes(IntStream.range(0, payload.length / HASH_BYTES)
                    .mapToObj(index -> HexFormat.of().formatHex(payload, index * HASH_BYTES, (index + 1) * HASH_BYTES))
                    .toList());
        }
    }

    boolean containsHash(String hash) {
        return hashes.contains(hash);
    }

    synchronized void addHashes(Collection<String> addedHashes) {
        int formerCount = orderedHashes.size();
        for (String hash : addedHashes) {
            if (hashes.add(hash)) {
                orderedHashes.add(hash);
            }
        }
        if (orderedHashes.size() > formerCount) {
            growthListener.run();
        }
    }
}
