package io.cinnabar.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.cinnabar.client.ClientSettings;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Verification and retention, in an archive with three bases, each in its own segment. */
class ArchiveMaintenanceTests {
    @TempDir
    Path directory;

    private ArchiveFixture archive;
    private ArchiveVerifier verifier;
    private List<ArchiveDirectory.Base> bases;

    @BeforeEach
    void writeArchive() throws IOException {
        archive = new ArchiveFixture(directory);
        for (int baseCount = 1; baseCount < 3; baseCount++) {
            archive.log.endSegment();
            archive.appendSweep();
            archive.writeBase();
            archive.appendSweep();
        }
        bases = archive.directory.listBases();
        verifier = new ArchiveVerifier(archive.directory, archive.log);
    }

    @AfterEach
    void closeArchive() {
        archive.close();
    }

    @Test
    void deletedSegmentIsNotRestorableUntilTheNextBase() throws IOException {
        assertThat(verifier.checkFiles()).isFalse();
        assertThat(verifier.verifyNewestBase()).isPresent();
        assertThat(verifier.checkFiles()).isTrue();

        Files.delete(archive.getLastSegment());

        assertThat(verifier.checkFiles()).isFalse();
        archive.appendSweep();
        assertThat(verifier.verifyNewestBase()).isEmpty();
        assertThat(verifier.checkFiles()).isFalse();
        archive.writeBase();
        archive.appendSweep();
        assertThat(verifier.verifyNewestBase()).isPresent();
        assertThat(verifier.checkFiles()).isTrue();
    }

    @Test
    void damagedBaseCallsForAnotherWhileAnEarlierOneServes() throws IOException {
        verifier.verifyNewestBase();
        Files.write(bases.getLast().file(), new byte[100]);

        assertThat(verifier.checkFiles()).isFalse();
        assertThat(verifier.verifyNewestBase()).isEmpty();
        assertThat(verifier.checkFiles()).isTrue();
    }

    @Test
    void flippedBitInTheLogFailsAPass() throws IOException {
        byte[] bytes = Files.readAllBytes(archive.getLastSegment());
        bytes[bytes.length - 1] ^= 1;
        Files.write(archive.getLastSegment(), bytes);

        assertThat(verifier.verifyNewestBase()).isEmpty();
        assertThat(verifier.checkFiles()).isFalse();
    }

    @Test
    void retentionKeepsTheNewestBaseBeforeIt() throws IOException {
        deleteExpiredFiles(bases.getLast().logTime() - 1);

        assertThat(archive.directory.listBases()).isEqualTo(bases.subList(1, 3));
        assertThat(ArchiveSegment.listSegments(archive.directory.openFiles()))
                .extracting(ArchiveSegment::number)
                .containsExactly(2L, 3L);
    }

    @Test
    void retentionDeletesNoBaseInFavourOfADamagedOne() throws IOException {
        Files.write(bases.getLast().file(), new byte[100]);

        deleteExpiredFiles(Long.MAX_VALUE);

        assertThat(archive.directory.listBases()).isEqualTo(bases.subList(1, 3));
    }

    @Test
    void archiverFreesSpaceWithoutAnyAppend() throws Exception {
        Path partialFile = Files.createFile(directory.resolve("download.backup.1.cinnabar.partial"));
        try (ServerSocket silentReplica = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
                ExecutorService executor = Executors.newSingleThreadExecutor()) {
            ClientSettings settings = ClientSettings.builder()
                    .addresses(List.of("127.0.0.1:" + silentReplica.getLocalPort()))
                    .clusterId(ArchiveFixture.CLUSTER_ID)
                    .requestTimeout(Duration.ofMillis(200))
                    .build();
            Archiver archiver = new Archiver(
                    settings, directory, new Archiver.Settings(Duration.ofMillis(1200), Duration.ofSeconds(1)));
            Future<?> run = executor.submit(() -> {
                archiver.run();
                return null;
            });
            try {
                await().atMost(Duration.ofMinutes(1))
                        .until(() -> archive.directory.listBases().size() == 1);
            } finally {
                archiver.stop();
            }
            run.get();
        }
        assertThat(partialFile).doesNotExist();
    }

    @Test
    void otherUsersCanReadOnlyTheMetrics() throws IOException {
        assertThat(Files.getPosixFilePermissions(directory.resolve("archive.prom")))
                .contains(PosixFilePermission.OTHERS_READ);
        assertThat(Files.getPosixFilePermissions(archive.getLastSegment()))
                .doesNotContain(PosixFilePermission.OTHERS_READ);
    }

    private void deleteExpiredFiles(long minLogTime) throws IOException {
        archive.directory.deleteExpiredFiles(
                minLogTime, base -> verifier.verifyBase(base).isPresent());
    }
}
