package io.cinnabar.storage.checkpoint;

import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.storage.file.DamagedFileException;
import io.cinnabar.storage.file.StorageException;
import io.cinnabar.storage.file.UnreadableFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Reads the extents that a manifest lists in some files. Several threads keep the disk busy. */
final class ExtentVerifier {
    private static final int BACKGROUND_TASK_COUNT = 5;

    private final Queue<Check> unclaimed = new ConcurrentLinkedQueue<>();
    private final Queue<StorageException> failures = new ConcurrentLinkedQueue<>();
    private final Semaphore verified = new Semaphore(0);

    private record Check(DataFile file, Consumer<ByteWriter> reader) {}

    private ExtentVerifier() {}

    /**
     * Blocks, and reads on the calling thread too, so it ends even if {@code background} runs nothing meanwhile. A file
     * that cannot be read is only marked.
     */
    static List<DamagedFileException> findDamages(
            Manifest manifest, Predicate<DataFile> fileFilter, Executor background) {
        ExtentVerifier verifier = new ExtentVerifier();
        manifest.forEachExtent(extent -> {
            if (fileFilter.test(extent.file())) {
                verifier.unclaimed.add(new Check(extent.file(), extent::read));
            }
        });
        for (DetailsRun run : manifest.runs()) {
            if (run.isInLogFile() && fileFilter.test(run.getFile())) {
                verifier.unclaimed.add(new Check(run.getFile(), run::verify));
            }
        }
        int extentCount = verifier.unclaimed.size();
        for (int task = 0; task < BACKGROUND_TASK_COUNT; task++) {
            background.execute(verifier::verifyUnclaimed);
        }
        verifier.verifyUnclaimed();
        verifier.verified.acquireUninterruptibly(extentCount);
        List<DamagedFileException> damages = new ArrayList<>();
        for (StorageException failure : verifier.failures) {
            if (!(failure instanceof DamagedFileException damage)) {
                throw failure;
            }
            if (!(damage instanceof UnreadableFileException)) {
                damages.add(damage);
            }
        }
        return damages;
    }

    private void verifyUnclaimed() {
        ByteWriter buffer = new ByteWriter();
        for (Check check; (check = unclaimed.poll()) != null; ) {
            try {
                if (!check.file.isDamaged()) {
                    check.reader.accept(buffer);
                }
            } catch (StorageException e) {
                failures.add(e);
            } finally {
                verified.release();
            }
        }
    }
}
