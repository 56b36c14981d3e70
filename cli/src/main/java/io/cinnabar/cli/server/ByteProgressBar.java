package io.cinnabar.cli.server;

import io.cinnabar.backup.BackupProgress;
import me.tongfei.progressbar.ConsoleProgressBarConsumer;
import me.tongfei.progressbar.ProgressBar;
import me.tongfei.progressbar.ProgressBarBuilder;
import me.tongfei.progressbar.ProgressBarStyle;
import org.jspecify.annotations.Nullable;

/** Shows a backup's progress on standard error. It appears with the first progress, so an early error stands alone. */
final class ByteProgressBar implements BackupProgress, AutoCloseable {
    /** The width is fixed, because the library's terminal detection runs programs from the PATH. */
    private static final int COLUMN_COUNT = 79;

    private final String taskName;
    private @Nullable ProgressBar bar;

    ByteProgressBar(String taskName) {
        this.taskName = taskName;
    }

    @Override
    public void onProgress(long doneBytes, long totalBytes) {
        if (bar == null) {
            bar = new ProgressBarBuilder()
                    .setTaskName(taskName)
                    .setStyle(ProgressBarStyle.ASCII)
                    .setUnit(" MB", 1_000_000)
                    .setInitialMax(totalBytes)
                    .setConsumer(new ConsoleProgressBarConsumer(System.err, COLUMN_COUNT))
                    .build();
        }
        bar.maxHint(totalBytes).stepTo(doneBytes);
    }

    @Override
    public void close() {
        if (bar != null) {
            bar.close();
        }
    }
}
