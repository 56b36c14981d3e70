package io.cinnabar.storage.log;

import static io.cinnabar.storage.log.LogFixture.createEntries;
import static io.cinnabar.storage.log.LogFixture.describe;
import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.storage.LogPoint;
import io.cinnabar.storage.file.FileHandle;
import io.cinnabar.storage.file.FileSystem;
import java.lang.reflect.Proxy;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** Opens a log while another process appends to it, as {@code backup --stored} does. */
class LiveLogTests {
    @Test
    void appendsBetweenTwoReadsAreNoDamage() {
        for (int readNumber = 1; readNumber <= 30; readNumber++) {
            LogFixture writer = new LogFixture(1, new LogSettings(1 << 20, 8 << 20, 16 << 20));
            writer.openAndStart(LogPoint.ORIGIN);
            writer.appendEach(createEntries(1, 5, 1, 100));
            AtomicInteger remainingReadCount = new AtomicInteger(readNumber);
            FileSystem files = interceptReads(FileSystem.class, writer.fileSystem, () -> {
                if (remainingReadCount.decrementAndGet() == 0) {
                    // The sector buffer belongs to a thread.
                    CompletableFuture.runAsync(() -> writer.appendEach(createEntries(6, 8, 1, 100)))
                            .join();
                }
            });

            OpenedLog opened = Log.open(files, writer.settings, LogPoint.ORIGIN);
            remainingReadCount.set(0);

            assertThat(opened.damage()).as("readNumber=%d", readNumber).isNull();
            assertThat(opened.getLastIndex()).isIn(5L, 8L);
            assertThat(describe(opened.log().read(1, 8, 1 << 20).decode()))
                    .isEqualTo(describe(createEntries(1, opened.getLastIndex(), 1, 100)));
        }
    }

    /** Returns a view of {@code target} that runs {@code listener} before each read of a file. */
    private static <T> T interceptReads(Class<T> type, T target, Runnable listener) {
        return type.cast(Proxy.newProxyInstance(
                type.getClassLoader(), new Class<?>[] {type}, (_, method, arguments) -> {
                    if (method.getName().startsWith("read")) {
                        listener.run();
                    }
                    Object result = method.invoke(target, arguments);
                    return result instanceof FileHandle handle
                            ? interceptReads(FileHandle.class, handle, listener)
                            : result;
                }));
    }
}
