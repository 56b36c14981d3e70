package io.cinnabar.engine.scheduler;

import io.cinnabar.engine.BatchResults;
import io.cinnabar.engine.CommandBatch;
import io.cinnabar.engine.StateMachine;
import io.cinnabar.engine.segment.SegmentScan;
import io.cinnabar.engine.segment.SegmentTable;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Envelope;
import java.util.BitSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A batch of reads in which the first scan is replaced by one ordinary read per segment, so that no scheduler knows of
 * scans. Further scans are skipped, which bounds the dispatcher's work per batch; their clients send them again.
 */
final class ScanExpansion {
    private final ByteWriter reads = new ByteWriter();
    private final BitSet scanIndexes = new BitSet();
    private final int requestCount;
    private @Nullable SegmentScan firstScan;
    private int readCount;

    ScanExpansion(StateMachine stateMachine, SegmentTable table, byte[] array, int firstOffset, int count) {
        requestCount = count;
        int maxSegmentCount = Math.min(SegmentScan.MAX_SEGMENT_COUNT, CommandBatch.MAX_COUNT - count + 1);
        for (int index = 0, offset = firstOffset; index < count; index++, offset += Envelope.getLength(array, offset)) {
            if (!stateMachine.isScan(array, offset)) {
                reads.writeBytes(array, offset, Envelope.getLength(array, offset));
                readCount++;
                continue;
            }
            if (scanIndexes.isEmpty()) {
                SegmentScan scan = new SegmentScan(table, array, offset, maxSegmentCount);
                for (int segmentIndex = 0; segmentIndex < scan.getSegmentCount(); segmentIndex++) {
                    scan.writeRead(segmentIndex, reads);
                }
                readCount += scan.getSegmentCount();
                firstScan = scan;
            }
            scanIndexes.set(index);
        }
    }

    static boolean hasScan(StateMachine stateMachine, byte[] array, int firstOffset, int count) {
        for (int index = 0, offset = firstOffset; index < count; index++, offset += Envelope.getLength(array, offset)) {
            if (stateMachine.isScan(array, offset)) {
                return true;
            }
        }
        return false;
    }

    byte[] getReads() {
        return reads.getArray();
    }

    int getReadCount() {
        return readCount;
    }

    /** Passes {@code callback} one result for each original request. */
    void deliverResults(BatchResults readResults, Consumer<BatchResults> callback) {
        ResultCollector results = new ResultCollector(requestCount, 1, callback);
        ByteWriter result = new ByteWriter();
        int readIndex = 0;
        for (int index = 0; index < requestCount; index++) {
            result.truncate(0);
            if (!scanIndexes.get(index)) {
                result.writeBytes(readResults.getResult(readIndex++));
            } else if (firstScan != null && index == scanIndexes.nextSetBit(0)) {
                writePage(firstScan, readResults, readIndex, result);
                readIndex += firstScan.getSegmentCount();
            }
            results.add(0, index, result);
        }
        results.deliver();
    }

    /** The page ends before the first segment whose read was skipped. If that is its first, the scan is skipped. */
    private static void writePage(SegmentScan scan, BatchResults readResults, int firstIndex, ByteWriter result) {
        int resultCount = 0;
        while (resultCount < scan.getSegmentCount()
                && readResults.getEncodedLength(firstIndex + resultCount, 1) > Integer.BYTES) {
            resultCount++;
        }
        if (resultCount > 0 || scan.getSegmentCount() == 0) {
            scan.writeResultHeader(resultCount, result);
            readResults.copyTo(firstIndex, resultCount, result);
        }
    }
}
