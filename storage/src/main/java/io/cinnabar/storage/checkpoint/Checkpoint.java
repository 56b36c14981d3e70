package io.cinnabar.storage.checkpoint;

import io.cinnabar.storage.LogPoint;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/** A reference to a stored checkpoint, whose files stay readable until every reference is closed. Thread-safe. */
public final class Checkpoint implements AutoCloseable {
    public static final int PARTITION_COUNT = 256;

    private final Manifest manifest;
    private final AtomicInteger referenceCount = new AtomicInteger(1);

    Checkpoint(Manifest manifest) {
        this.manifest = manifest;
        manifest.forEachExtent(extent -> extent.file().retain());
    }

    /** Returns a checkpoint at {@link LogPoint#ORIGIN} that holds nothing. */
    public static Checkpoint createEmpty() {
        return new Checkpoint(Manifest.EMPTY);
    }

    /** Returns the point of the state. The images of a reusable base may be older, but none is newer. */
    public LogPoint getPoint() {
        return manifest.point();
    }

    /** Returns the version of the state's format, or 0 if this checkpoint is empty. */
    public int getFormatVersion() {
        return manifest.formatVersion();
    }

    public long getDigest() {
        return manifest.digest();
    }

    public StoredImage getImage(int partitionNumber) {
        return manifest.images().get(partitionNumber);
    }

    /** Returns the runs by ascending id. */
    public List<DetailsRun> getDetailsRuns() {
        return Collections.unmodifiableList(manifest.runs());
    }

    /** Returns the id up to which no details are missing. Only a reusable base has less than its point's position. */
    public long getCompletePosition() {
        return manifest.completePosition();
    }

    /** Returns the sum of the lengths of the images. */
    public long getImageBytes() {
        long byteCount = 0;
        for (StoredImage image : manifest.images()) {
            byteCount += image.length();
        }
        return byteCount;
    }

    /** Adds a reference, which the caller must close. It must already have access to one. */
    public Checkpoint retain() {
        referenceCount.incrementAndGet();
        return this;
    }

    /** Returns a new reference to the images alone, as the base of a writer. The caller must close it. */
    public Checkpoint retainImages() {
        return new Checkpoint(new Manifest(
                getPoint(), getFormatVersion(), getDigest(), getCompletePosition(), manifest.images(), List.of()));
    }

    /** Removes a reference. Does no I/O. */
    @Override
    public void close() {
        if (referenceCount.decrementAndGet() == 0) {
            manifest.forEachExtent(extent -> extent.file().release());
        }
    }

    Manifest getManifest() {
        return manifest;
    }
}
