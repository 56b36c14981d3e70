package io.cinnabar.reader;

import io.cinnabar.cluster.ReplicaSet;
import io.cinnabar.protocol.wire.ReaderList;
import io.cinnabar.reader.ReaderMessage.Heartbeat;
import io.cinnabar.replica.state.DigestReport;
import io.cinnabar.replica.state.DigestVotes;
import io.cinnabar.replica.status.ReaderRoster;
import io.cinnabar.replica.status.ReaderState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** What a reader knows of the cluster from the voters' heartbeats, and whom it therefore asks. Confined to the core thread. */
final class ClusterView {
    /** A member that has been silent for this long is not chosen. */
    static final long SILENCE_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** A voter or a reader that can supply this reader. */
    record Candidate(int id, boolean isLocal, boolean isLeader) {}

    private record ReceivedHeartbeat(Heartbeat heartbeat, long arrivalNanos) {}

    private final int readerId;
    private final String site;

    /** Only of the voters that vote. */
    private final Map<Integer, ReceivedHeartbeat> heartbeatsByVoterId = new TreeMap<>();

    private ReaderTable table = ReaderTable.EMPTY;
    private Map<Integer, ReaderState> statesByReaderId = Map.of();
    private long commitIndex;
    private int leaderId;

    ClusterView(int readerId, String site) {
        this.readerId = readerId;
        this.site = site;
    }

    void recordHeartbeat(int voterId, Heartbeat heartbeat, long nowNanos) {
        table = table.merge(heartbeat.table());
        if (heartbeat.leaderId() == 0) {
            forgetVoter(voterId);
            return;
        }
        heartbeatsByVoterId.put(voterId, new ReceivedHeartbeat(heartbeat, nowNanos));
        statesByReaderId = heartbeat.statesByReaderId();
        commitIndex = Math.max(commitIndex, heartbeat.commitIndex());
        leaderId = heartbeat.leaderId();
    }

    void forgetVoter(int voterId) {
        heartbeatsByVoterId.remove(voterId);
    }

    void expireHeartbeats(long nowNanos) {
        heartbeatsByVoterId.values().removeIf(received -> nowNanos - received.arrivalNanos() > SILENCE_NANOS);
    }

    ReaderTable getTable() {
        return table;
    }

    ReaderRoster createRoster() {
        return ReaderRoster.create(table.getList(), statesByReaderId);
    }

    /** Returns the highest commit index that any voter has reported. */
    long getCommitIndex() {
        return commitIndex;
    }

    /** Returns 0 unless a voter that follows a leader answers. */
    int getLeaderId() {
        return heartbeatsByVoterId.isEmpty() ? 0 : leaderId;
    }

    /** A voter's heartbeat has digests only if its state is independent. */
    DigestVotes collectDigestVotes(ReplicaSet voterIds) {
        Map<Integer, DigestReport> reportsByVoterId = new TreeMap<>();
        heartbeatsByVoterId.forEach((voterId, received) -> reportsByVoterId.put(
                voterId, new DigestReport(voterId, received.heartbeat().digests())));
        return new DigestVotes(voterIds, voterIds::hasMajority, reportsByVoterId);
    }

    /**
     * Returns the publishers, the best first. The readers of a site form a tree in the order of their ids, whose roots
     * subscribe to the followers of that site. Without one, a single root subscribes to another site.
     */
    List<Integer> listPublishers() {
        List<Candidate> followers =
                listVoters().stream().filter(voter -> !voter.isLeader()).toList();
        List<Candidate> readers = listReaders(ReaderState::isServing).stream()
                .filter(reader -> reader.id() < readerId)
                .toList();
        List<Candidate> localReaders =
                readers.stream().filter(Candidate::isLocal).toList();
        long localFollowerCount = followers.stream().filter(Candidate::isLocal).count();
        long childIndex = localReaders.size() - Math.max(1, localFollowerCount * LogPublisher.MAX_SUBSCRIBER_COUNT);

        List<Candidate> candidates = new ArrayList<>();
        if (childIndex >= 0) {
            candidates.add(localReaders.get((int) childIndex / LogPublisher.MAX_SUBSCRIBER_COUNT));
        }
        candidates.addAll(followers);
        candidates.addAll(readers.reversed());
        candidates.sort(Comparator.comparing(candidate -> !candidate.isLocal()));
        // A rejoining reader may have taken this one's subscription, and already publishes the log that it receives.
        listReaders(_ -> true).stream().filter(reader -> reader.id() < readerId).forEach(candidates::add);
        candidates.addAll(listVoters());
        return candidates.stream().map(Candidate::id).distinct().toList();
    }

    boolean isLocal(int memberId) {
        return Stream.concat(listVoters().stream(), listReaders(_ -> true).stream())
                .anyMatch(candidate -> candidate.id() == memberId && candidate.isLocal());
    }

    /** Returns the voters that answer: those of this site first and the leader last, in an order that spreads the readers. */
    List<Candidate> listVoters() {
        List<Candidate> voters = new ArrayList<>();
        heartbeatsByVoterId.forEach((voterId, received) -> voters.add(new Candidate(
                voterId,
                received.heartbeat().site().equals(site),
                received.heartbeat().leaderId() == voterId)));
        Collections.rotate(voters, readerId);
        voters.sort(Comparator.comparing(Candidate::isLeader).thenComparing(voter -> !voter.isLocal()));
        return voters;
    }

    /** Returns the other readers whose state meets {@code condition}, in the order of their ids. */
    List<Candidate> listReaders(Predicate<ReaderState> condition) {
        List<Candidate> readers = new ArrayList<>();
        for (ReaderList.Reader reader : table.getList().readers()) {
            ReaderState state = statesByReaderId.get(reader.id());
            if (reader.id() != readerId && state != null && condition.test(state)) {
                readers.add(new Candidate(reader.id(), reader.site().equals(site), false));
            }
        }
        return readers;
    }
}
