package io.cinnabar.client.admin;

import io.cinnabar.client.CinnabarClient;
import io.cinnabar.client.CinnabarException;
import io.cinnabar.protocol.VersionRange;
import io.cinnabar.protocol.admin.AdminRequest;
import io.cinnabar.protocol.admin.MembershipStatus;
import io.cinnabar.protocol.admin.MembershipStatus.Phase;
import io.cinnabar.protocol.admin.ReplicaStatus;
import io.cinnabar.protocol.admin.SalesState;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Starts administrative actions and polls the replicas until they have taken effect. Every method blocks. */
public final class ClusterAdministrator {
    private static final long POLL_INTERVAL_MILLIS = 20;
    /** A paused replica accepts a request and never answers, which must not hide the status of the others. */
    private static final long STATUS_TIMEOUT_MILLIS = 2000;

    private static final long MIN_RESEND_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final int MAX_CHECKPOINT_ATTEMPTS = 3;

    /** A replica verifies one file of details in far less time. */
    private static final long VERIFY_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

    /** A confirmation is sent in minutes, and allows a step to within 15 minutes of its time. */
    private static final Duration MAX_CONFIRMATION_ERROR = Duration.ofMinutes(16);

    private final CinnabarClient client;
    private final Duration timeout;

    /**
     * The replicas' digests after one log entry.
     *
     * @param digests by replica id, in hexadecimal
     * @param missingReplicaIds the replicas that did not report that digest within the timeout
     * @param repairedReplicaIds the replicas that began a repair meanwhile, which discards their digests
     */
    public record DigestComparison(
            long index,
            long position,
            Map<Integer, String> digests,
            List<Integer> missingReplicaIds,
            List<Integer> repairedReplicaIds) {
        public boolean hasMismatch() {
            return new HashSet<>(digests.values()).size() > 1;
        }

        public boolean isVerified() {
            return !hasMismatch() && missingReplicaIds.isEmpty() && repairedReplicaIds.isEmpty();
        }
    }

    /** The leader's status from before a request for a checkpoint, and later statuses. */
    public record CheckpointRound(ReplicaStatus leader, List<MemberStatus> members) {
        public Optional<ReplicaStatus> findStatus(int replicaId) {
            return streamAnswers(members)
                    .filter(status -> status.replicaId() == replicaId)
                    .findAny();
        }

        /** Such a checkpoint, if of at least the leader's term, has every command that was acknowledged before. */
        public boolean isStored(ReplicaStatus status) {
            return status.checkpointIndex() > leader.commitIndex();
        }
    }

    /** {@code timeout} limits the wait for each action's effect. */
    public ClusterAdministrator(CinnabarClient client, Duration timeout) {
        this.client = client;
        this.timeout = timeout;
    }

    public List<MemberStatus> getStatuses() {
        List<CompletableFuture<MemberStatus>> replies = new ArrayList<>();
        for (Map.Entry<Integer, String> member : client.getMembersById().join().entrySet()) {
            int replicaId = member.getKey();
            String address = member.getValue();
            replies.add(client.administer(replicaId, AdminRequest.GET_STATUS)
                    .handle((status, failure) ->
                            new MemberStatus(replicaId, address, status, failure == null ? null : failure.getMessage()))
                    .completeOnTimeout(
                            new MemberStatus(replicaId, address, null, "no answer"),
                            STATUS_TIMEOUT_MILLIS,
                            TimeUnit.MILLISECONDS));
        }
        return replies.stream().map(CompletableFuture::join).toList();
    }

    /**
     * Returns the first statuses for which {@link #isHealthy} holds, or the last ones at the timeout. Throws the client's
     * failure if no replica has answered by then.
     */
    public List<MemberStatus> waitUntilHealthy() throws InterruptedException {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        while (true) {
            try {
                return pollUntil(ClusterAdministrator::isHealthy, deadlineNanos);
            } catch (CompletionException e) {
                // While every replica is down, the request for the members ends at the client's request timeout.
                boolean isUnanswered = e.getCause() instanceof CinnabarException failure
                        && failure.getReason() == CinnabarException.Reason.TIMEOUT;
                if (!isUnanswered || System.nanoTime() - deadlineNanos >= 0) {
                    throw e;
                }
            }
        }
    }

    /** Returns whether there is a leader, no change of membership is in progress, and every replica is {@linkplain ReplicaStatus#isReady ready}. */
    public static boolean isHealthy(List<MemberStatus> members) {
        return findLeader(members)
                        .filter(leader -> getMembership(leader, members).phase() == Phase.STABLE)
                        .isPresent()
                && members.stream().map(MemberStatus::status).allMatch(status -> status != null && status.isReady());
    }

    /** Returns the leader of the highest term; a deposed one may not know yet that it is. */
    public static Optional<ReplicaStatus> findLeader(List<MemberStatus> members) {
        return streamAnswers(members)
                .filter(status -> status.role() == ReplicaStatus.Role.LEADER)
                .max(Comparator.comparingLong(ReplicaStatus::term));
    }

    /** Makes {@code targetId} the leader, or any other replica if it is 0, and returns the new leader's status. */
    public ReplicaStatus transferLeadership(int targetId) throws InterruptedException {
        Set<Integer> replicaIds = client.getMembersById().join().keySet();
        int replicaCount = replicaIds.size();
        if (targetId == 0 ? replicaCount == 1 : !replicaIds.contains(targetId)) {
            throw new IllegalArgumentException(
                    "replica=%d cannot take over in a cluster of %d".formatted(targetId, replicaCount));
        }
        ReplicaStatus former = waitForLeader(leader -> true, "no replica is the leader");
        if (former.replicaId() == targetId) {
            return former;
        }
        client.administer(former.replicaId(), new AdminRequest(AdminRequest.Action.TRANSFER_LEADERSHIP, targetId))
                .join();
        return waitForLeader(
                leader -> targetId == 0 ? leader.replicaId() != former.replicaId() : leader.replicaId() == targetId,
                "leadership did not move from replica=%d".formatted(former.replicaId()));
    }

    /**
     * Raises the cluster version to the last one of the installed release, and returns it once every replica has stored
     * it. The previous release cannot run afterwards. It is safe to repeat.
     *
     * @throws IllegalStateException if a replica does not answer, has an earlier release or has a full disk; nothing is
     *     changed then
     */
    public int finalizeUpgrade() throws InterruptedException {
        List<MemberStatus> members = getStatuses();
        int version = chooseFinalVersion(members);
        // A replica that this request misses adopts the version from its peers.
        AdminRequest request = new AdminRequest(AdminRequest.Action.FINALIZE_UPGRADE, version);
        members.forEach(member -> client.administer(member.replicaId(), request));
        Function<List<MemberStatus>, List<Integer>> pendingIdFinder =
                current -> listOtherIds(current, versions -> versions.min() >= version);
        List<Integer> pendingIds = pendingIdFinder.apply(
                pollUntil(current -> pendingIdFinder.apply(current).isEmpty()));
        if (!pendingIds.isEmpty()) {
            throw createTimeoutError("do not go back, and repeat the command: replicaIds=%s did not confirm version=%d"
                    .formatted(pendingIds, version));
        }
        return version;
    }

    /** Returns the last version of the installed release, and throws unless every replica can adopt it. */
    static int chooseFinalVersion(List<MemberStatus> members) {
        int version = streamAnswers(members)
                .mapToInt(status -> status.health().formatVersions().max())
                .max()
                .orElse(0);
        List<Integer> unreadyIds = listOtherIds(members, versions -> versions.max() == version);
        if (!unreadyIds.isEmpty()) {
            throw new IllegalStateException(
                    "replicaIds=%s do not answer, or run an earlier release than the others. Nothing was changed"
                            .formatted(unreadyIds));
        }
        // A replica that cannot store the version must refuse the peers that have, which can end the quorum.
        if (streamAnswers(members)
                .anyMatch(status -> status.health().sales() == SalesState.DISK_FULL
                        && status.health().formatVersions().min() < version)) {
            throw new IllegalStateException("a replica reports DISK_FULL; free space first. Nothing was changed");
        }
        return version;
    }

    /** Returns the replicas that did not answer, or whose versions do not meet {@code condition}. */
    private static List<Integer> listOtherIds(List<MemberStatus> members, Predicate<VersionRange> condition) {
        return members.stream()
                .map(MemberStatus::replicaId)
                .filter(id -> !hasStatus(
                        members, id, status -> condition.test(status.health().formatVersions())))
                .toList();
    }

    /** Returns the ids of the replicas that have not stored a new checkpoint within the timeout. */
    public List<Integer> storeCheckpoint() throws InterruptedException {
        CheckpointRound round = requestCheckpoint(
                current -> streamAnswers(current.members()).allMatch(current::isStored),
                current -> streamAnswers(current.members()).noneMatch(ReplicaStatus::isCheckpointing)
                        && streamAnswers(current.members())
                                .anyMatch(status -> status.isFullMember() && !current.isStored(status)));
        return round.members().stream()
                .filter(member -> member.status() == null || !round.isStored(member.status()))
                .map(MemberStatus::replicaId)
                .toList();
    }

    /** Requests a checkpoint, and returns the first result of {@code finder}, which is called at each poll. */
    public <T> T waitForAgreedCheckpoint(int replicaId, Function<CheckpointRound, Optional<T>> finder)
            throws InterruptedException {
        CheckpointRound round = requestCheckpoint(
                current -> finder.apply(current).isPresent(),
                current -> current.findStatus(replicaId)
                                .filter(status -> !status.isCheckpointing())
                                .isPresent()
                        && isMajority(current.members(), status -> !status.isCheckpointing() && status.isVoting()));
        return finder.apply(round)
                .orElseThrow(() -> createTimeoutError(
                        "replicaId=%d and a majority did not store a new checkpoint".formatted(replicaId)));
    }

    /** Makes a replica verify one file of details. Returns whether it is a complete copy again within the timeout. */
    public boolean repairDetails(int replicaId, int fileId) throws InterruptedException {
        int earlierRepairCount = client.administer(
                        replicaId, new AdminRequest(AdminRequest.Action.VERIFY_DETAILS, fileId))
                .join()
                .repairCount();
        pollUntil(
                members -> hasStatus(members, replicaId, status -> status.repairCount() > earlierRepairCount),
                System.nanoTime() + VERIFY_TIMEOUT_NANOS);
        Predicate<List<MemberStatus>> isComplete = members ->
                hasStatus(members, replicaId, status -> status.health().isComplete());
        return isComplete.test(pollUntil(isComplete));
    }

    /** A replica skips the marker while its previous checkpoint runs, so it is sent again once {@code needsResend}. */
    private CheckpointRound requestCheckpoint(Predicate<CheckpointRound> isDone, Predicate<CheckpointRound> needsResend)
            throws InterruptedException {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        for (int attempt = 1; ; attempt++) {
            ReplicaStatus leader = sendToLeader(AdminRequest.CHECKPOINT);
            long resendNanos = System.nanoTime() + MIN_RESEND_NANOS;
            boolean mayResend = attempt < MAX_CHECKPOINT_ATTEMPTS;
            List<MemberStatus> members = pollUntil(
                    polled -> isDone.test(new CheckpointRound(leader, polled))
                            || (mayResend
                                    && System.nanoTime() - resendNanos >= 0
                                    && needsResend.test(new CheckpointRound(leader, polled))),
                    deadlineNanos);
            CheckpointRound round = new CheckpointRound(leader, members);
            if (isDone.test(round) || System.nanoTime() - deadlineNanos >= 0) {
                return round;
            }
        }
    }

    /** Makes every replica compute its digest at one new position. */
    public DigestComparison compareDigests() throws InterruptedException {
        List<MemberStatus> earlierMembers = getStatuses();
        DigestRound round =
                new DigestRound(sendToLeader(AdminRequest.COMPUTE_DIGEST).commitIndex(), earlierMembers);
        pollUntil(members -> round.addStatuses(members).isFinished());
        return round.findComparison().orElseThrow(() -> createTimeoutError("no replica computed a digest"));
    }

    /**
     * Allows log time the large step to the wall clocks that it has withheld, provided that they show about {@code time}.
     * Returns the log time once a replica serves at about that time.
     */
    public Instant confirmTime(Instant time) throws InterruptedException {
        AdminRequest request = AdminRequest.createTimeConfirmation(time);
        Function<List<MemberStatus>, Optional<Instant>> finder = members -> streamAnswers(members)
                .filter(ReplicaStatus::isServing)
                .map(status -> Instant.ofEpochMilli(status.logTime()))
                .filter(logTime -> Duration.between(time, logTime).abs().compareTo(MAX_CONFIRMATION_ERROR) <= 0)
                .findAny();
        // A confirmation holds in one process, and the leader may change.
        List<MemberStatus> last = pollUntil(members -> {
            streamAnswers(members)
                    .filter(status -> status.role() == ReplicaStatus.Role.LEADER)
                    .forEach(status ->
                            client.administer(status.replicaId(), request).join());
            return finder.apply(members).isPresent();
        });
        return finder.apply(last)
                .orElseThrow(() -> createTimeoutError(
                        "a majority of the wall clocks must show time=%s, but log time did not reach it"
                                .formatted(time)));
    }

    /** Returns the leader's status from before the request. */
    private ReplicaStatus sendToLeader(AdminRequest request) throws InterruptedException {
        ReplicaStatus leader = findConfirmedLeader(
                        pollUntil(members -> findConfirmedLeader(members).isPresent()))
                .orElseThrow(() -> createTimeoutError("no replica is the leader of a majority"));
        client.administer(leader.replicaId(), request).join();
        return leader;
    }

    /** While a majority is in the leader's term, no successor has acknowledged anything. */
    static Optional<ReplicaStatus> findConfirmedLeader(List<MemberStatus> members) {
        return findLeader(members).filter(leader -> isMajority(members, status -> status.term() == leader.term()));
    }

    /** Returns whether the {@code members} that meet {@code condition} are a quorum. Learners do not count. */
    public static boolean isMajority(List<MemberStatus> members, Predicate<ReplicaStatus> condition) {
        return findNewestMembership(members).isQuorum(replicaId -> hasStatus(members, replicaId, condition));
    }

    public static MembershipStatus findNewestMembership(List<MemberStatus> members) {
        return MembershipStatus.findNewest(streamAnswers(members).toList(), members.size());
    }

    private static MembershipStatus getMembership(ReplicaStatus status, List<MemberStatus> members) {
        return MembershipStatus.findNewest(List.of(status), members.size());
    }

    /** Returns the leader's membership, once a quorum has stored it. */
    public MembershipStatus readMembership() throws InterruptedException {
        return waitForMembership(membership -> true, "no replica is the leader of a majority");
    }

    /** Returns the membership once no change is in progress. */
    public MembershipStatus waitForStableMembership() throws InterruptedException {
        return waitForMembership(
                membership -> membership.phase() == Phase.STABLE,
                "the change of membership, which continues, did not end");
    }

    /**
     * Begins a change to {@code voterIds}, or cancels the one in progress if those are the current voters. Returns the
     * membership once a quorum has stored the request.
     *
     * @param changeCount that of the membership to which the request applies
     */
    public MembershipStatus requestVoters(int changeCount, List<Integer> voterIds) throws InterruptedException {
        AdminRequest request = AdminRequest.createVoterChange(changeCount, voterIds);
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        Predicate<MembershipStatus> isAnswered = membership -> membership.changeCount() > changeCount
                || membership.listTargetIds().equals(voterIds);
        Optional<MembershipStatus> answer = Optional.empty();
        while (answer.isEmpty() && System.nanoTime() - deadlineNanos < 0) {
            // A leader that fails can lose the request.
            findConfirmedLeader(getStatuses()).ifPresent(leader -> client.administer(leader.replicaId(), request));
            answer = findAgreedMembership(pollUntil(
                            members -> findAgreedMembership(members)
                                    .filter(isAnswered)
                                    .isPresent(),
                            System.nanoTime() + MIN_RESEND_NANOS))
                    .filter(isAnswered);
        }
        MembershipStatus membership = answer.orElseThrow(
                () -> createTimeoutError("repeat the command: no quorum stored the change to voters=" + voterIds));
        if (!membership.listTargetIds().equals(voterIds)) {
            throw new IllegalStateException(
                    "another change came first, and the voters are " + membership.listTargetIds());
        }
        return membership;
    }

    private MembershipStatus waitForMembership(Predicate<MembershipStatus> condition, String problem)
            throws InterruptedException {
        List<MemberStatus> members = pollUntil(
                polled -> findAgreedMembership(polled).filter(condition).isPresent());
        String warnings = findLeader(members)
                .map(leader -> String.join(" ", leader.health().warnings()))
                .orElse("");
        return findAgreedMembership(members)
                .filter(condition)
                .orElseThrow(() -> new IllegalStateException(
                        (createTimeoutError(problem).getMessage() + ". " + warnings).strip()));
    }

    private static Optional<MembershipStatus> findAgreedMembership(List<MemberStatus> members) {
        return findConfirmedLeader(members)
                .map(leader -> getMembership(leader, members))
                .filter(membership -> isMajority(
                        members, status -> getMembership(status, members).equals(membership)));
    }

    private static boolean hasStatus(List<MemberStatus> members, int replicaId, Predicate<ReplicaStatus> condition) {
        return streamAnswers(members).anyMatch(status -> status.replicaId() == replicaId && condition.test(status));
    }

    private ReplicaStatus waitForLeader(Predicate<ReplicaStatus> condition, String problem)
            throws InterruptedException {
        Function<List<MemberStatus>, Optional<ReplicaStatus>> finder =
                members -> findLeader(members).filter(condition);
        return finder.apply(pollUntil(members -> finder.apply(members).isPresent()))
                .orElseThrow(() -> createTimeoutError(problem));
    }

    /** Returns the first statuses that meet {@code condition}, or the last ones at the timeout. */
    private List<MemberStatus> pollUntil(Predicate<List<MemberStatus>> condition) throws InterruptedException {
        return pollUntil(condition, System.nanoTime() + timeout.toNanos());
    }

    private List<MemberStatus> pollUntil(Predicate<List<MemberStatus>> condition, long deadlineNanos)
            throws InterruptedException {
        List<MemberStatus> members = getStatuses();
        while (!condition.test(members) && System.nanoTime() - deadlineNanos < 0) {
            Thread.sleep(POLL_INTERVAL_MILLIS);
            members = getStatuses();
        }
        return members;
    }

    private IllegalStateException createTimeoutError(String problem) {
        return new IllegalStateException("%s within timeout=%d ms".formatted(problem, timeout.toMillis()));
    }

    private static Stream<ReplicaStatus> streamAnswers(List<MemberStatus> members) {
        return members.stream().map(MemberStatus::status).filter(Objects::nonNull);
    }
}
