package io.cinnabar.backup;

import io.cinnabar.storage.LogPoint;
import io.cinnabar.storage.file.PinnedFileSystem;
import io.cinnabar.storage.log.Log;
import io.cinnabar.storage.log.LogSettings;
import io.cinnabar.storage.log.OpenedLog;
import java.util.List;
import java.util.function.Supplier;

/** Opens the log of a replica that may be running. */
final class PinnedLog {
    private static final int MAX_ATTEMPT_COUNT = 5;

    private PinnedLog() {}

    /**
     * Damage counts only if it persists. The replica may begin the last listed spare file, or extend a file whose length
     * has been read, before that file's header is read. Both look like damage.
     */
    static OpenedLog openLog(PinnedFileSystem files, Supplier<List<String>> listFileNames, LogPoint checkpoint) {
        for (int attempt = 1; ; attempt++) {
            listFileNames.get().stream().filter(name -> !files.exists(name)).forEach(files::tryPinFile);
            // Closing a log ends its pins, and the replica may have deleted those files by then.
            try (PinnedFileSystem retainedFiles = files.duplicatePins()) {
                OpenedLog opened = Log.open(files, LogSettings.DEFAULT, checkpoint);
                if (!opened.isDamaged() || attempt == MAX_ATTEMPT_COUNT) {
                    return opened;
                }
                opened.log().close();
                files.copyPins(retainedFiles);
            }
        }
    }
}
