package io.cinnabar.cli.server;

import io.cinnabar.server.backup.BackupProgress;
import me.tongfei.progressbar.ProgressBar;
import me.tongfei.progressbar.ProgressBarBuilder;
import me.tongfei.progressbar.ProgressBarStyle;

/** Shows a backup's progress on standard error. */
final class ByteProgressBar implements BackupProgress, AutoCloseable {
    private final ProgressBar bar;

    ByteProgressBar(String taskName) {
        bar = new ProgressBarBuilder()
                .setTaskName(taskName)
                .setStyle(ProgressBarStyle.ASCII)
                .setUnit(" MB", 1_000_000)
                .build();
    }

    @Override
    public void onProgress(long doneBytes, long totalBytes) {
        bar.maxHint(totalBytes).stepTo(doneBytes);
    }

    @Override
    public void close() {
        bar.close();
    }
}
