package io.cinnabar.inventory;

import io.cinnabar.engine.partition.RequestGroup;
import io.cinnabar.inventory.state.DeparturePrefetcher;

/** Tells a {@link DeparturePrefetcher} what each request of a group will do on each of its departures. */
final class RequestPrefetcher {
    private final Request request;
    private final DeparturePrefetcher departures = new DeparturePrefetcher();

    RequestPrefetcher(Request request) {
        this.request = request;
    }

    void prefetch(RequestGroup group) {
        for (int index = 0; index < group.getCount(); index++) {
            byte[] array = group.getArray(index);
            int offset = group.getOffset(index);
            boolean isCommand = group.isCommand(index);
            if (!isCommand || !KeyedStateMachine.isKeyed(array, offset)) {
                request.parse(array, offset, isCommand);
                request.getHandler().prefetch(this, group, index);
            }
        }
        departures.finish(group);
    }

    void addCounts(RequestGroup group, int index) {
        for (int offset = 0; offset < request.tailLength; offset += 3) {
            departures.addCount(
                    group.getSegment(index, request.getTailByte(offset)),
                    group.getLogTime(index),
                    request.getTailByte(offset + 1),
                    request.getTailByte(offset + 2),
                    group.getPrefetcher());
        }
    }

    void addLookups(RequestGroup group, int index, boolean freesSeats) {
        for (int keyIndex = 0; keyIndex < request.referenceKeyCount; keyIndex++) {
            departures.addLookup(
                    group.getSegment(index, keyIndex),
                    group.getLogTime(index),
                    request.idHigh,
                    request.idLow,
                    freesSeats,
                    group.getPrefetcher());
        }
    }

    void addSales(RequestGroup group, int index) {
        for (int lineIndex = 0; lineIndex < request.lineCount; lineIndex++) {
            Request.RequestedLine requested = request.lines[lineIndex];
            departures.addSale(
                    group.getSegment(index, requested.line.keyIndex),
                    group.getLogTime(index),
                    request.idHigh,
                    request.idLow,
                    requested.line,
                    requested.isBestAvailable ? requested.classIndex : DeparturePrefetcher.NAMED_SEATS,
                    request.lineCount > 1,
                    group.getPrefetcher());
        }
    }
}
