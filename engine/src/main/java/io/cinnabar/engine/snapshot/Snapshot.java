package io.cinnabar.engine.snapshot;

import io.cinnabar.engine.FormatVersion;
import io.cinnabar.engine.StateMachine;
import io.cinnabar.engine.details.DetailsConsumer;
import io.cinnabar.engine.image.ImageVersion;
import io.cinnabar.engine.image.VersionClosedException;
import io.cinnabar.engine.partition.Partition;
import io.cinnabar.storage.LogPoint;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * The state at one log point: a version of each image, and the details that they refer to, which their store retains
 * until {@link #releaseDetails} or {@link #close}. Thread-safe unless a method says otherwise. Reading needs {@link #isReady}.
 */
public final class Snapshot implements AutoCloseable {
    /** A transfer waits for the hashes, and the workers need the other cores. */
    private static final int HASH_TASK_COUNT = 4;

    private final LogPoint point;
    private final int formatVersion;
    private final Executor core;
    private final Executor background;
    private final Runnable detailsReleaser;
    private final AtomicReferenceArray<@Nullable ImageVersion> versions = new AtomicReferenceArray<>(Partition.COUNT);
    private final AtomicBoolean isClosed = new AtomicBoolean();
    private final AtomicBoolean areDetailsReleased = new AtomicBoolean();
    private final List<Runnable> readyCallbacks = new ArrayList<>();
    private int remainingHashTaskCount = HASH_TASK_COUNT;
    private volatile boolean isReady;

    /** Is called by an engine. {@code detailsReleaser} runs once, on the thread that releases the details. */
    public Snapshot(LogPoint point, int formatVersion, Executor core, Executor background, Runnable detailsReleaser) {
        this.point = point;
        this.formatVersion = formatVersion;
        this.core = core;
        this.background = background;
        this.detailsReleaser = detailsReleaser;
    }

    public LogPoint getPoint() {
        return point;
    }

    /** Returns the {@link FormatVersion} of the state. */
    public int getFormatVersion() {
        return formatVersion;
    }

    /** Returns whether every image is captured and hashed, and the details up to the point are in their store. */
    public boolean isReady() {
        return isReady;
    }

    /** Posts {@code callback} to core once the snapshot is ready, unless it is closed by then. Called on core. */
    public void whenReady(Runnable callback) {
        if (isReady) {
            postToCore(callback);
        } else {
            readyCallbacks.add(callback);
        }
    }

    /** Returns a partition's version. Closing it early saves the memory of its undo log. */
    public ImageVersion getVersion(int partitionNumber) {
        ImageVersion version = versions.get(partitionNumber);
        if (!isReady || version == null) {
            throw new IllegalStateException("the snapshot at index=%d is not ready".formatted(point.index()));
        }
        return version;
    }

    /** Returns the digest from the hashes that the writes have maintained. */
    public long getDigest() {
        long digest = 0;
        for (int partitionNumber = 0; partitionNumber < Partition.COUNT; partitionNumber++) {
            ImageVersion version = getVersion(partitionNumber);
            digest = Digests.addImage(digest, partitionNumber, version.getLength(), version.getHash());
        }
        return digest;
    }

    /** Returns the digest from every byte of the images. It takes about a second for each few gigabytes. */
    public long computeDigest() {
        long digest = 0;
        for (int partitionNumber = 0; partitionNumber < Partition.COUNT; partitionNumber++) {
            ImageVersion version = getVersion(partitionNumber);
            digest = Digests.addImage(digest, partitionNumber, version.getLength(), version.computeHash());
        }
        return digest;
    }

    /** Passes the details that a partition refers to, from a copy of it in {@code scratch}. */
    public void listDetails(
            int partitionNumber, StateMachine stateMachine, Partition scratch, DetailsConsumer consumer) {
        scratch.load(getVersion(partitionNumber));
        scratch.forEachSegment(segment -> stateMachine.listDetails(segment, consumer));
    }

    /** Passes the details that any partition refers to. */
    public void listDetails(StateMachine stateMachine, DetailsConsumer consumer) {
        try (Partition scratch = new Partition(0)) {
            for (int partitionNumber = 0; partitionNumber < Partition.COUNT; partitionNumber++) {
                listDetails(partitionNumber, stateMachine, scratch, consumer);
            }
        }
    }

    public boolean isClosed() {
        return isClosed.get();
    }

    /** Lets the store drop the details that only this snapshot refers to. The images stay readable. */
    public void releaseDetails() {
        if (!areDetailsReleased.getAndSet(true)) {
            detailsReleaser.run();
        }
    }

    /** Closes all versions, in a background task. Reads in progress on other threads complete or throw. */
    @Override
    public void close() {
        if (!isClosed.getAndSet(true)) {
            background.execute(() -> {
                for (int partitionNumber = 0; partitionNumber < Partition.COUNT; partitionNumber++) {
                    closeVersion(partitionNumber);
                }
            });
            releaseDetails();
        }
    }

    /** Is called by the partition's owner, after the last request before the point and before the next. */
    public void capture(int partitionNumber, Partition partition) {
        versions.set(partitionNumber, partition.getImage().capture(point.index()));
        if (isClosed()) {
            closeVersion(partitionNumber);
        }
    }

    /** Is called by the engine, on core, once all images are captured and the details are in their store. */
    public void markCaptured() {
        for (int task = 0; task < HASH_TASK_COUNT; task++) {
            int firstPartitionNumber = task;
            background.execute(() -> hashImages(firstPartitionNumber));
        }
    }

    private void hashImages(int firstPartitionNumber) {
        try {
            for (int number = firstPartitionNumber; number < Partition.COUNT; number += HASH_TASK_COUNT) {
                var _ = Objects.requireNonNull(versions.get(number)).getHash();
            }
        } catch (VersionClosedException e) {
            close();
            return;
        }
        core.execute(() -> {
            if (--remainingHashTaskCount == 0) {
                isReady = true;
                readyCallbacks.forEach(this::postToCore);
                readyCallbacks.clear();
            }
        });
    }

    private void closeVersion(int partitionNumber) {
        ImageVersion version = versions.get(partitionNumber);
        if (version != null) {
            version.close();
        }
    }

    private void postToCore(Runnable callback) {
        core.execute(() -> {
            if (!isClosed()) {
                callback.run();
            }
        });
    }
}
