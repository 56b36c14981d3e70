package io.cinnabar.transport;

import io.cinnabar.cluster.ClusterConfiguration;
import io.cinnabar.cluster.ReplicaAddress;
import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.wire.Member;
import io.cinnabar.protocol.wire.ProcessClaim;
import java.util.ArrayList;
import java.util.List;

/** The content of the file {@code members}. Its first version ends before the claims. */
record StoredMembers(List<Member> members, ProcessClaim ownClaim) {
    /** A configured address that the operator has changed since the table was stored overrides the stored one. */
    static StoredMembers decode(byte[] stored, ClusterConfiguration configuration) {
        ByteReader reader = new ByteReader(stored);
        List<Member> members = new ArrayList<>();
        for (ReplicaAddress address : configuration.addresses()) {
            String configured = address.toString();
            if (stored.length == 0) {
                members.add(new Member(0, configured));
            } else {
                long generation = reader.readLong();
                String learned = reader.readString();
                members.add(new Member(generation, reader.readString().equals(configured) ? learned : configured));
            }
        }
        if (reader.getRemaining() == 0) {
            return new StoredMembers(members, ProcessClaim.NONE);
        }
        members.replaceAll(member -> member.withClaim(ProcessClaim.decode(reader)));
        return new StoredMembers(members, ProcessClaim.decode(reader));
    }

    byte[] encode(ClusterConfiguration configuration) {
        ByteWriter writer = new ByteWriter();
        for (int index = 0; index < members.size(); index++) {
            Member member = members.get(index);
            writer.writeLong(member.generation())
                    .writeString(member.address())
                    .writeString(configuration.getAddress(index + 1).toString());
        }
        members.forEach(member -> member.claim().encode(writer));
        ownClaim.encode(writer);
        return writer.finish();
    }
}
