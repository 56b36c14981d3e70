package io.cinnabar.backup;

import io.cinnabar.client.CinnabarClient;
import io.cinnabar.client.CinnabarException;
import io.cinnabar.client.admin.ClusterAdministrator;
import io.cinnabar.client.admin.MemberStatus;
import io.cinnabar.cluster.ReplicaSet;
import io.cinnabar.consensus.Lineages;
import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.admin.ArchiveRead;
import io.cinnabar.protocol.wire.Lineage;
import io.cinnabar.storage.LogEntry;
import io.cinnabar.storage.LogPoint;
import io.cinnabar.storage.log.EncodedEntries;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads the committed log after the end of an archive, from whichever replica has the next entries. Confined to one thread. */
final class LogFollower {
    private static final Logger LOGGER = LoggerFactory.getLogger(LogFollower.class);
    private static final long POLL_MILLIS = 50;
    private static final long READ_TIMEOUT_MILLIS = 5000;

    /** Sweeps extend even an idle log several times a second, so a replica without a new entry may be cut off. */
    private static final long MAX_IDLE_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

    /** @param lineage empty if there are entries */
    record Page(long firstIndex, long lastIndex, List<LogEntry> entries, Lineage lineage) {
        static Page decode(long fromIndex, ByteReader reader) {
            return new Page(
                    reader.readLong(),
                    reader.readLong(),
                    new EncodedEntries(fromIndex, reader.readInt(), reader.readSizedBytes()).decode(),
                    reader.getRemaining() > 0 ? Lineage.decode(reader) : Lineage.EMPTY);
        }

        /** Returns whether the replica has another history than {@code last}, from whose index this page was read. */
        boolean contradictsEntry(LogEntry last) {
            return entries.isEmpty()
                    ? lineage.conflictsWith(Lineages.fromEntry(last, last.term()))
                    : !ArchiveLog.isSameEntry(
                            entries.getFirst(), new LogPoint(last.index(), last.term(), last.logTime(), 0));
        }
    }

    private final CinnabarClient client;
    private final ArchiveLog log;

    /** As of the last change of the source. */
    private ReplicaSet replicaIds;

    // Since the last progress: the replicas whose logs start after the archive's end, or contradict it, or that refuse
    // the client.
    private final Set<Integer> discardingIds = new HashSet<>();
    private final Set<Integer> contradictingIds = new HashSet<>();
    private final Set<Integer> refusingIds = new HashSet<>();
    private final GapTimer gapTimer = new GapTimer();

    private int replicaId;
    private boolean isBehind;
    private long switchNanos = System.nanoTime();

    LogFollower(CinnabarClient client, ArchiveLog log, ReplicaSet replicaIds) {
        this.client = client;
        this.log = log;
        this.replicaIds = replicaIds;
        replicaId = replicaIds.getId(0);
    }

    /** Returns the next entries, or none. It first waits briefly, unless the last call has left some unread. */
    List<LogEntry> readNextEntries() throws IOException, InterruptedException {
        if (!isBehind) {
            Thread.sleep(POLL_MILLIS);
        }
        LogEntry last = log.getLastEntry();
        Page page = readPage(last == null ? 0 : last.index());
        List<LogEntry> entries = page == null ? List.of() : selectEntries(page, last);
        long nowNanos = System.nanoTime();
        if (!entries.isEmpty()) {
            discardingIds.clear();
            contradictingIds.clear();
            refusingIds.clear();
            gapTimer.reset();
            switchNanos = nowNanos;
        } else if (page == null || nowNanos - switchNanos > MAX_IDLE_NANOS || discardingIds.contains(replicaId)) {
            // The client answers from memory once it has connected.
            replicaIds = ReplicaSet.copyOf(client.getMembersById().join().keySet());
            replicaId = replicaIds.getId(replicaIds.getRank(replicaId + 1) % replicaIds.size());
            switchNanos = nowNanos;
        }
        isBehind = page != null && !entries.isEmpty() && entries.getLast().index() < page.lastIndex();
        return entries;
    }

    /** {@code page} was read from {@code last} on, which shows whether it has the same history. */
    private List<LogEntry> selectEntries(Page page, @Nullable LogEntry last) throws IOException, InterruptedException {
        if (last != null && page.contradictsEntry(last)) {
            contradictingIds.add(replicaId);
            if (isQuorum(contradictingIds)) {
                throw new IOException(
                        "the cluster's entry at index=%d is not the archive's, as after a forced vote or a rollback; use a new directory"
                                .formatted(last.index()));
            }
            return List.of();
        }
        if (last != null) {
            if (!page.entries().isEmpty()) {
                return page.entries().subList(1, page.entries().size());
            }
            if (page.firstIndex() <= last.index()) {
                return List.of();
            }
            discardingIds.add(replicaId);
            gapTimer.recordAnswer(System.nanoTime());
            if (!discardingIds.containsAll(replicaIds.toList())
                    && (!gapTimer.hasExpired() || !isQuorum(discardingIds))) {
                return List.of();
            }
        }
        Page newest = readPage(page.lastIndex());
        if (newest != null && !newest.entries().isEmpty() && last != null) {
            LOGGER.error(
                    "the replicas have discarded the log after index={}, so the archive has a gap up to index={}",
                    last.index(),
                    page.lastIndex());
        }
        return newest == null ? List.of() : newest.entries();
    }

    private boolean isQuorum(Set<Integer> ids) {
        List<MemberStatus> members =
                new ClusterAdministrator(client, Duration.ofMillis(READ_TIMEOUT_MILLIS)).getStatuses();
        return members.stream().anyMatch(member -> member.status() != null)
                && ClusterAdministrator.findNewestMembership(members).isQuorum(ids::contains);
    }

    private @Nullable Page readPage(long fromIndex) throws InterruptedException {
        try {
            ByteReader result = client.submitTo(replicaId, new ArchiveRead(ArchiveRead.Kind.LOG, 0, fromIndex))
                    .get(READ_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
            return Page.decode(fromIndex, result);
        } catch (ExecutionException e) {
            if (!CinnabarException.isTransient(e.getCause()) && refusingIds.add(replicaId)) {
                if (replicaIds.hasMajority(refusingIds::contains)) {
                    throw new CompletionException(e.getCause());
                }
                LOGGER.warn("replicaId={} refuses the archiver: {}", replicaId, e.getMessage());
            }
            return null;
        } catch (TimeoutException e) {
            return null;
        }
    }
}
