package io.cinnabar.backup;

import io.cinnabar.protocol.ByteWriter;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** A backup that a thread of its own writes, a few parts ahead of its remote reader. */
final class BackupStream extends OutputStream {
    /** Sent by ordinal. */
    enum Status {
        /** Repeat the read. */
        PENDING,
        /** Bytes of the body follow. */
        BODY,
        /** The body is complete, and the header follows. */
        HEADER,
        /** A message follows. */
        FAILED
    }

    private record Part(Status status, byte[] bytes) {}

    private static final int PART_BYTES = 1 << 20;
    private static final int MAX_PART_COUNT = 8;

    /** The checkpoint's files cannot be collected until the stream ends. */
    private static final long READER_TIMEOUT_SECONDS = 30;

    private final BlockingQueue<Part> parts = new ArrayBlockingQueue<>(MAX_PART_COUNT);
    private final BooleanSupplier isSpaceLow;
    private final Thread thread;
    private volatile @Nullable String failure;
    private volatile boolean isClosed;

    /** Confined to the reading thread. */
    private long nextPartIndex;

    private BackupStream(BackupWriter.BodyWriter producer, BooleanSupplier isSpaceLow) {
        this.isSpaceLow = isSpaceLow;
        thread = Thread.ofPlatform().name("archive-backup").daemon().unstarted(() -> produceParts(producer));
    }

    static BackupStream start(BackupWriter.BodyWriter producer, BooleanSupplier isSpaceLow) {
        BackupStream stream = new BackupStream(producer, isSpaceLow);
        stream.thread.start();
        return stream;
    }

    /** Appends the {@link Status} and the bytes of a part. Each can be taken once, in order. */
    static void takePart(@Nullable BackupStream stream, long partIndex, ByteWriter result) {
        String failure = stream == null || partIndex != stream.nextPartIndex ? "the backup has ended" : stream.failure;
        if (stream == null || failure != null) {
            result.writeEnum(Status.FAILED).writeString(String.valueOf(failure));
            return;
        }
        Part part = stream.parts.poll();
        if (part == null) {
            result.writeEnum(Status.PENDING);
        } else {
            stream.nextPartIndex++;
            result.writeEnum(part.status()).writeBytes(part.bytes());
        }
    }

    boolean isRunning() {
        return thread.isAlive();
    }

    @Override
    public void write(int value) throws IOException {
        write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
        for (int start = offset; start < offset + length; start += PART_BYTES) {
            addPart(new Part(
                    Status.BODY, Arrays.copyOfRange(bytes, start, Math.min(start + PART_BYTES, offset + length))));
        }
    }

    /** Waits for the thread to end. An interrupt would close the replica's own channels of the checkpoint's files. */
    @Override
    public void close() {
        isClosed = true;
        parts.clear();
        try {
            thread.join();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private void produceParts(BackupWriter.BodyWriter producer) {
        try {
            OutputStream buffered = new BufferedOutputStream(this, PART_BYTES);
            BackupHeader header = producer.writeBody(buffered);
            buffered.flush();
            addPart(new Part(Status.HEADER, header.encode()));
        } catch (IOException | RuntimeException e) {
            failure = e.toString();
            parts.clear();
        }
    }

    private void addPart(Part part) throws IOException {
        try {
            if (isClosed || isSpaceLow.getAsBoolean()) {
                throw new IOException("the replica is stopping, or its disk is low on space");
            }
            if (!parts.offer(part, READER_TIMEOUT_SECONDS, TimeUnit.SECONDS)) {
                throw new IOException("no part was read for %d s".formatted(READER_TIMEOUT_SECONDS));
            }
        } catch (InterruptedException e) {
            throw new InterruptedIOException();
        }
    }
}
