package io.cinnabar.verification.simulation;

import static io.cinnabar.verification.simulation.cluster.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.engine.FormatVersion;
import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Operation;
import io.cinnabar.protocol.Refusal;
import io.cinnabar.protocol.ResultCode;
import io.cinnabar.protocol.admin.AdminRequest;
import io.cinnabar.protocol.inventory.Booking;
import io.cinnabar.protocol.inventory.BookingReference;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.Query;
import io.cinnabar.protocol.inventory.Result;
import io.cinnabar.replica.request.RequestBatch;
import io.cinnabar.verification.simulation.cluster.ExecutorKind;
import io.cinnabar.verification.simulation.cluster.ReaderNetwork;
import io.cinnabar.verification.simulation.cluster.SimulatedMachine;
import io.cinnabar.verification.simulation.cluster.SimulatedReader;
import io.cinnabar.verification.simulation.fault.Divergence;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class ReaderScenarioTests {
    private final TestProfile profile = new TestProfile().setRetentionKib(64).setCheckpointMillis(1000);
    private final Scenario scenario = Scenario.createWithReaderSupport(3, profile);

    /** The reply to one batch: its first result, or its refusal. */
    private static final class Reply implements RequestBatch.Callback {
        byte @Nullable [] result;

        @Nullable
        Refusal refusal;

        @Override
        public void onResults(RequestBatch.Results results) {
            ByteWriter writer = new ByteWriter();
            results.copyTo(writer);
            result = new ByteReader(writer.finish()).readSizedBytes();
        }

        @Override
        public void onRefused(Refusal cause) {
            refusal = cause;
        }
    }

    @AfterEach
    void closeScenario() {
        scenario.close();
    }

    @Test
    void newReaderStartsByTransferAndSeesEachAcknowledgedSale() {
        Command.Buy earlier = scenario.buySeat(scenario.getLeader(), 0);
        scenario.discardLogPrefix();

        SimulatedReader reader = startReaders(1).getFirst();

        assertThat(reader.getStatus().recovery().route()).isEqualTo("transfer");
        assertThat(readBooking(reader, earlier).getValue().details()).isEqualTo(earlier.details());
        for (int seatIndex = 1; seatIndex < 8; seatIndex++) {
            assertThat(readBooking(reader, scenario.buySeat(scenario.getLeader(), seatIndex))
                            .isAccepted())
                    .isTrue();
        }
    }

    @Test
    void readerThatReachesOnlyADeposedLeaderAnswersNothing() {
        SimulatedReader reader = startReaders(1).getFirst();
        SimulatedMachine deposed = scenario.getLeader();
        List<SimulatedMachine> majority = scenario.listFollowers();
        majority.forEach(voter -> scenario.cluster.getReaderNetwork().blockLink(voter.getId(), reader.getId()));
        scenario.network.isolate(List.of(deposed));

        Command.Buy purchase = scenario.buySeat(majority.getFirst(), 0);

        assertThat(sendBatch(reader, new Query.GetBooking(purchase.id(), Scenario.DEPARTURE)).refusal)
                .isNotNull();
    }

    @Test
    void readerThatReachesOnlyAnotherReaderRefusesUntilItHearsAVoter() {
        SimulatedReader reader = startReaders(2).getLast();
        scenario.runMillis(1000);
        ReaderNetwork network = scenario.cluster.getReaderNetwork();
        scenario.getMachines().forEach(voter -> network.blockLink(voter.getId(), reader.getId()));

        scenario.runMillis(6000);
        Command.Buy purchase = scenario.buySeat(scenario.getLeader(), 0);

        assertThat(sendBatch(reader, new Query.GetBooking(purchase.id(), Scenario.DEPARTURE)).refusal)
                .isEqualTo(Refusal.NO_LEADER);
        network.heal();
        waitUntilReady(reader);
        assertThat(readBooking(reader, purchase).isAccepted()).isTrue();
    }

    @Test
    void readerRefusesCommands() {
        assertThat(sendBatch(startReaders(1).getFirst(), scenario.createPurchase(0)).refusal)
                .isEqualTo(Refusal.READ_ONLY);
    }

    @Test
    void noMemberSendsACopyOfTheLogForEachOfThirtyTwoReaders() {
        List<SimulatedReader> readers = startReaders(32);
        List<Integer> memberIds = Stream.concat(
                        scenario.getMachines().stream().map(SimulatedMachine::getId),
                        readers.stream().map(SimulatedReader::getId))
                .toList();
        ReaderNetwork network = scenario.cluster.getReaderNetwork();
        List<Long> startCounts =
                memberIds.stream().map(network::getSentEntryCount).toList();
        long startIndex = scenario.getLastIndex();

        scenario.startLoad();
        scenario.runMillis(2000);

        long entryCount = scenario.getLastIndex() - startIndex;
        assertThat(IntStream.range(0, memberIds.size())
                        .mapToLong(index -> network.getSentEntryCount(memberIds.get(index)) - startCounts.get(index)))
                .allMatch(count -> count <= 3.2 * entryCount)
                .anyMatch(count -> count >= 2.8 * entryCount);
        assertThat(readers)
                .allMatch(reader ->
                        reader.isServing() && reader.getStatus().appliedIndex() > startIndex + 0.9 * entryCount);
    }

    @Test
    void readerWithAFullDiskStopsNoSaleAndRetainsNoLog() {
        SimulatedReader reader = startReaders(1).getFirst();
        reader.getDisk().setCapacityBytes(reader.getDisk().getUsedBytes());
        reader.stall(ExecutorKind.LOG, 20 * SECOND);

        scenario.discardLogPrefix();
        Command.Buy purchase = scenario.buySeat(scenario.getLeader(), 0);
        reader.getDisk().setCapacityBytes(Long.MAX_VALUE);
        scenario.runMillis(20_000);
        waitUntilReady(reader);

        assertThat(readBooking(reader, purchase).isAccepted()).isTrue();
    }

    @Test
    void divergedReadersRepairThemselvesAndNoVoter() {
        List<SimulatedReader> readers = startReaders(4);

        Divergence.inject(
                scenario.cluster,
                command -> readers.forEach(reader -> reader.corruptExecution(command)),
                scenario.getMachines());
        scenario.runMillis(500);
        scenario.getLeader().administer(AdminRequest.COMPUTE_DIGEST);
        scenario.waitUntil(() -> readers.stream()
                .allMatch(reader -> reader.getStatus().repairCount() == 1
                        && reader.getStatus().isReady()));
        long index = scenario.getLastIndex();
        scenario.getLeader().administer(AdminRequest.COMPUTE_DIGEST);

        scenario.waitUntil(
                () -> readers.stream().allMatch(reader -> reader.getChecker().getMatchingDigestIndex() > index));
        assertThat(scenario.getMachines()).allMatch(voter -> voter.getStatus().repairCount() == 0);
    }

    @Test
    void readerThatRestartsDuringItsRepairDoesNotServeItsDivergedCheckpoint() {
        SimulatedReader reader = startReaders(1).getFirst();
        Divergence.inject(scenario.cluster, reader::corruptExecution, scenario.getMachines());
        scenario.runMillis(100);
        scenario.network.setBulkBlocked(true);
        scenario.getLeader().administer(AdminRequest.CHECKPOINT);
        scenario.waitUntil(() -> reader.getDisk().exists("checkpoint.diverged"));
        reader.kill();
        scenario.network.setBulkBlocked(false);

        reader.start();
        scenario.waitUntil(reader::isServing);

        assertThat(reader.getStatus().repairCount()).isOne();
    }

    @Test
    void removalOutlastsRestartsOfAllVoters() {
        SimulatedReader reader = startReaders(1).getFirst();
        reader.kill();
        scenario.getLeader().administer(new AdminRequest(AdminRequest.Action.REMOVE_READER, reader.getId()));
        scenario.runMillis(500);
        scenario.getMachines().forEach(SimulatedMachine::losePower);
        scenario.startAll();

        reader.start();
        scenario.waitUntil(() -> reader.isServing() || reader.isRemoved());

        assertThat(reader.isRemoved()).isTrue();
    }

    /** It must store the cluster's version before it accepts a heartbeat, and so before its maintenance runs. */
    @Test
    void readerThatStartsOnAFullDiskServesOnceItHasSpace() {
        SimulatedReader reader = scenario.cluster.addReader(profile.build());
        reader.start();
        scenario.waitUntil(() -> reader.getDisk().exists("identity"));
        reader.getDisk().setCapacityBytes(reader.getDisk().getUsedBytes());
        scenario.runMillis(1000);
        assertThat(reader.getStatus().health().formatVersions().min()).isEqualTo(FormatVersion.CURRENT - 1);

        reader.getDisk().setCapacityBytes(Long.MAX_VALUE);

        waitUntilReady(reader);
    }

    @Test
    void forcedVoteMakesAReaderEraseItsData() {
        SimulatedReader reader = startReaders(1).getFirst();
        Command.Buy purchase = scenario.buySeat(scenario.getLeader(), 0);
        scenario.runMillis(500);
        List<SimulatedMachine> lost = scenario.listFollowers();
        scenario.getMachines().forEach(SimulatedMachine::kill);
        lost.forEach(voter -> voter.getDisk().erase());
        lost.getFirst().forceVoting();
        scenario.startAll();

        scenario.waitUntil(reader::hasSeenForcedVote);
        reader.start();

        assertThat(reader.getDisk().listFiles()).noneMatch(name -> name.startsWith("log-"));
        waitUntilReady(reader);
        assertThat(readBooking(reader, purchase).isAccepted()).isTrue();
        scenario.runMillis(500);
        reader.kill();
        reader.start();
        waitUntilReady(reader);
    }

    @Test
    void purgeRemovesErasedDetailsFromAReadersDisk() {
        profile.setPurgeMillis(5000);
        SimulatedReader reader = startReaders(1).getFirst();
        Command.Buy purchase = scenario.buySeat(scenario.getLeader(), 0);
        scenario.waitUntil(() -> hasBytes(reader, purchase.details()));

        assertThat(scenario.execute(
                                scenario.getLeader(),
                                new Command.EraseDetails(
                                        new BookingReference(purchase.id(), Scenario.DEPARTURE), Command.ANY_VERSION))
                        .isAccepted())
                .isTrue();
        scenario.startLoad();
        scenario.runMillis(30_000);

        assertThat(hasBytes(reader, purchase.details())).isFalse();
    }

    private static boolean hasBytes(SimulatedReader reader, byte[] bytes) {
        String text = new String(bytes, StandardCharsets.ISO_8859_1);
        return reader.getDisk().copy().files().values().stream()
                .anyMatch(file -> new String(file.content(), StandardCharsets.ISO_8859_1).contains(text));
    }

    private List<SimulatedReader> startReaders(int count) {
        List<SimulatedReader> readers = Stream.generate(() -> scenario.cluster.addReader(profile.build()))
                .limit(count)
                .toList();
        readers.forEach(SimulatedReader::start);
        readers.forEach(this::waitUntilReady);
        return readers;
    }

    private void waitUntilReady(SimulatedReader reader) {
        scenario.waitUntil(() -> reader.getStatus().isReady());
    }

    private Result<Booking> readBooking(SimulatedReader reader, Command.Buy purchase) {
        Query.GetBooking query = new Query.GetBooking(purchase.id(), Scenario.DEPARTURE);
        ByteReader result = new ByteReader(Objects.requireNonNull(sendBatch(reader, query).result));
        assertThat(ResultCode.read(result)).isEqualTo(ResultCode.EXECUTED);
        return query.decodeResult(result);
    }

    private Reply sendBatch(SimulatedReader reader, Operation<?> operation) {
        ByteWriter envelope = new ByteWriter();
        operation.encode(envelope, 0, 0, 0);
        Reply reply = new Reply();
        reader.submit(new RequestBatch(operation.isCommand(), envelope.finish(), 1, reply));
        scenario.waitUntil(() -> reply.result != null || reply.refusal != null);
        return reply;
    }
}
