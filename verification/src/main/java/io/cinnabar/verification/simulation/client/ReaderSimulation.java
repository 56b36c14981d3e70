package io.cinnabar.verification.simulation.client;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Refusal;
import io.cinnabar.protocol.admin.AdminRequest;
import io.cinnabar.replica.request.RequestBatch;
import io.cinnabar.storage.file.MemoryFileSystem;
import io.cinnabar.verification.simulation.check.Counter;
import io.cinnabar.verification.simulation.check.Invariant;
import io.cinnabar.verification.simulation.check.TrackedRead;
import io.cinnabar.verification.simulation.cluster.EventQueue;
import io.cinnabar.verification.simulation.cluster.ExecutorKind;
import io.cinnabar.verification.simulation.cluster.MachineProfile;
import io.cinnabar.verification.simulation.cluster.SimulatedCluster;
import io.cinnabar.verification.simulation.cluster.SimulatedMachine;
import io.cinnabar.verification.simulation.cluster.SimulatedNetwork;
import io.cinnabar.verification.simulation.cluster.SimulatedReader;
import io.cinnabar.verification.simulation.cluster.SimulationContext;
import io.cinnabar.verification.simulation.fault.Divergence;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * The readers of one run: their faults, which any number of them may have at once, and a client that checks their
 * answers against the oracle.
 */
public final class ReaderSimulation {
    private static final long POLL_NANOS = 100 * EventQueue.MILLISECOND;

    private enum Fault {
        CRASH,
        POWER_LOSS,
        CRASH_IN_WRITE,
        ERASURE,
        OLD_DISK,
        BIT_FLIP,
        FULL_DISK,
        PAUSE,
        STALL,
        PARTITION,
        NOISE,
        HEALING,
        DIVERGENCE
    }

    private final SimulatedCluster cluster;
    private final SimulationContext context;
    private final Workload workload;
    private final List<SimulatedReader> readers = new ArrayList<>();
    private final Map<SimulatedReader, MemoryFileSystem.Image> imagesByReader = new HashMap<>();
    private final Map<SimulatedReader, Long> answerCountsByReader = new HashMap<>();
    private boolean hasFaults;

    /** Starts {@code readerCount} readers at random times, and their client. {@link SimulatedCluster#enableReaders} precedes it. */
    public ReaderSimulation(SimulatedCluster cluster, Workload workload, int readerCount) {
        this.cluster = cluster;
        this.workload = workload;
        context = cluster.getContext();
        for (int index = 0; index < readerCount; index++) {
            readers.add(cluster.addReader(MachineProfile.draw(context)));
            context.events()
                    .schedule(
                            context.drawLogUniform(EventQueue.MILLISECOND, 3 * EventQueue.SECOND),
                            readers.getLast()::start);
        }
        sendReads();
    }

    public List<SimulatedReader> getReaders() {
        return readers;
    }

    public void startFaults() {
        hasFaults = true;
        scheduleFault();
    }

    public void stopFaults() {
        hasFaults = false;
        cluster.getReaderNetwork().heal();
        readers.forEach(reader -> {
            reader.getDisk().cancelFaults();
            reader.getDisk().setCapacityBytes(Long.MAX_VALUE);
            if (reader.knowsNoVoter()) {
                // As the manual says, it needs the new settings.
                reader.kill();
                reader.start();
            }
        });
    }

    /** Waits until each reader that is not removed has answered a read, is a complete copy and has the oracle's digest. */
    public void checkProgress() {
        long startIndex = context.oracle().getLastIndex();
        answerCountsByReader.clear();
        waitUntil(
                "is not current",
                reader -> reader.isRemoved()
                        || (reader.isRunning()
                                && answerCountsByReader.containsKey(reader)
                                && reader.getStatus().isReady()
                                && reader.getChecker().getMatchingDigestIndex() > startIndex));
    }

    /** Removes a reader through one voter, and waits until it has exited and the others have done without it. */
    public void checkRemoval() {
        SimulatedReader removed = context.drawElement(readers);
        removed.trace("removal");
        context.drawElement(cluster.getMachines())
                .administer(new AdminRequest(AdminRequest.Action.REMOVE_READER, removed.getId()));
        waitUntil("has not exited", reader -> reader.isRemoved() || !reader.equals(removed));
        checkProgress();
    }

    private void waitUntil(String problem, Predicate<SimulatedReader> condition) {
        long endNanos = context.events().getNanos() + ProgressChecker.TIMEOUT_NANOS;
        for (int pollCount = 0; !readers.stream().allMatch(condition); pollCount++) {
            if (context.events().getNanos() > endNanos) {
                throw Invariant.PROGRESS.createViolation(
                        "a reader %s: %s%s",
                        problem,
                        readers.stream()
                                .filter(condition.negate())
                                .map(reader -> reader.isRunning() ? reader.getStatus() : reader.getId())
                                .toList(),
                        cluster.describeReplicas());
            }
            if (pollCount % 10 == 0) {
                context.drawElement(cluster.getMachines()).administer(AdminRequest.COMPUTE_DIGEST);
            }
            readers.stream().filter(reader -> !reader.isRemoved()).forEach(SimulatedReader::start);
            context.events().runFor(POLL_NANOS);
        }
    }

    private void sendReads() {
        context.events().schedule(context.random().nextLong(40 * EventQueue.MILLISECOND), this::sendReads);
        SimulatedReader reader = context.drawElement(readers);
        if (!reader.isServing()) {
            return;
        }
        TrackedRead read = context.oracle().openRead(workload.drawQuery());
        int startCount = reader.getStartCount();
        boolean[] isAnswered = {false};
        reader.submit(new RequestBatch(false, read.getEnvelope(), 1, new RequestBatch.Callback() {
            @Override
            public void onResults(RequestBatch.Results results) {
                ByteWriter writer = new ByteWriter();
                results.copyTo(writer);
                byte[] reply = new ByteReader(writer.finish()).readSizedBytes();
                read.checkReply(reader.getId(), reply, /* mayLackDetails= */ true);
                context.counters().increment(Counter.READS_OF_READERS);
                if (reply.length > 0) {
                    answerCountsByReader.merge(reader, 1L, Long::sum);
                }
                isAnswered[0] = true;
            }

            @Override
            public void onRefused(Refusal refusal) {
                isAnswered[0] = true;
            }
        }));
        closeReadWhen(read, () -> isAnswered[0] || !reader.isRunning() || reader.getStartCount() != startCount);
    }

    /** The oracle executes an open read after every entry. */
    private void closeReadWhen(TrackedRead read, BooleanSupplier isOver) {
        context.events().schedule(POLL_NANOS, () -> {
            if (isOver.getAsBoolean()) {
                context.oracle().closeRead(read);
            } else {
                closeReadWhen(read, isOver);
            }
        });
    }

    private void scheduleFault() {
        context.events().schedule(context.drawLogUniform(50 * EventQueue.MILLISECOND, 2 * EventQueue.SECOND), () -> {
            if (hasFaults) {
                injectFault(context.drawElement(List.of(Fault.values())), context.drawElement(readers));
                scheduleFault();
            }
        });
    }

    private void injectFault(Fault fault, SimulatedReader reader) {
        reader.trace("fault=" + fault);
        context.counters().increment(Counter.READER_FAULTS);
        MemoryFileSystem disk = reader.getDisk();
        long durationNanos = context.drawLogUniform(10 * EventQueue.MILLISECOND, 4 * EventQueue.SECOND);
        switch (fault) {
            case CRASH -> {
                reader.kill();
                imagesByReader.put(reader, disk.copy());
            }
            case POWER_LOSS -> {
                reader.kill();
                disk.losePower();
            }
            case CRASH_IN_WRITE -> disk.crashAfter(context.drawLogUniform(1, 100));
            case ERASURE -> {
                reader.kill();
                disk.erase();
            }
            case OLD_DISK -> {
                reader.kill();
                disk.restore(
                        imagesByReader.getOrDefault(reader, disk.copy()),
                        context.drawElement(List.of(MemoryFileSystem.RestoreMode.values())));
            }
            case BIT_FLIP -> disk.flipRandomBit();
            case FULL_DISK -> disk.setCapacityBytes(disk.getUsedBytes() + context.drawLogUniform(1, 100_000));
            case PAUSE -> reader.pause(durationNanos);
            case STALL -> reader.stall(context.drawElement(List.of(ExecutorKind.values())), durationNanos);
            case PARTITION -> blockLinks(reader.getId());
            case NOISE -> cluster.getReaderNetwork().setNoise(new SimulatedNetwork.Noise(0.05, 0.05, 0.05));
            case HEALING -> cluster.getReaderNetwork().heal();
            case DIVERGENCE -> Divergence.inject(cluster, reader::corruptExecution, cluster.getMachines());
        }
        context.events().schedule(durationNanos, () -> {
            if (!reader.isRemoved()) {
                reader.start();
            }
        });
    }

    private void blockLinks(int readerId) {
        IntStream.concat(
                        cluster.getMachines().stream().mapToInt(SimulatedMachine::getId),
                        readers.stream().mapToInt(SimulatedReader::getId))
                .forEach(memberId -> {
                    if (context.drawChance(0.7)) {
                        cluster.getReaderNetwork().blockLink(readerId, memberId);
                    }
                    if (context.drawChance(0.5)) {
                        cluster.getReaderNetwork().blockLink(memberId, readerId);
                    }
                });
    }
}
