package io.cinnabar.transport;

import io.cinnabar.cluster.ClaimKind;
import io.cinnabar.cluster.ClusterConfiguration;
import io.cinnabar.cluster.ClusterVersion;
import io.cinnabar.cluster.CurrentLineage;
import io.cinnabar.cluster.Membership;
import io.cinnabar.cluster.ReplicaAddress;
import io.cinnabar.cluster.ReplicaSet;
import io.cinnabar.protocol.MalformedMessageException;
import io.cinnabar.protocol.wire.ConnectionError.Code;
import io.cinnabar.protocol.wire.ConnectionException;
import io.cinnabar.protocol.wire.Lineage;
import io.cinnabar.protocol.wire.Member;
import io.cinnabar.protocol.wire.MemberList;
import io.cinnabar.protocol.wire.PeerHello;
import io.cinnabar.protocol.wire.ProcessClaim;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The latest machine of each replica id, which fences replaced machines. Replicas exchange their tables ahead of any
 * message and keep the highest generation, and send no message until that is durable. A successor votes only after a
 * majority of the others has acknowledged an entry from a leader that knows it, so by then every quorum has a replica
 * that refuses the predecessor; see journal/fencing.md. A {@link ProcessClaim} fences the earlier processes of one
 * generation in the same way, such as the original of a copied directory, and {@link Member#REMOVED} all machines of a
 * removed id. The table grows by every id that a peer announces, whatever the membership. Thread-safe.
 */
public final class MemberTable {
    private static final Logger LOGGER = LoggerFactory.getLogger(MemberTable.class);

    private final ClusterConfiguration configuration;
    private final int replicaId;
    private final long generation;
    private final Consumer<byte[]> store;
    private final Executor background;
    private final long processId;
    private final LongSupplier wallClock;
    private final ClusterVersion version;
    private final Object storeLock = new Object();
    private volatile List<Member> members;
    private volatile CurrentLineage lineage = new CurrentLineage(Lineage.EMPTY, /* isPinned= */ false);
    private volatile boolean isDurable = true;
    private volatile Runnable changeListener = () -> {};
    private volatile Runnable supersessionListener = () -> {};

    // Guarded by this.
    /** The last claim that was made with this directory. It enters {@link #members} only once it is durable. */
    private ProcessClaim ownClaim;

    private boolean isClaimHeld;
    private boolean isStoreQueued;
    private long changeCount;
    private long refusedProcessId;
    private String conflictingAddress = "unknown";

    public MemberTable(
            ClusterConfiguration configuration,
            int replicaId,
            long generation,
            byte[] stored,
            Consumer<byte[]> store,
            Executor background) {
        this(
                configuration,
                replicaId,
                generation,
                stored,
                store,
                background,
                ThreadLocalRandom.current().nextLong(),
                System::currentTimeMillis,
                ClusterVersion.createUnstored());
    }

    /**
     * @param generation that of this machine
     * @param stored the last content that {@code store} received, or empty
     * @param store writes durably, with blocking I/O
     * @param background runs {@code store}, and stops the replica if a task throws, as it does for a replaced machine
     * @param processId random for each start
     * @throws IllegalStateException if {@code stored} records that this machine was replaced
     */
    public MemberTable(
            ClusterConfiguration configuration,
            int replicaId,
            long generation,
            byte[] stored,
            Consumer<byte[]> store,
            Executor background,
            long processId,
            LongSupplier wallClock,
            ClusterVersion version) {
        this.version = version;
        this.processId = processId;
        this.wallClock = wallClock;
        this.configuration = configuration;
        this.replicaId = replicaId;
        this.generation = generation;
        this.store = store;
        this.background = background;
        StoredMembers decoded = StoredMembers.decode(stored, configuration);
        ownClaim = decoded.ownClaim();
        List<Member> initial = new ArrayList<>(decoded.members());
        Member own = initial.get(replicaId - 1);
        if (own.generation() <= generation) {
            boolean isSuperseded = own.generation() == generation && own.claim().isAbove(ownClaim);
            initial.set(
                    replicaId - 1,
                    new Member(
                            generation,
                            configuration.getAddress(replicaId).toString(),
                            isSuperseded ? own.claim() : ownClaim));
        }
        members = List.copyOf(initial);
        requireNotReplaced();
    }

    /** Returns the address of the replica's latest machine, or null if it is unknown or removed. */
    public @Nullable ReplicaAddress findAddress(int memberId) {
        Member member = getMember(members, memberId);
        return member.hasAddress() ? ReplicaAddress.parse(member.address()) : null;
    }

    /** Returns the members for clients. A new replica is missing until it has connected to a peer. */
    public MemberList listMembers(Membership membership) {
        List<Member> known = members;
        SortedMap<Integer, String> addressesById = new TreeMap<>();
        for (int memberId : membership.getMembers().toArray()) {
            if (getMember(known, memberId).hasAddress()) {
                addressesById.put(memberId, getMember(known, memberId).address());
            }
        }
        return new MemberList(membership.getChangeCount(), addressesById);
    }

    private static Member getMember(List<Member> table, int memberId) {
        return memberId <= table.size() ? table.get(memberId - 1) : Member.UNKNOWN;
    }

    /** Stores the tombstones that are missing, and announces them. */
    public synchronized void removeReplicas(ReplicaSet replicaIds) {
        if (replicaIds.stream()
                .allMatch(memberId -> getMember(members, memberId).isRemoved())) {
            return;
        }
        List<Member> updated = copyMembers(replicaIds.getHighestId());
        replicaIds.stream().forEach(memberId -> updated.set(memberId - 1, Member.REMOVED));
        markNotDurable();
        members = List.copyOf(updated);
        changeListener.run();
        queueStore();
    }

    private List<Member> copyMembers(int minSize) {
        List<Member> copy = new ArrayList<>(members);
        while (copy.size() < minSize) {
            copy.add(Member.UNKNOWN);
        }
        return copy;
    }

    /** Blocks until the table that this call finds is durable. */
    public void storeIfNotDurable() {
        if (!isDurable) {
            storeMembers();
        }
    }

    public boolean isRemoved() {
        return isRemoved(replicaId);
    }

    public boolean isRemoved(int memberId) {
        return getMember(members, memberId).isRemoved();
    }

    List<Member> getMembers() {
        return members;
    }

    /** Returns whether {@code hello}, which this table created, still has its members, versions and terms. */
    @SuppressWarnings("ReferenceEquality") // Precedes every message, and each change replaces the object.
    public boolean isCurrent(PeerHello hello) {
        return hello.members() == members
                && hello.versions() == version.getRange()
                && lineage.isCurrent(hello.history());
    }

    public PeerHello createHello(int peerId, int laneIndex) {
        return new PeerHello(
                configuration.clusterId(),
                replicaId,
                peerId,
                laneIndex,
                processId,
                members,
                version.getRange(),
                lineage.createReport());
    }

    /** Returns whether the table's generations and epochs, and the own claim, would survive a restart. */
    public boolean isDurable() {
        return isDurable;
    }

    /** Returns whether this machine has a successor, or another process runs in the place of this one. */
    public boolean isReplaced() {
        ProcessClaim highest = getClaim(replicaId);
        return isReplaced(replicaId, generation)
                || (highest.predecessorId() == processId && highest.processId() != processId);
    }

    /** Returns whether no message may pass between this process and the one whose last hello this is. */
    public boolean isFenced(PeerHello hello) {
        return isReplaced() || isReplaced(hello.senderId(), hello.getSenderGeneration()) || isSuperseded(hello);
    }

    private boolean isSuperseded(PeerHello hello) {
        Member known = getMember(members, hello.senderId());
        return hello.hasClaim()
                && known.generation() == hello.getSenderGeneration()
                && known.claim().processId() != hello.processId()
                && known.claim().isAbove(hello.getSender().claim());
    }

    /**
     * Keeps a duplicate, which counts in no quorum, from displacing the connections of the process that does.
     *
     * @throws ConnectionException if the hello has no claim, and {@code connectedProcessId} holds the highest
     */
    void refuseIfDuplicate(PeerHello hello, long connectedProcessId) {
        Member known = getMember(members, hello.senderId());
        if (!hello.hasClaim()
                && hello.processId() != connectedProcessId
                && known.claim().processId() == connectedProcessId
                && known.generation() == hello.getSenderGeneration()) {
            throw new ConnectionException(
                    Code.REPLACED,
                    "another process, at address=%s, runs as replicaId=%d; run only one of the two"
                            .formatted(known.address(), hello.senderId()));
        }
    }

    private ProcessClaim getClaim(int memberId) {
        return members.get(memberId - 1).claim();
    }

    private boolean isReplaced(int memberId, long memberGeneration) {
        return getMember(members, memberId).generation() > memberGeneration;
    }

    /**
     * The listeners run on any thread, and must not block.
     *
     * @param onChange runs when a member changes, and again when that is durable
     * @param onSuperseded runs when this process has lost its claim, or cannot resume the stored one
     */
    public void setListeners(Runnable onChange, Runnable onSuperseded) {
        changeListener = onChange;
        supersessionListener = onSuperseded;
    }

    /** Sets the history that hellos announce and must match. It precedes the first connection. */
    public void setLineage(CurrentLineage newLineage) {
        lineage = newLineage;
    }

    /** Holds back messages until the claim is durable. Announced earlier, it could supersede the next start. */
    public synchronized void claimReplicaId(ClaimKind kind) {
        if (isReplaced()) {
            return;
        }
        ProcessClaim known = getClaim(replicaId);
        boolean isSuperseded = known.isAbove(ownClaim);
        if (kind == ClaimKind.RESUME && isSuperseded) {
            supersessionListener.run();
            return;
        }
        ownClaim = kind == ClaimKind.RESUME
                ? ownClaim.resume(processId)
                : (isSuperseded ? known : ownClaim).takeOver(processId, wallClock.getAsLong());
        isClaimHeld = true;
        markNotDurable();
        queueStore();
    }

    /**
     * Adopts the members and the version of an authenticated peer. A higher version blocks for one synced write. If
     * that fails, it is repeated in the background, so that a later connection succeeds.
     *
     * @throws ConnectionException if the process or machine at either end has a successor or a release that is too old, or
     *     if their histories have forked
     */
    public void acceptHello(PeerHello hello) {
        if (!hello.versions().overlaps(version.getRange())) {
            throw new ConnectionException(
                    Code.UNSUPPORTED_VERSION,
                    "replicaId=%d runs at format versions=%s, but replicaId=%d at versions=%s; install the later release on both"
                            .formatted(hello.senderId(), hello.versions(), replicaId, version.getRange()));
        }
        acceptHistory(hello);
        acceptMembers(hello);
        int peerVersion = hello.versions().min();
        try {
            version.raiseTo(peerVersion);
        } catch (RuntimeException e) {
            // That executor frees space and retries on a full disk, and stops the process after any other failure.
            background.execute(() -> version.raiseTo(peerVersion));
            throw e;
        }
    }

    /** A replacement or a removal in another history must not reach this table, nor pass through it. */
    private void acceptHistory(PeerHello hello) {
        if (!lineage.tryAcceptReport(hello.senderId(), hello.history())
                || (hasLaterGeneration(hello.members()) && !lineage.tryPinToPeer(hello.senderId()))) {
            throw new ConnectionException(
                    Code.WRONG_CLUSTER,
                    "the histories of replicaId=%d and replicaId=%d have forked"
                            .formatted(hello.senderId(), replicaId));
        }
    }

    private boolean hasLaterGeneration(List<Member> announced) {
        List<Member> known = members;
        return IntStream.range(0, announced.size())
                .anyMatch(index -> announced.get(index).generation()
                        > getMember(known, index + 1).generation());
    }

    /** Is {@link #mergeMembers} for a peer whose claim, if it has one, is the highest. */
    private synchronized void acceptMembers(PeerHello hello) {
        validateMembers(hello.members());
        if (isSuperseded(hello)) {
            String message = "replicaId=%d at address=%s was superseded by a later process, at address=%s"
                    .formatted(
                            hello.senderId(),
                            hello.getSender().address(),
                            getMember(members, hello.senderId()).address());
            if (refusedProcessId != hello.processId()) {
                refusedProcessId = hello.processId();
                LOGGER.warn("refused a connection: {}", message);
            }
            throw new ConnectionException(Code.REPLACED, message);
        }
        mergeMembers(hello.senderId(), hello.members());
    }

    /**
     * Adopts the later generations and claims in the table of an authenticated peer, and the peer's own address.
     *
     * @throws ConnectionException if the peer or this machine has a successor
     */
    synchronized void mergeMembers(int senderId, List<Member> announced) {
        validateMembers(announced);
        Member sender = announced.get(senderId - 1);
        if (!sender.hasAddress()) {
            throw new ConnectionException(Code.REPLACED, describeRemoval(senderId));
        }
        refuseIfReplaced(senderId, sender.generation());
        List<Member> merged = copyMembers(announced.size());
        boolean hasChanged = false;
        boolean needsStore = false;
        boolean hasNewAddress = false;
        for (int index = 0; index < announced.size(); index++) {
            Member known = merged.get(index);
            Member member = announced.get(index);
            if (member.generation() > known.generation()
                    || (member.generation() == known.generation() && member.hasAddress() && !known.hasAddress())
                    || (index == senderId - 1 && !member.address().equals(known.address()))) {
                merged.set(index, member.generation() > known.generation() ? member : member.withClaim(known.claim()));
                // Two processes without a claim alternate their addresses, which must not hold messages for ever.
                needsStore |= member.generation() > known.generation();
                hasNewAddress = true;
                logMember(index + 1, member);
            }
            if (member.generation() == known.generation() && member.claim().isAbove(known.claim())) {
                merged.set(index, merged.get(index).withClaim(member.claim()));
                hasChanged = true;
                // An ordinary restart of a peer costs no write: its counter reveals an older disk of the same epoch.
                needsStore |= index == replicaId - 1 || !member.claim().hasSameEpoch(known.claim());
                conflictingAddress = index == replicaId - 1 ? member.address() : conflictingAddress;
            }
        }
        if (isClaimHeld && merged.get(replicaId - 1).claim().isAbove(ownClaim)) {
            isClaimHeld = false;
            supersessionListener.run();
        }
        if (needsStore) {
            markNotDurable();
        }
        if (hasChanged || hasNewAddress) {
            members = List.copyOf(merged);
            changeListener.run();
        }
        if (needsStore || hasNewAddress) {
            queueStore();
        }
        refuseIfReplaced(replicaId, generation);
    }

    private static void logMember(int memberId, Member member) {
        if (member.isRemoved()) {
            LOGGER.info("replicaId={} is removed", memberId);
        } else {
            LOGGER.info(
                    "replicaId={} now has address={} generation={}", memberId, member.address(), member.generation());
        }
    }

    private void validateMembers(List<Member> announced) {
        if (announced.size() < configuration.formattedCount() || announced.size() > ReplicaSet.MAX_ID) {
            throw new MalformedMessageException("expected replicaCount=%d, but replicaCount=%d"
                    .formatted(configuration.formattedCount(), announced.size()));
        }
        try {
            announced.stream().filter(Member::hasAddress).forEach(member -> ReplicaAddress.parse(member.address()));
        } catch (IllegalArgumentException invalid) {
            throw new MalformedMessageException(String.valueOf(invalid.getMessage()));
        }
    }

    private synchronized void markNotDurable() {
        changeCount++;
        isDurable = false;
    }

    private synchronized void queueStore() {
        if (!isStoreQueued) {
            isStoreQueued = true;
            background.execute(this::storeMembers);
        }
    }

    private void storeMembers() {
        synchronized (storeLock) {
            StoredMembers snapshot;
            long storedChangeCount;
            synchronized (this) {
                isStoreQueued = false;
                snapshot = new StoredMembers(members, ownClaim);
                storedChangeCount = changeCount;
            }
            store.accept(snapshot.encode(configuration));
            synchronized (this) {
                Member own = members.get(replicaId - 1);
                if (own.generation() == generation && snapshot.ownClaim().isAbove(own.claim())) {
                    List<Member> updated = new ArrayList<>(members);
                    updated.set(replicaId - 1, own.withClaim(snapshot.ownClaim()));
                    members = List.copyOf(updated);
                }
                isDurable = storedChangeCount == changeCount;
            }
        }
        changeListener.run();
        requireNotReplaced();
    }

    private void refuseIfReplaced(int memberId, long memberGeneration) {
        if (isReplaced(memberId, memberGeneration)) {
            throw new ConnectionException(Code.REPLACED, describeReplacement(memberId, memberGeneration));
        }
    }

    private static String describeRemoval(int memberId) {
        return "replicaId=%d was removed from the cluster".formatted(memberId);
    }

    private synchronized void requireNotReplaced() {
        if (isRemoved()) {
            throw new RemovedReplicaException(
                    describeRemoval(replicaId) + "; erase its directory and every copy of it");
        }
        if (isReplaced(replicaId, generation)) {
            throw new IllegalStateException(describeReplacement(replicaId, generation)
                    + "; this directory cannot run again, so delete it, or run `cinnabar replace` for a new one");
        }
        if (isReplaced()) {
            throw new IllegalStateException(
                    ("another process, at address=%s, has started as replicaId=%d, perhaps from a"
                                    + " copy of this directory; run only one of the two")
                            .formatted(conflictingAddress, replicaId));
        }
    }

    private String describeReplacement(int memberId, long memberGeneration) {
        Member successor = members.get(memberId - 1);
        if (successor.isRemoved()) {
            return describeRemoval(memberId);
        }
        return "replicaId=%d with generation=%d was replaced by the machine at address=%s with generation=%d"
                .formatted(memberId, memberGeneration, successor.address(), successor.generation());
    }
}
