package io.cinnabar.recovery.fetch;

import static io.cinnabar.recovery.RecoverySettings.RESPONSE_TIMEOUT_NANOS;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.MalformedMessageException;
import io.cinnabar.recovery.RecoveryContext;
import io.cinnabar.recovery.message.DetailsResponse;
import io.cinnabar.recovery.message.Query;
import io.cinnabar.recovery.message.Query.DetailsQuery;
import io.cinnabar.storage.LogPoint;
import io.cinnabar.storage.checkpoint.VerifiedRecords;
import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Fetches some details by id. Each source supplies those that it has, and the others are asked for the rest, until every
 * id has arrived or is known to be released. The hooks run on the core thread.
 */
public abstract class DetailsFetch implements Fetch {
    private final RecoveryContext context;
    private final List<VerifiedRecords> parts = new ArrayList<>();

    /** When each source last had none of the missing ids. */
    private final Map<Integer, Long> missNanosByPeerId = new HashMap<>();

    private long[] missingIds;
    private boolean isLastResponseEmpty;

    /** {@code ids} ascend. */
    protected DetailsFetch(RecoveryContext context, long[] ids) {
        this.context = context;
        missingIds = ids;
    }

    /** Reports a response that supplied {@code recordBytes} of records, or some ids that were released by {@code releasePoint}. */
    protected abstract void onProgress(int recordBytes, long[] releasedIds, LogPoint releasePoint);

    /** Receives all records that have arrived, for {@link VerifiedRecords#mergeParts}. */
    protected abstract void onComplete(List<VerifiedRecords> recordParts);

    @Override
    public final Query getQuery() {
        return new DetailsQuery(context.host().getHistory().getLastPoint(), LongBuffer.wrap(missingIds));
    }

    @Override
    public boolean canUse(Source source) {
        Long missNanos = missNanosByPeerId.get(source.getPeerId());
        return source.canServeDetails()
                && (missNanos == null || context.getNanos() - missNanos >= RESPONSE_TIMEOUT_NANOS);
    }

    @Override
    public final Runnable process(ByteReader body) {
        DetailsResponse response = DetailsResponse.decode(body);
        long[] releasedIds = response.releasedIds().array();
        long[] remainingIds = removeIds(response.records().listAbsentIds(missingIds), releasedIds);
        return () -> {
            isLastResponseEmpty = remainingIds.length == missingIds.length;
            missingIds = remainingIds;
            if (response.records().getByteCount() > 0) {
                parts.add(response.records());
            }
            if (!isLastResponseEmpty) {
                onProgress(response.records().getByteCount(), releasedIds, response.releasePoint());
            }
            if (remainingIds.length == 0 && !isCancelled()) {
                onComplete(parts);
            }
        };
    }

    @Override
    public final boolean continueAfter(Source source) {
        if (isLastResponseEmpty) {
            missNanosByPeerId.put(source.getPeerId(), context.getNanos());
        }
        return missingIds.length > 0;
    }

    /** Returns {@code absentIds} without {@code releasedIds}, which must be among them. Both ascend. */
    public static long[] removeIds(long[] absentIds, long[] releasedIds) {
        if (releasedIds.length == 0) {
            return absentIds;
        }
        long[] remainingIds = Arrays.stream(absentIds)
                .filter(id -> Arrays.binarySearch(releasedIds, id) < 0)
                .toArray();
        if (remainingIds.length + releasedIds.length != absentIds.length) {
            throw new MalformedMessageException("a response releases an id that it has, or that was not requested");
        }
        return remainingIds;
    }
}
