package io.cinnabar.recovery.transfer;

import io.cinnabar.engine.image.Image;
import io.cinnabar.engine.partition.Partition;
import io.cinnabar.protocol.ByteReader;
import io.cinnabar.recovery.RecoveryContext;
import io.cinnabar.recovery.fetch.Fetch;
import io.cinnabar.recovery.fetch.Source;
import io.cinnabar.recovery.message.ImageList;
import io.cinnabar.recovery.message.Query;
import io.cinnabar.recovery.message.Query.LinesQuery;
import io.cinnabar.storage.checkpoint.Checkpoint;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Brings every image to the snapshot: loads its base from the local disk, and then fetches the lines that changed, in
 * ranges from any sources. Partitions that requests wait for come first. Confined to the core thread.
 */
final class ImageFetcher implements Fetch.Supplier {
    /** The most background tasks that load a base. */
    private static final int MAX_LOAD_COUNT = 8;

    private final RecoveryContext context;
    private final SnapshotFetch.Session session;
    private final ImageSink sink;
    private final ImageList.Entry[] images = new ImageList.Entry[Partition.COUNT];
    private final BitSet unstarted = new BitSet();
    private final BitSet demanded = new BitSet();
    private final BitSet finished = new BitSet();
    /** The partitions that have ranges in {@link #rangeFetches}. */
    private final BitSet queued = new BitSet();

    private final List<ArrayDeque<Fetch>> rangeFetches =
            Stream.generate(ArrayDeque<Fetch>::new).limit(Partition.COUNT).toList();
    private int loadCount;
    private long receivedBytes;

    ImageFetcher(RecoveryContext context, SnapshotFetch.Session session, ImageSink sink, ImageList imageList) {
        this.context = context;
        this.session = session;
        this.sink = sink;
        for (ImageList.Entry image : imageList.entries()) {
            images[image.partitionNumber()] = image;
            unstarted.set(image.partitionNumber());
        }
        BitSet empty = new BitSet();
        empty.set(0, Partition.COUNT);
        empty.andNot(unstarted);
        startLoad(() -> {
            empty.stream().forEach(sink::installEmpty);
            return () -> finished.or(empty);
        });
        startLoads();
    }

    void demand(int partitionNumber) {
        demanded.set(partitionNumber);
    }

    /** Returns the partitions that are both installed and written. */
    BitSet getFinishedPartitions() {
        return (BitSet) finished.clone();
    }

    long getReceivedBytes() {
        return receivedBytes;
    }

    boolean isComplete() {
        return finished.cardinality() == Partition.COUNT;
    }

    @Override
    public @Nullable Fetch pollFetch(Source source) {
        if (queued.isEmpty() || !session.isHeldBy(source)) {
            return null;
        }
        int partitionNumber = selectPartition(queued);
        ArrayDeque<Fetch> fetches = rangeFetches.get(partitionNumber);
        Fetch fetch = fetches.remove();
        queued.set(partitionNumber, !fetches.isEmpty());
        return fetch;
    }

    /** Prefers demanded partitions, and then the lowest. */
    private int selectPartition(BitSet candidates) {
        for (int number = demanded.nextSetBit(0); number >= 0; number = demanded.nextSetBit(number + 1)) {
            if (candidates.get(number)) {
                return number;
            }
        }
        return candidates.nextSetBit(0);
    }

    private void startLoads() {
        while (loadCount < MAX_LOAD_COUNT && !unstarted.isEmpty()) {
            int partitionNumber = selectPartition(unstarted);
            unstarted.clear(partitionNumber);
            startLoad(() -> loadBase(images[partitionNumber]));
        }
    }

    private void startLoad(SnapshotFetch.Task task) {
        loadCount++;
        Checkpoint base = sink.retainBase();
        context.background().execute(() -> {
            Runnable completion = SnapshotFetch.runGuarded(session, task);
            base.close();
            context.core().execute(() -> {
                loadCount--;
                if (!session.isEnded()) {
                    completion.run();
                }
                if (!session.isEnded()) {
                    startLoads();
                }
            });
        });
    }

    /** Runs on a background thread, and returns what follows on core. */
    private Runnable loadBase(ImageList.Entry image) {
        int rangeLines = Math.clamp(context.settings().chunkBytes() / Image.LINE_BYTES, 1, LinesQuery.MAX_LINE_COUNT);
        ImageSink.Assembly assembly = sink.loadBase(image, rangeLines);
        List<ImageSink.Range> ranges = assembly.getRanges();
        return () -> {
            finished.set(image.partitionNumber(), ranges.isEmpty());
            queued.set(image.partitionNumber(), !ranges.isEmpty());
            ranges.forEach(range -> rangeFetches.get(image.partitionNumber()).add(new RangeFetch(assembly, range)));
        };
    }

    private final class RangeFetch extends SnapshotFetch {
        private final ImageSink.Assembly assembly;
        private final ImageSink.Range range;

        RangeFetch(ImageSink.Assembly assembly, ImageSink.Range range) {
            super(session);
            this.assembly = assembly;
            this.range = range;
        }

        @Override
        public Query getQuery() {
            return new LinesQuery(
                    session.getSnapshotIndex(),
                    assembly.getPartitionNumber(),
                    assembly.getBaseIndex(),
                    range.fromLine(),
                    range.lineCount());
        }

        @Override
        Runnable consume(ByteReader body) {
            int byteCount = body.getRemaining();
            boolean isLast = assembly.addChunk(body.getArray(), body.getOffset(), byteCount);
            return () -> {
                receivedBytes += byteCount;
                session.recordChangedBytes(byteCount);
                if (isLast) {
                    finished.set(assembly.getPartitionNumber());
                }
            };
        }
    }
}
