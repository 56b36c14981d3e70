package io.cinnabar.recovery.transfer;

import io.cinnabar.recovery.message.Message.LeaseOffer;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.TreeMap;

/**
 * The digests that peers report for one snapshot. A peer may have diverged without knowing it yet, and copying its state
 * could make that the majority's, so one report suffices only if no second is to be had. A copy and its source count as
 * one. Confined to the core thread.
 */
final class DigestTally {
    /** @param originId see {@link LeaseOffer#originId}; the negated id of a peer that names none */
    private record Report(int originId, long digest) {}

    private final Map<Integer, Report> reportsByPeerId = new TreeMap<>();
    private boolean isSingleReportEnough;

    void add(int peerId, int originId, long digest) {
        reportsByPeerId.put(peerId, new Report(originId == LeaseOffer.NO_ORIGIN ? -peerId : originId, digest));
    }

    int getReportCount() {
        return reportsByPeerId.size();
    }

    int countIndependentReports() {
        return listIndependentDigests().size();
    }

    private List<Long> listIndependentDigests() {
        return reportsByPeerId.values().stream().distinct().map(Report::digest).toList();
    }

    void acceptSingleReport() {
        isSingleReportEnough = true;
    }

    /** Returns the digest that more than half of the independent reports name, if there are enough of them. */
    OptionalLong findAgreedDigest() {
        List<Long> digests = listIndependentDigests();
        if (digests.size() > 1 || isSingleReportEnough) {
            for (long digest : digests) {
                if (2 * Collections.frequency(digests, digest) > digests.size()) {
                    return OptionalLong.of(digest);
                }
            }
        }
        return OptionalLong.empty();
    }

    /** Returns the origin of {@code digest} if only one execution has reported it, and its offers named that. */
    OptionalInt findOnlyOrigin(long digest) {
        int[] originIds = reportsByPeerId.values().stream()
                .filter(report -> report.digest() == digest)
                .mapToInt(Report::originId)
                .distinct()
                .toArray();
        return originIds.length == 1 && originIds[0] > 0 ? OptionalInt.of(originIds[0]) : OptionalInt.empty();
    }

    boolean isTied() {
        return countIndependentReports() > 1 && findAgreedDigest().isEmpty();
    }

    boolean hasReport(int peerId) {
        return reportsByPeerId.containsKey(peerId);
    }

    boolean hasReported(int peerId, long digest) {
        Report report = reportsByPeerId.get(peerId);
        return report != null && report.digest() == digest;
    }
}
