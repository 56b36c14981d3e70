package io.cinnabar.peers.jraft;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.Iterator;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.core.StateMachineAdapter;
import com.alipay.sofa.jraft.entity.LeaderChangeContext;
import com.alipay.sofa.jraft.error.RaftException;
import com.alipay.sofa.jraft.rpc.RpcContext;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import io.cinnabar.peers.replica.BatchFormat;
import io.cinnabar.peers.replica.ReplicaLifecycle;
import io.cinnabar.peers.replica.ReplicatedInventory;
import io.cinnabar.protocol.ByteWriter;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** SOFAJRaft's state machine. Its snapshots are copy-on-write, and are written while commands go on. */
final class InventoryApplier extends StateMachineAdapter {
    private static final Logger LOGGER = LoggerFactory.getLogger(InventoryApplier.class);
    private static final String SNAPSHOT_FILE = "inventory";
    private static final int BUFFER_BYTES = 4 << 20;

    private final ReplicatedInventory inventory;
    private final Runnable snapshotRequester;
    private volatile long term;
    private volatile long checkpointIndex;

    /** Refuses a batch that the library could not commit. {@link #onApply} answers the others. */
    record Completion(RpcContext context) implements Closure {
        @Override
        public void run(Status status) {
            context.sendResponse(BoltTransport.REFUSAL);
        }
    }

    InventoryApplier(ReplicatedInventory inventory, Runnable snapshotRequester) {
        this.inventory = inventory;
        this.snapshotRequester = snapshotRequester;
    }

    long getTerm() {
        return term;
    }

    long getCheckpointIndex() {
        return checkpointIndex;
    }

    @Override
    public void onApply(Iterator entries) {
        for (; entries.hasNext(); entries.next()) {
            ByteBuffer data = entries.getData();
            byte[] batch = new byte[data.remaining()];
            data.get(data.position(), batch);
            Closure done = entries.done();
            ByteWriter response =
                    inventory.applyBatch(batch, entries.getIndex(), BatchFormat.getTime(batch), done != null);
            if (done instanceof Completion(RpcContext context)) {
                context.sendResponse(response.toByteArray());
            }
            BatchFormat.Kind kind = BatchFormat.getKind(batch);
            if (kind == BatchFormat.Kind.CHECKPOINT || (kind == BatchFormat.Kind.LEADER_CHECKPOINT && done != null)) {
                snapshotRequester.run();
            }
        }
    }

    @Override
    public void onSnapshotSave(SnapshotWriter writer, Closure done) {
        LOGGER.info("taking a snapshot");
        ReplicatedInventory.OpenSnapshot snapshot = inventory.openSnapshot();
        Thread.ofPlatform().name("snapshot-writer").start(() -> {
            writeSnapshot(snapshot, Path.of(writer.getPath(), SNAPSHOT_FILE));
            writer.addFile(SNAPSHOT_FILE);
            done.run(Status.OK());
            checkpointIndex = snapshot.progress().index();
            LOGGER.info("took the snapshot at index={}", checkpointIndex);
        });
    }

    @Override
    public boolean onSnapshotLoad(SnapshotReader reader) {
        LOGGER.info("loading the snapshot");
        Path file = Path.of(reader.getPath(), SNAPSHOT_FILE);
        try (DataInputStream input =
                new DataInputStream(new BufferedInputStream(Files.newInputStream(file), BUFFER_BYTES))) {
            inventory.restore(input);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read the snapshot file=" + file, e);
        }
        checkpointIndex = inventory.getProgress().index();
        LOGGER.info("loaded the snapshot at index={}", checkpointIndex);
        return true;
    }

    @Override
    public void onLeaderStart(long newTerm) {
        term = newTerm;
    }

    @Override
    public void onStartFollowing(LeaderChangeContext context) {
        term = context.getTerm();
    }

    @Override
    public void onError(RaftException failure) {
        ReplicaLifecycle.haltProcess(failure);
    }

    /** Syncs each buffer: gigabytes of dirty pages, flushed at once, would delay the log's syncs for seconds. */
    private static void writeSnapshot(ReplicatedInventory.OpenSnapshot snapshot, Path file) {
        try (DataOutputStream output = new DataOutputStream(new BufferedOutputStream(
                Files.newOutputStream(file, StandardOpenOption.CREATE_NEW, StandardOpenOption.DSYNC), BUFFER_BYTES))) {
            snapshot.writeAndClose(output);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot write the snapshot file=" + file, e);
        }
    }
}
