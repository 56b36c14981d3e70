package io.cinnabar.storage.file;

import static io.cinnabar.storage.file.FileSystem.BLOCK_BYTES;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class RetryingFileTests {
    private static final byte[] CONTENT = "content".getBytes(UTF_8);

    private final MemoryFileSystem files = new MemoryFileSystem(1);
    private final FileHandle target = files.create("file");
    private final FileHandle file = new RetryingFile(createRefusingHandle(), new FakeQuotaDisk().quota);
    private String refusedMethodName = "";
    private boolean dropsDataOnRefusal;

    @Test
    void bufferedWriteSurvivesARefusedSyncThatDropsIt() {
        file.write(0, CONTENT, 0, 3);
        file.sync();
        file.write(3, CONTENT, 3, 4);
        refusedMethodName = "sync";
        dropsDataOnRefusal = true;

        file.sync();

        assertThat(readSyncedContent()).isEqualTo(CONTENT);
    }

    @Test
    void directWriteIsWrittenAgainAfterARefusedSync() {
        file.writePadded(0, CONTENT, 0, CONTENT.length);
        refusedMethodName = "sync";
        long initialOperationCount = files.getOperationCount();

        file.sync();

        assertThat(files.getOperationCount() - initialOperationCount).isGreaterThan(1);
        assertThat(readSyncedContent()).isEqualTo(Arrays.copyOf(CONTENT, BLOCK_BYTES));
    }

    @Test
    void lostDirectWriteFailsEverySync() {
        file.writePadded(0, CONTENT, 0, CONTENT.length);
        refusedMethodName = "sync";
        dropsDataOnRefusal = true;

        for (int attemptCount = 0; attemptCount < 2; attemptCount++) {
            assertThatThrownBy(file::sync)
                    .isExactlyInstanceOf(StorageException.class)
                    .hasMessageContaining("offset=0 is lost");
        }
    }

    @Test
    void otherFailureOfASyncIsNotRepeated() {
        file.write(0, CONTENT, 0, CONTENT.length);
        files.failNextSync("file");

        assertThatThrownBy(file::sync).hasMessageContaining("Input/output error");
    }

    @Test
    void refusedTruncationIsRepeated() {
        file.write(0, CONTENT, 0, CONTENT.length);
        refusedMethodName = "truncate";

        file.truncate(1);

        assertThat(file.getSize()).isEqualTo(1);
    }

    private byte[] readSyncedContent() {
        files.discardUnsyncedData();
        return files.readFile("file");
    }

    /** Refuses the next call of {@link #refusedMethodName}. */
    private FileHandle createRefusingHandle() {
        return (FileHandle) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {FileHandle.class}, (_, method, arguments) -> {
                    if (method.getName().equals(refusedMethodName)) {
                        refusedMethodName = "";
                        if (dropsDataOnRefusal) {
                            files.discardUnsyncedData();
                        }
                        throw FakeQuotaDisk.createRefusal();
                    }
                    try {
                        return method.invoke(target, arguments);
                    } catch (InvocationTargetException e) {
                        throw e.getCause();
                    }
                });
    }
}
