package io.cinnabar.server.network;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.MalformedMessageException;
import io.cinnabar.protocol.wire.ConnectionError.Code;
import io.cinnabar.protocol.wire.ConnectionException;
import io.cinnabar.protocol.wire.Member;
import io.cinnabar.server.config.ClusterConfiguration;
import io.cinnabar.server.config.ReplicaAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.slf4j.LoggerFactory;

/**
 * The latest machine of each replica id, which fences replaced machines. Replicas exchange their tables ahead of any
 * message and keep the highest generation, and send no message until that is durable. A successor votes only after a
 * majority of the others has acknowledged an entry from a leader that knows it, so by then every quorum has a replica
 * that refuses the predecessor; see journal/fencing.md. Thread-safe.
 */
public final class MemberTable {
    private final ClusterConfiguration configuration;
    private final int replicaId;
    private final long generation;
    private final Consumer<byte[]> store;
    private final Executor background;
    private final Object storeLock = new Object();
    private volatile List<Member> members;
    private volatile boolean isDurable = true;
    private volatile Runnable changeListener = () -> {};

    /**
     * @param generation that of this machine
     * @param stored the last content that {@code store} received, or empty
     * @param store writes durably, with blocking I/O
     * @param background runs {@code store}, and stops the replica if a task throws, as it does for a replaced machine
     * @throws IllegalStateException if {@code stored} records that this machine was replaced
     */
    public MemberTable(
            ClusterConfiguration configuration,
            int replicaId,
            long generation,
            byte[] stored,
            Consumer<byte[]> store,
            Executor background) {
        this.configuration = configuration;
        this.replicaId = replicaId;
        this.generation = generation;
        this.store = store;
        this.background = background;
        List<Member> initial = decodeMembers(stored);
        if (initial.get(replicaId - 1).generation() <= generation) {
            initial.set(
                    replicaId - 1,
                    new Member(generation, configuration.getAddress(replicaId).toString()));
        }
        members = List.copyOf(initial);
        requireNotReplaced();
    }

    /** Returns the address of each replica's latest machine. Element 0 is replica 1. */
    public List<ReplicaAddress> getAddresses() {
        return members.stream()
                .map(member -> ReplicaAddress.parse(member.address()))
                .toList();
    }

    /** Returns the same list until a member changes. */
    List<Member> getMembers() {
        return members;
    }

    /** Returns whether the table would survive a restart. */
    boolean isDurable() {
        return isDurable;
    }

    /** Returns whether this machine has a successor. */
    boolean isReplaced() {
        return isReplaced(replicaId, generation);
    }

    boolean isReplaced(int memberId, long memberGeneration) {
        return members.get(memberId - 1).generation() > memberGeneration;
    }

    /** {@code listener} runs on any thread, when a member changes and again when that is durable. */
    void setChangeListener(Runnable listener) {
        changeListener = listener;
    }

    /**
     * Adopts the later generations in the table of an authenticated peer, and the peer's own address.
     *
     * @throws ConnectionException if the peer or this machine has a successor
     */
    synchronized void mergeMembers(int senderId, List<Member> announced) {
        validateMembers(announced);
        refuseIfReplaced(senderId, announced.get(senderId - 1).generation());
        List<Member> merged = new ArrayList<>(members);
        boolean hasChanged = false;
        for (int index = 0; index < merged.size(); index++) {
            Member known = merged.get(index);
            Member member = announced.get(index);
            if (member.generation() > known.generation()
                    || (index == senderId - 1 && !member.address().equals(known.address()))) {
                merged.set(index, member);
                hasChanged = true;
                LoggerFactory.getLogger(MemberTable.class)
                        .info(
                                "replicaId={} now has address={} generation={}",
                                index + 1,
                                member.address(),
                                member.generation());
            }
        }
        if (hasChanged) {
            isDurable = false;
            members = List.copyOf(merged);
            changeListener.run();
            background.execute(this::storeMembers);
        }
        refuseIfReplaced(replicaId, generation);
    }

    private void validateMembers(List<Member> announced) {
        if (announced.size() != configuration.getReplicaCount()) {
            throw new MalformedMessageException("expected replicaCount=%d, but replicaCount=%d"
                    .formatted(configuration.getReplicaCount(), announced.size()));
        }
        try {
            announced.forEach(member -> ReplicaAddress.parse(member.address()));
        } catch (IllegalArgumentException invalid) {
            throw new MalformedMessageException(String.valueOf(invalid.getMessage()));
        }
    }

    private void storeMembers() {
        synchronized (storeLock) {
            List<Member> snapshot = members;
            store.accept(encodeMembers(snapshot));
            synchronized (this) {
                isDurable = snapshot.equals(members);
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

    private void requireNotReplaced() {
        if (isReplaced()) {
            throw new IllegalStateException(describeReplacement(replicaId, generation)
                    + "; this directory cannot run again, so delete it, or run `cinnabar replace` for a new one");
        }
    }

    private String describeReplacement(int memberId, long memberGeneration) {
        Member successor = members.get(memberId - 1);
        return "replicaId=%d with generation=%d was replaced by the machine at address=%s with generation=%d"
                .formatted(memberId, memberGeneration, successor.address(), successor.generation());
    }

    private byte[] encodeMembers(List<Member> snapshot) {
        ByteWriter writer = new ByteWriter();
        for (int index = 0; index < snapshot.size(); index++) {
            snapshot.get(index).encode(writer);
            writer.writeString(configuration.getAddress(index + 1).toString());
        }
        return writer.finish();
    }

    /** A configured address that the operator has changed since the table was stored overrides the stored one. */
    private List<Member> decodeMembers(byte[] stored) {
        ByteReader reader = new ByteReader(stored);
        List<Member> decoded = new ArrayList<>();
        for (ReplicaAddress address : configuration.addresses()) {
            String configured = address.toString();
            if (stored.length == 0) {
                decoded.add(new Member(0, configured));
            } else {
                Member member = Member.decode(reader);
                decoded.add(
                        reader.readString().equals(configured) ? member : new Member(member.generation(), configured));
            }
        }
        return decoded;
    }
}
