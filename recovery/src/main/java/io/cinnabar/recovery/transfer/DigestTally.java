package io.cinnabar.recovery.transfer;

import java.util.Collections;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;

/**
 * The digests that peers report for one snapshot. A peer may have diverged without knowing it yet, and copying its state
 * could make that the majority's, so one report suffices only if no second is to be had. Confined to the core thread.
 */
final class DigestTally {
    private final Map<Integer, Long> digestsByPeerId = new TreeMap<>();
    private boolean isSingleReportEnough;

    void add(int peerId, long digest) {
        digestsByPeerId.put(peerId, digest);
    }

    int getReportCount() {
        return digestsByPeerId.size();
    }

    void acceptSingleReport() {
        isSingleReportEnough = true;
    }

    /** Returns the digest that more than half of the reports name, if there are enough reports. */
    OptionalLong findAgreedDigest() {
        if (digestsByPeerId.size() > 1 || isSingleReportEnough) {
            for (long digest : digestsByPeerId.values()) {
                if (2 * Collections.frequency(digestsByPeerId.values(), digest) > digestsByPeerId.size()) {
                    return OptionalLong.of(digest);
                }
            }
        }
        return OptionalLong.empty();
    }

    boolean isTied() {
        return digestsByPeerId.size() > 1 && findAgreedDigest().isEmpty();
    }

    boolean hasReport(int peerId) {
        return digestsByPeerId.containsKey(peerId);
    }

    boolean hasReported(int peerId, long digest) {
        Long reportedDigest = digestsByPeerId.get(peerId);
        return reportedDigest != null && reportedDigest == digest;
    }
}
