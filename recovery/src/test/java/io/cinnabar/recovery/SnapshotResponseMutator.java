package io.cinnabar.recovery;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.recovery.message.FetchResponse;
import io.cinnabar.recovery.message.Message;
import io.cinnabar.recovery.message.MessageCodec;
import io.cinnabar.recovery.message.Query;
import java.util.HashSet;
import java.util.Random;
import java.util.Set;
import java.util.function.UnaryOperator;

/**
 * Changes a byte of some responses to snapshot queries, and gives them a valid checksum. Log entries are left alone,
 * since their checksum is all that protects them.
 */
final class SnapshotResponseMutator implements UnaryOperator<byte[]> {
    private final Random random;
    private final Set<Long> snapshotRequestIds = new HashSet<>();
    private final Class<? extends Query.SnapshotQuery> queryClass;
    private int remainingCount;

    SnapshotResponseMutator(long seed, int mutationCount) {
        this(seed, mutationCount, Query.SnapshotQuery.class);
    }

    SnapshotResponseMutator(long seed, int mutationCount, Class<? extends Query.SnapshotQuery> queryClass) {
        this.queryClass = queryClass;
        random = new Random(seed);
        remainingCount = mutationCount;
    }

    int getRemainingCount() {
        return remainingCount;
    }

    @Override
    public byte[] apply(byte[] message) {
        if (!FetchResponse.isFetchResponse(message)) {
            if (MessageCodec.decode(message) instanceof Message.FetchRequest request
                    && queryClass.isInstance(request.query())) {
                snapshotRequestIds.add(request.requestId());
            }
            return message;
        }
        FetchResponse response = new FetchResponse(message);
        if (remainingCount == 0 || !snapshotRequestIds.remove(response.getRequestId()) || random.nextInt(4) > 0) {
            return message;
        }

        ByteReader reader = response.openBody();
        byte[] body = reader.readBytes(reader.getRemaining());
        if (body.length == 0) {
            return message;
        }
        remainingCount--;
        // Most fields are at the start; the rest is mostly content.
        int offset = random.nextInt(random.nextBoolean() ? body.length : Math.min(body.length, 32));
        body[offset] = (byte) (random.nextBoolean() ? random.nextInt(4) : random.nextInt());
        ByteWriter mutated = new ByteWriter();
        FetchResponse.begin(mutated, response.getRequestId(), response.getTerm(), response.getCommitIndex());
        return FetchResponse.end(mutated.writeBytes(body));
    }
}
