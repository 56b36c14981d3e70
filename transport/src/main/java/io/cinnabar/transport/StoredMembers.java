package io.cinnabar.transport;

import io.cinnabar.cluster.ClusterConfiguration;
import io.cinnabar.cluster.ReplicaAddress;
import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.wire.Member;
import io.cinnabar.protocol.wire.ProcessClaim;
import java.util.ArrayList;
import java.util.List;

/**
 * The content of the file {@code members}: the machines of the formatted cluster's ids, their claims, the own claim, and
 * then the machine and the claim of each later id. Its first version ends before the claims.
 */
record StoredMembers(List<Member> members, ProcessClaim ownClaim) {
    static StoredMembers decode(byte[] stored, ClusterConfiguration configuration) {
        ByteReader reader = new ByteReader(stored);
        List<Member> members = new ArrayList<>();
        while (stored.length > 0 && members.size() < configuration.formattedCount()) {
            members.add(readMachine(reader, formatAddress(configuration, members.size() + 1)));
        }
        ProcessClaim ownClaim = ProcessClaim.NONE;
        if (reader.getRemaining() > 0) {
            members.replaceAll(member -> member.withClaim(ProcessClaim.decode(reader)));
            ownClaim = ProcessClaim.decode(reader);
        }
        while (reader.getRemaining() > 0) {
            Member machine = readMachine(reader, formatAddress(configuration, members.size() + 1));
            members.add(machine.withClaim(ProcessClaim.decode(reader)));
        }
        while (members.size()
                < Math.max(
                        configuration.formattedCount(),
                        configuration.getReplicaIds().getHighestId())) {
            members.add(new Member(0, formatAddress(configuration, members.size() + 1)));
        }
        return new StoredMembers(members, ownClaim);
    }

    /** A configured address that the operator has changed since the table was stored overrides the stored one. */
    private static Member readMachine(ByteReader reader, String configuredAddress) {
        Member learned = new Member(reader.readLong(), reader.readString());
        boolean isUnchanged = reader.readString().equals(configuredAddress);
        return isUnchanged || configuredAddress.isEmpty() || learned.isRemoved()
                ? learned
                : new Member(learned.generation(), configuredAddress);
    }

    byte[] encode(ClusterConfiguration configuration) {
        ByteWriter writer = new ByteWriter();
        int formattedCount = configuration.formattedCount();
        for (int replicaId = 1; replicaId <= formattedCount; replicaId++) {
            writeMachine(writer, configuration, replicaId);
        }
        members.subList(0, formattedCount).forEach(member -> member.claim().encode(writer));
        ownClaim.encode(writer);
        for (int replicaId = formattedCount + 1; replicaId <= members.size(); replicaId++) {
            writeMachine(writer, configuration, replicaId);
            members.get(replicaId - 1).claim().encode(writer);
        }
        return writer.finish();
    }

    private void writeMachine(ByteWriter writer, ClusterConfiguration configuration, int replicaId) {
        Member member = members.get(replicaId - 1);
        writer.writeLong(member.generation())
                .writeString(member.address())
                .writeString(formatAddress(configuration, replicaId));
    }

    private static String formatAddress(ClusterConfiguration configuration, int replicaId) {
        ReplicaAddress address = configuration.addressesById().get(replicaId);
        return address == null ? "" : address.toString();
    }
}
