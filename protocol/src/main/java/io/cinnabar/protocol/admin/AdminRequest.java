package io.cinnabar.protocol.admin;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import java.time.Instant;
import java.util.List;

/**
 * A request to one replica, which starts the action and answers at once with its {@link ReplicaStatus}. The caller
 * polls the status to see the effect.
 *
 * @param argument the target replica id of {@link Action#TRANSFER_LEADERSHIP}, where 0 lets the leader choose, the
 *     id of the file for {@link Action#VERIFY_DETAILS}, the member id for {@link Action#REMOVE_READER}, or the version for {@link Action#FINALIZE_UPGRADE}
 * @param voterIds empty except for {@link Action#CHANGE_VOTERS}
 */
public record AdminRequest(Action action, int argument, List<Integer> voterIds) {
    public static final AdminRequest GET_STATUS = new AdminRequest(Action.GET_STATUS, 0);
    public static final AdminRequest COMPUTE_DIGEST = new AdminRequest(Action.COMPUTE_DIGEST, 0);
    public static final AdminRequest CHECKPOINT = new AdminRequest(Action.CHECKPOINT, 0);

    /** Ordinals are sent, so constants may only be appended. Only {@link #GET_STATUS} needs no admin role. */
    public enum Action {
        GET_STATUS,
        /** Makes every replica compute its digest at one position; see {@link ReplicaStatus#digests}. */
        COMPUTE_DIGEST,
        /** Makes every replica store a checkpoint at one position. */
        CHECKPOINT,
        TRANSFER_LEADERSHIP,
        /** Makes the replica read one file of details, and repair it if it is damaged. */
        VERIFY_DETAILS,
        /** Raises the replica's cluster version, if its release has that version. Its peers then adopt it. */
        FINALIZE_UPGRADE,
        /** Makes a voter refuse a reader for ever. The answer follows once that is stored. */
        REMOVE_READER,
        /** Makes the leader begin or cancel a change of membership. The argument is {@link MembershipStatus#changeCount}. */
        CHANGE_VOTERS,
        /** Allows a large step of log time to about the argument, in minutes since the epoch, while this process leads. */
        CONFIRM_TIME;

        private boolean hasWideArgument() {
            return this == VERIFY_DETAILS || this == REMOVE_READER || this == CHANGE_VOTERS || this == CONFIRM_TIME;
        }
    }

    public AdminRequest {
        voterIds = List.copyOf(voterIds);
    }

    public AdminRequest(Action action, int argument) {
        this(action, argument, List.of());
    }

    public static AdminRequest createVoterChange(int changeCount, List<Integer> voterIds) {
        return new AdminRequest(Action.CHANGE_VOTERS, changeCount, voterIds);
    }

    public static AdminRequest createTimeConfirmation(Instant time) {
        long minutes = time.getEpochSecond() / 60;
        if (minutes <= 0 || minutes > Integer.MAX_VALUE) {
            throw new IllegalArgumentException("time=%s is not between the years 1970 and 6053".formatted(time));
        }
        return new AdminRequest(Action.CONFIRM_TIME, (int) minutes);
    }

    public static AdminRequest decode(ByteReader reader) {
        Action action = reader.readEnum(Action.values());
        return new AdminRequest(
                action,
                action.hasWideArgument() ? reader.readInt() : reader.readUnsignedByte(),
                action == Action.CHANGE_VOTERS ? reader.readList(ByteReader::readUnsignedByte) : List.of());
    }

    public void encode(ByteWriter writer) {
        writer.writeEnum(action);
        if (action.hasWideArgument()) {
            writer.writeInt(argument);
        } else {
            writer.writeByte(argument);
        }
        if (action == Action.CHANGE_VOTERS) {
            writer.writeList(voterIds, (id, output) -> output.writeByte(id));
        }
    }
}
