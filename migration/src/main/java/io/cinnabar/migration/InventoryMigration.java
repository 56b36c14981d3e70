package io.cinnabar.migration;

import io.cinnabar.protocol.MalformedMessageException;
import io.cinnabar.replica.storage.Migration;
import io.cinnabar.storage.LogEntry;
import io.cinnabar.storage.LogPoint;
import io.cinnabar.storage.file.DamagedFileException;
import io.cinnabar.storage.file.FileSystem;
import io.cinnabar.storage.file.StorageException;
import io.cinnabar.storage.file.UnreadableFileException;
import io.cinnabar.storage.log.OpenedLog;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** The files that release 0.1 of the inventory left in a data directory, if any. */
public final class InventoryMigration implements Migration {
    private static final String OTHER_NAMES_PATTERN = "checkpoint\\.(progress|suspect|tmp)";
    private static final int LOG_READ_BYTES = 4 << 20;

    private final FileSystem fileSystem;
    private final int maxTableBytes;

    /** What {@link #checkLog} has replayed, so that the first conversion need not repeat it. */
    private final AtomicReference<@Nullable Conversion> checkedConversion = new AtomicReference<>();

    private LogPoint point = LogPoint.ORIGIN;
    private @Nullable DamagedFileException damage;

    /** Reads the old manifest, with blocking I/O. The caller must have locked the directory. */
    public InventoryMigration(FileSystem fileSystem) {
        this(fileSystem, CapacityGuard.MAX_TABLE_BYTES);
    }

    InventoryMigration(FileSystem fileSystem, int maxTableBytes) {
        this.fileSystem = fileSystem;
        this.maxTableBytes = maxTableBytes;
        try {
            if (hasOldCheckpoint(fileSystem)) {
                point = new OldManifest(fileSystem).getPoint();
            }
        } catch (UnreadableFileException e) {
            throw e;
        } catch (DamagedFileException e) {
            damage = e;
        }
    }

    public static boolean hasOldCheckpoint(FileSystem fileSystem) {
        return fileSystem.exists(OldManifest.NAME);
    }

    /** Returns the files of the old checkpoint. */
    public static List<String> listFileNames(FileSystem fileSystem) {
        return fileSystem.listFiles().stream()
                .filter(name -> name.equals(OldManifest.NAME) || name.matches(OldDataFiles.NAME_PATTERN))
                .toList();
    }

    @Override
    public LogPoint getPoint() {
        return point;
    }

    @Override
    public @Nullable DamagedFileException getDamage() {
        return damage;
    }

    @Override
    public void verifyCheckpoint() {
        if (point.index() == 0) {
            return;
        }
        try (OldCheckpoint checkpoint = new OldCheckpoint(fileSystem)) {
            checkpoint.verifyExtents();
        } catch (UnreadableFileException e) {
            throw e;
        } catch (DamagedFileException e) {
            damage = e;
            point = LogPoint.ORIGIN;
        }
    }

    @Override
    public void checkLog(OpenedLog log) {
        InventoryConversion conversion = createConversion();
        try {
            replayLog(log, conversion);
            checkedConversion.set(conversion);
        } catch (UnreadableFileException e) {
            throw e;
        } catch (DamagedFileException e) {
            // The conversion finds it again, and the replica is then repaired from its peers.
        } catch (UncertainReplayException e) {
            throw new StorageException(
                    ("directory=%s cannot be upgraded yet, and is unchanged: %s. Start release 0.1 on it again, stop all"
                                    + " clients, run `cinnabar checkpoint`, and then upgrade")
                            .formatted(fileSystem.getDirectoryPath(), e.getMessage()),
                    e);
        } catch (MalformedMessageException e) {
            throw new StorageException(
                    "directory=%s cannot be upgraded, and is unchanged: its state is not a seat inventory: %s"
                            .formatted(fileSystem.getDirectoryPath(), e.getMessage()),
                    e);
        } finally {
            if (checkedConversion.get() == null) {
                conversion.close();
            }
        }
    }

    @Override
    public Conversion startConversion() {
        Conversion conversion = checkedConversion.getAndSet(null);
        return conversion == null ? createConversion() : conversion;
    }

    @Override
    public void deleteFiles() {
        close();
        if (hasOldCheckpoint(fileSystem)) {
            fileSystem.delete(OldManifest.NAME);
            fileSystem.syncDirectory();
        }
        for (String name : fileSystem.listFiles()) {
            if (name.matches(OldDataFiles.NAME_PATTERN) || name.matches(OTHER_NAMES_PATTERN)) {
                fileSystem.deleteUnused(name);
            }
        }
    }

    @Override
    public void close() {
        Conversion conversion = checkedConversion.getAndSet(null);
        if (conversion != null) {
            conversion.close();
        }
    }

    private InventoryConversion createConversion() {
        return new InventoryConversion(
                point.index() == 0 ? OldState.EMPTY : new OldCheckpoint(fileSystem), maxTableBytes);
    }

    private void replayLog(OpenedLog log, InventoryConversion conversion) {
        for (long index = point.index() + 1; index <= log.committedIndex(); ) {
            List<LogEntry> entries =
                    log.log().read(index, log.committedIndex(), LOG_READ_BYTES).decode();
            if (entries.isEmpty()) {
                return;
            }
            entries.forEach(conversion::replayEntry);
            index += entries.size();
        }
        conversion.requireRoomFor(log.tail());
    }
}
