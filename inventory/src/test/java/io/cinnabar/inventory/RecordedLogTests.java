package io.cinnabar.inventory;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.engine.FormatVersion;
import io.cinnabar.engine.deduplication.ResultStore;
import io.cinnabar.engine.deduplication.StoredResult;
import io.cinnabar.engine.partition.Partition;
import io.cinnabar.engine.partition.Segment;
import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.CommandFingerprints;
import io.cinnabar.protocol.Deadlines;
import io.cinnabar.protocol.Operation;
import io.cinnabar.protocol.inventory.BookingId;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.KeyedCommand;
import io.cinnabar.protocol.inventory.Query;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A stored log must replay to the replies and digests of the release that wrote it. A released fixture is never changed.
 * {@code bin/record-fixtures} records that of the current {@link FormatVersion}.
 */
class RecordedLogTests {
    private static final Path FIXTURE_DIRECTORY = Path.of("src/test/fixtures");
    private static final int COMMAND_COUNT = 8000;
    private static final int SWEEP_INTERVAL = 100;
    private static final int RESTART_INTERVAL = 1900;
    private static final int COMMANDS_PER_PAUSE = 1000;

    /** They outlast the retention of retired departures, of their ids, and of forwards. */
    private static final List<Duration> PAUSES =
            List.of(Duration.ofDays(31), Duration.ofDays(91), Duration.ofDays(6 * 365));

    /** Has every kind of keyed attempt and lookup that release 0.2.0 sent, also for results and markers of release 0.1. */
    private static final String KEYED_FIXTURE_NAME = "0.2.0-keyed.log.gz";

    static List<Path> listFixtures() throws IOException {
        try (Stream<Path> files = Files.list(FIXTURE_DIRECTORY)) {
            return files.sorted().toList();
        }
    }

    @ParameterizedTest
    @MethodSource("listFixtures")
    void releasedLogReplays(Path fixture) throws IOException {
        assertReplays(fixture);
    }

    @Test
    void currentLogReplays(@TempDir Path directory) throws IOException {
        Path fixture = (Boolean.getBoolean("fixture.record") ? FIXTURE_DIRECTORY : directory)
                .resolve("format-%d.log.gz".formatted(FormatVersion.CURRENT));
        try (OutputStream output = new GZIPOutputStream(Files.newOutputStream(fixture))) {
            output.write(recordLog());
        }
        assertReplays(fixture);
    }

    private static void assertReplays(Path fixture) throws IOException {
        try (InputStream input = new GZIPInputStream(Files.newInputStream(fixture));
                InventoryHarness harness = new InventoryHarness()) {
            ByteReader log = new ByteReader(input.readAllBytes());
            harness.engine.setFormatVersion(log.readInt());
            for (int index = 1; index <= COMMAND_COUNT; index++) {
                harness.now = log.readLong();
                assertThat(harness.executeEncoded(log.readSizedBytes(), true))
                        .as("the reply at index=%d", index)
                        .isEqualTo(log.readSizedBytes());
                if (index % SWEEP_INTERVAL == 0) {
                    if (fixture.endsWith(KEYED_FIXTURE_NAME)) {
                        addAcceptanceMarkers(harness);
                    }
                    harness.engine.sweepAll(harness.now);
                    assertThat(harness.engine.computeDigest())
                            .as("the digest at index=%d", index)
                            .isEqualTo(log.readLong());
                }
                if (index % RESTART_INTERVAL == 0) {
                    harness.reloadImages();
                }
            }
            log.requireEnd();
        }
    }

    /** Marks the results of plain commands, as the conversion of a state of release 0.1 did. */
    private static void addAcceptanceMarkers(InventoryHarness harness) {
        for (DepartureId departure : RandomTraffic.DEPARTURES) {
            Segment shared = harness.engine.getState().getSharedSegment(Partition.getNumber(departure.getSegmentKey()));
            List<StoredResult> results = new ArrayList<>();
            ResultStore.forEachResult(shared, harness.now, results::add);
            results.removeIf(stored -> stored.key() != departure.getSegmentKey());
            shared.getImage().setWritable(true);
            results.forEach(stored -> new AcceptanceMarkers().markIfAccepted(shared, stored, harness.now));
        }
    }

    /** Few ids and fingerprints make retries and reused keys frequent. */
    private static byte[] encodeKeyedAttempt(Command<?> command, long deadline, SplittableRandom random) {
        KeyedCommand.Request<?> keyed = KeyedCommand.Request.forBooking(
                new BookingId(0, 0), CommandFingerprints.packFingerprint(0, random.nextInt(3)), true);
        Operation<?> attempt = random.nextInt(5) == 0 ? keyed.createProbe(command) : keyed.createExecution(command);
        ByteWriter writer = new ByteWriter();
        attempt.encode(
                writer, 1, random.nextInt(1000), random.nextInt(5) == 0 ? Deadlines.toLookup(deadline) : deadline);
        return writer.finish();
    }

    private static byte[] recordLog() {
        SplittableRandom random = new SplittableRandom(1);
        RandomTraffic traffic = new RandomTraffic(1);
        ByteWriter log = new ByteWriter().writeInt(FormatVersion.CURRENT);
        try (InventoryHarness harness = new InventoryHarness()) {
            for (int index = 1; index <= COMMAND_COUNT; index++) {
                harness.now += index % COMMANDS_PER_PAUSE == 0
                        ? PAUSES.get(index / COMMANDS_PER_PAUSE % PAUSES.size()).toMillis()
                        : 3;
                Command<?> command = traffic.createCommand(harness.now);
                boolean isKeyed = random.nextInt(4) == 0;
                byte[] request = isKeyed
                        ? encodeKeyedAttempt(command, harness.now + InventoryHarness.DEADLINE_MILLIS, random)
                        : harness.encode(command);
                byte[] reply = harness.executeEncoded(request, true);
                if (!isKeyed) {
                    traffic.recordResult(InventoryHarness.decode(command, reply));
                }
                log.writeLong(harness.now).writeSizedBytes(request).writeSizedBytes(reply);
                if (traffic.createQuery() instanceof Query.ListDepartures list) {
                    traffic.recordResult(harness.execute(list));
                }
                if (index % SWEEP_INTERVAL == 0) {
                    harness.engine.sweepAll(harness.now);
                    log.writeLong(harness.engine.computeDigest());
                }
            }
        }
        return log.finish();
    }
}
