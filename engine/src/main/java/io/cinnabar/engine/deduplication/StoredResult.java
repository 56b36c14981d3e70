package io.cinnabar.engine.deduplication;

/**
 * A copy of one stored result, for moving it to another image.
 *
 * @param key the first key of its command, or 0 if a timed request id identifies it alone
 * @param fingerprint the checksum alone; only results from before format version 7 are moved
 * @param retentionEnd the last log time at which it is kept
 * @param isLongLived whether the {@link ResultPolicy} kept it beyond its command's deadline
 * @param result without its {@link io.cinnabar.protocol.ResultCode}
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
public record StoredResult(
        long key, long idHigh, long idLow, int fingerprint, long retentionEnd, boolean isLongLived, byte[] result) {}
