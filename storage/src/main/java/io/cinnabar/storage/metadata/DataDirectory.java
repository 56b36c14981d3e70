package io.cinnabar.storage.metadata;

import io.cinnabar.cluster.ClusterVersion;
import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.SoftwareVersion;
import io.cinnabar.protocol.VersionRange;
import io.cinnabar.storage.file.FileSystem;
import io.cinnabar.storage.file.FileSystem.DirectoryLock;
import io.cinnabar.storage.file.PinnedFileSystem;
import io.cinnabar.storage.file.StorageException;
import io.cinnabar.storage.file.UnreadableFileException;
import io.cinnabar.storage.log.Log;
import io.cinnabar.storage.log.OpenedLog;
import io.cinnabar.storage.metadata.StoredMetadata.RunState;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The exclusively locked data directory of one replica, and its metadata. Calls block and must not overlap. */
public final class DataDirectory implements AutoCloseable {
    /** An empty file, which says that the data must not be served without TLS and tokens. */
    public static final String TLS_MARKER_NAME = "tls-required";

    /** In any condition but {@code INTACT}, the first metadata that the replica writes must mark it as stale. */
    public enum Condition {
        INTACT,
        /** The files were copied or restored, so they may be out of date. */
        COPY,
        /** The identity, metadata or members file is damaged or missing. */
        DAMAGED,
        /** The directory held no data. The replica must recover from its peers. */
        EMPTY
    }

    public static final String LOCK_NAME = "lock";
    private static final String EMPTY_NAME = "empty.tmp";
    private static final String IDENTITY_NAME = "identity";
    private static final String MEMBERS_NAME = "members";
    private static final ChecksummedContent MEMBERS_FORMAT = new ChecksummedContent(0x424d_454d, 2);

    /** The file's version is the {@link ClusterVersion}: the latest format that the directory may store. */
    private static final int IDENTITY_MAGIC = 0x4e4e_4943;

    private static final int FIRST_IMAGE_VERSION = 3;

    /** Metadata of an earlier version has a members file beside it only if a machine was replaced. */
    private static final int FIRST_METADATA_VERSION_WITH_MEMBERS = 2;

    private static final int IDENTITY_BYTES = 2 * Long.BYTES + 2 * Integer.BYTES;

    private final FileSystem fileSystem;
    private final DirectoryIdentity identity;
    private final DirectoryLock lock;
    private final ClusterVersion clusterVersion;
    private final GuardedMetadata metadata;
    private final Condition condition;
    private final @Nullable String damage;
    private @Nullable StoredMetadata writtenMetadata;
    private boolean isStopped;
    private byte[] members;
    private boolean hasIdentityFile;

    /** That of the identity file, or of the one that will replace a missing file. */
    private int storedVersion;

    private boolean hasMembersFile;
    private boolean isMembersFileDamaged;

    private DataDirectory(FileSystem fileSystem, DirectoryIdentity identity, VersionRange release, DirectoryLock lock) {
        this.fileSystem = fileSystem;
        this.identity = identity;
        this.lock = lock;
        hasIdentityFile = verifyIdentity(fileSystem, identity, release);
        storedVersion = hasIdentityFile ? ChecksummedContent.readVersion(fileSystem, IDENTITY_NAME) : release.min();
        clusterVersion = new ClusterVersion(
                new VersionRange(Math.max(storedVersion, release.min()), release.max()), this::storeVersion);
        metadata = new GuardedMetadata(fileSystem, identity);
        MetadataFile.Generation stored = metadata.getOpened();
        hasMembersFile = fileSystem.exists(MEMBERS_NAME);
        ByteReader membersReader = hasMembersFile ? MEMBERS_FORMAT.read(fileSystem, MEMBERS_NAME) : null;
        isMembersFileDamaged = hasMembersFile ? membersReader == null : requiresMembersFile(stored.version());
        members = membersReader == null ? new byte[0] : membersReader.readBytes(membersReader.getRemaining());
        if (!hasIdentityFile && listDataFiles(fileSystem).isEmpty()) {
            condition = Condition.EMPTY;
        } else if (!hasIdentityFile || isMembersFileDamaged || stored.condition() == MetadataFile.Condition.DAMAGED) {
            condition = Condition.DAMAGED;
        } else {
            condition = Condition.INTACT;
        }
        String damagedName = isMembersFileDamaged ? MEMBERS_NAME : hasIdentityFile ? stored.name() : IDENTITY_NAME;
        damage = condition == Condition.DAMAGED
                ? "file=%s is damaged or missing".formatted(fileSystem.getPath(damagedName))
                : null;
        // After a process crash, the last seal of the metadata may be visible but not durable.
        fileSystem.syncDirectory();
    }

    /** Without the file, a replica would complete quorums with a process that it had fenced. */
    private boolean requiresMembersFile(int metadataVersion) {
        return identity.replicaCount() > 1 && metadataVersion >= FIRST_METADATA_VERSION_WITH_MEMBERS;
    }

    /**
     * Creates the directory of a replica of a new cluster: intact, with an empty log and empty metadata.
     *
     * @throws StorageException if the directory is not empty
     */
    public static void format(FileSystem fileSystem, DirectoryIdentity identity) {
        format(fileSystem, identity, SoftwareVersion.FORMAT_VERSIONS);
    }

    /** Is {@link #format(FileSystem, DirectoryIdentity)} by a release with other format versions. */
    public static void format(FileSystem fileSystem, DirectoryIdentity identity, VersionRange release) {
        requireEmpty(fileSystem);
        try (DirectoryLock _ = fileSystem.lock(LOCK_NAME)) {
            requireEmpty(fileSystem);
            writeIdentity(fileSystem, identity, release.max());
            Log.format(fileSystem);
            writeMembersFile(fileSystem, new byte[0]);
            new MetadataFile(fileSystem).write(StoredMetadata.NONE, _ -> {});
        }
    }

    /**
     * Locks and examines the directory. It creates at most the lock file.
     *
     * @throws StorageException if the directory is locked, belongs to another replica or has an unknown version
     */
    public static DataDirectory open(FileSystem fileSystem, DirectoryIdentity identity) {
        return open(fileSystem, identity, SoftwareVersion.FORMAT_VERSIONS);
    }

    /** Is {@link #open(FileSystem, DirectoryIdentity)} by a release with other format versions. */
    public static DataDirectory open(FileSystem fileSystem, DirectoryIdentity identity, VersionRange release) {
        if (!fileSystem.exists(LOCK_NAME)) {
            verifyIdentity(fileSystem, identity, release);
        }
        DirectoryLock lock = fileSystem.lock(LOCK_NAME);
        try {
            return new DataDirectory(fileSystem, identity, release, lock);
        } catch (RuntimeException e) {
            lock.close();
            throw e;
        }
    }

    /** Durably <b>empties a file</b> of a directory that is not open, so that the next start finds it damaged. */
    public static void emptyFile(FileSystem fileSystem, String name) {
        try (DirectoryLock _ = fileSystem.lock(LOCK_NAME)) {
            // Written elsewhere and renamed, since the file's own blocks are bad.
            fileSystem.create(EMPTY_NAME).close();
            fileSystem.rename(EMPTY_NAME, name);
            fileSystem.syncDirectory();
        }
    }

    /** Returns the condition at {@link #open}, refined by {@link #examineLog}. The log and the checkpoint have their own. */
    public Condition getCondition() {
        return condition == Condition.INTACT && getCopyCause() != null ? Condition.COPY : condition;
    }

    /** Describes why the files may be out of date. Is not null if the condition is {@code COPY}. */
    public @Nullable String getCopyCause() {
        return metadata.getCopyCause();
    }

    /**
     * Compares {@code log} with the last entry that the replica could acknowledge, where that is known. A log that holds it
     * makes a change of owner or mode harmless. One that lacks it was rolled back, unless {@code hasOtherDamage}.
     */
    public void examineLog(OpenedLog log, boolean hasOtherDamage) {
        metadata.examineLog(log, hasOtherDamage);
    }

    /** Records the log's last synced entry, whose {@code term} is 0 if unknown, before its acknowledgement. Never blocks. */
    public void recordSyncedEntry(long index, long term) {
        metadata.getSyncRecord().setEntry(new EntryId(index, term));
    }

    /** Precedes a write that may end the log at {@code maxIndex}, on the thread of {@link #recordSyncedEntry}. */
    public void limitSyncedEntry(long maxIndex) {
        if (metadata.getSyncRecord().getEntry().index() > maxIndex) {
            recordSyncedEntry(maxIndex, EntryId.ANY_TERM);
        }
    }

    /** Names the file if the condition is {@code DAMAGED}. */
    public @Nullable String getDamage() {
        return damage;
    }

    public ClusterVersion getClusterVersion() {
        return clusterVersion;
    }

    /** Returns whether the directory's version is below all that this release writes. */
    public synchronized boolean isOutdated() {
        return storedVersion < clusterVersion.getCurrent();
    }

    /** Returns whether release 0.1 wrote the directory, so that only the migration can read its state. */
    public synchronized boolean needsConversion() {
        return storedVersion < FIRST_IMAGE_VERSION;
    }

    /** Durably makes earlier releases refuse an {@linkplain #isOutdated outdated} directory. It precedes any write. */
    public void raiseVersion() {
        storeVersion(clusterVersion.getCurrent());
    }

    /** A missing identity file is evidence of damage, so it waits for the metadata, which precedes every entry. */
    private synchronized void storeVersion(int version) {
        if (hasIdentityFile) {
            writeIdentity(fileSystem, identity, version);
        }
        storedVersion = version;
    }

    /** Returns the metadata at the time of {@link #open}: empty if it is lost or has not been written yet. */
    public byte[] getMetadata() {
        return metadata.getOpened().metadata().content();
    }

    /** Describes the damage if a log that ends at {@code lastIndex} is older than the metadata, which would vouch for it. */
    public @Nullable String findOutdatedLog(long lastIndex) {
        long syncedIndex = metadata.getOpened().metadata().syncedEntry().index();
        return lastIndex >= syncedIndex
                ? null
                : "the log ends at index=%d, but file=%s was written when it held index=%d"
                        .formatted(
                                lastIndex,
                                fileSystem.getPath(metadata.getOpened().name()),
                                syncedIndex);
    }

    /** Describes the proof, if any, that the directory lacks an entry or a generation that it had synced. */
    public @Nullable String getRollback() {
        return metadata.getRollback();
    }

    /** Durably replaces the metadata of a replica that is not running, without a claim about its log. */
    public void writeMetadata(byte[] content) {
        storeMetadata(new StoredMetadata(content, RunState.STOPPED, EntryId.ORIGIN));
    }

    /** Durably replaces the metadata of a running replica, whose log is durable through {@code storedCommitIndex}. */
    public void writeMetadata(byte[] content, long storedCommitIndex) {
        storeMetadata(new StoredMetadata(content, RunState.RUNNING, new EntryId(storedCommitIndex, EntryId.ANY_TERM)));
    }

    /** Is {@link #writeMetadata(byte[])}, and makes the next start ignore all evidence of an earlier rollback. */
    public void writeForcedMetadata(byte[] content) {
        if (isOutdated()) {
            raiseVersion();
        }
        storeMetadata(new StoredMetadata(content, RunState.FORCED, EntryId.ORIGIN));
    }

    /**
     * Begins a new generation, which ends the proofs that earlier runs left. It follows {@link #examineLog}, and precedes
     * every acknowledgement. In any condition but {@code INTACT}, the write that marks the replica as stale does that.
     */
    public void markRunning() {
        if (getCondition() == Condition.INTACT) {
            StoredMetadata stored = metadata.getOpened().metadata();
            // The last entry of a stopped replica may be uncommitted, so the new run may truncate it.
            writeMetadata(
                    stored.content(),
                    stored.runState() == RunState.RUNNING ? stored.syncedEntry().index() : 0);
        }
    }

    /** Stores the last synced entry of a replica that can no longer send anything. Later metadata is discarded. */
    public synchronized void markStopped() {
        if (writtenMetadata != null) {
            storeMetadata(new StoredMetadata(
                    writtenMetadata.content(),
                    RunState.STOPPED,
                    metadata.getSyncRecord().getEntry()));
        }
        isStopped = true;
    }

    /** Other damaged files are repaired only afterwards, as they are the evidence. */
    private synchronized void storeMetadata(StoredMetadata stored) {
        if (isStopped) {
            return;
        }
        if (!hasMembersFile && !isMembersFileDamaged) {
            writeMembers(members);
        }
        metadata.write(stored);
        writtenMetadata = stored;
        if (!hasIdentityFile) {
            writeIdentity(fileSystem, identity, storedVersion);
            hasIdentityFile = true;
        }
        if (isMembersFileDamaged) {
            writeMembersFile(fileSystem, members);
            hasMembersFile = true;
            isMembersFileDamaged = false;
        }
    }

    /** Returns the last content of {@link #writeMembers}: empty if there is none, or if it is lost. */
    public synchronized byte[] getMembers() {
        return members;
    }

    /**
     * Durably replaces the opaque record of replaced machines. May overlap with {@link #writeMetadata}. A damaged file
     * is replaced only after the next metadata, so that a start before then is stale too.
     */
    public synchronized void writeMembers(byte[] content) {
        members = content;
        if (!isMembersFileDamaged) {
            writeMembersFile(fileSystem, content);
            hasMembersFile = true;
        }
    }

    private static void writeMembersFile(FileSystem fileSystem, byte[] content) {
        new SpareFiles(fileSystem)
                .replaceFile(
                        MEMBERS_NAME,
                        MEMBERS_FORMAT.finish(MEMBERS_FORMAT.begin().writeBytes(content)));
    }

    /** Releases the lock. */
    @Override
    public void close() {
        lock.close();
    }

    private static void requireEmpty(FileSystem fileSystem) {
        List<String> names = listDataFiles(fileSystem);
        if (!names.isEmpty()) {
            throw new StorageException("directory=%s cannot be formatted: it contains file=%s"
                    .formatted(fileSystem.getDirectoryPath(), names.getFirst()));
        }
    }

    private static List<String> listDataFiles(FileSystem fileSystem) {
        return fileSystem.listFiles().stream()
                .filter(name -> !name.equals(LOCK_NAME) && !name.equals(MEMBERS_NAME) && !name.equals(TLS_MARKER_NAME))
                .toList();
    }

    private static void writeIdentity(FileSystem fileSystem, DirectoryIdentity identity, int version) {
        ChecksummedContent format = new ChecksummedContent(IDENTITY_MAGIC, version);
        new SpareFiles(fileSystem)
                .replaceFile(IDENTITY_NAME, format.finish(format.begin().writeBytes(encodeIdentity(identity))));
    }

    /** Returns the body of the identity file, or null if it is damaged or missing. */
    private static @Nullable ByteReader readIdentityFile(FileSystem fileSystem, VersionRange release) {
        ByteReader reader = fileSystem.exists(IDENTITY_NAME)
                ? new ChecksummedContent(IDENTITY_MAGIC, release.max()).read(fileSystem, IDENTITY_NAME)
                : null;
        return reader != null && reader.getRemaining() == IDENTITY_BYTES ? reader : null;
    }

    private static byte[] encodeIdentity(DirectoryIdentity identity) {
        return new ByteWriter(IDENTITY_BYTES)
                .writeLong(identity.clusterId().getMostSignificantBits())
                .writeLong(identity.clusterId().getLeastSignificantBits())
                .writeInt(identity.replicaId())
                .writeInt(identity.replicaCount())
                .finish();
    }

    /** Returns false if the identity file is damaged or missing, and throws if it names another replica. */
    private static boolean verifyIdentity(FileSystem fileSystem, DirectoryIdentity expected, VersionRange release) {
        return verifyIdentityPrefix(fileSystem, expected, release, IDENTITY_BYTES);
    }

    /** Throws if an intact, readable identity file names another cluster. Needs no lock and no write access. */
    public static void verifyCluster(Path directory, DirectoryIdentity expected) {
        try (PinnedFileSystem view = new PinnedFileSystem(directory)) {
            view.tryPinFile(IDENTITY_NAME);
            verifyIdentityPrefix(view, expected, SoftwareVersion.FORMAT_VERSIONS, 2 * Long.BYTES);
        } catch (UnreadableFileException _) {
            // Like a damaged identity, it must not prevent the last backup of a failing disk.
        }
    }

    private static boolean verifyIdentityPrefix(
            FileSystem fileSystem, DirectoryIdentity expected, VersionRange release, int byteCount) {
        ByteReader reader = readIdentityFile(fileSystem, release);
        if (reader == null) {
            return false;
        }
        byte[] expectedBytes = encodeIdentity(expected);
        byte[] actualBytes = reader.readBytes(IDENTITY_BYTES);
        if (!Arrays.equals(expectedBytes, 0, byteCount, actualBytes, 0, byteCount)) {
            throw new StorageException("directory=%s belongs to another replica: expected %s; actual %s"
                    .formatted(
                            fileSystem.getDirectoryPath(),
                            describeIdentity(expectedBytes),
                            describeIdentity(actualBytes)));
        }
        return true;
    }

    /** Returns the stored identity, or null if its file is damaged or missing. Needs no lock and no write access. */
    public static @Nullable DirectoryIdentity readIdentity(FileSystem fileSystem) {
        ByteReader reader = readIdentityFile(fileSystem, SoftwareVersion.FORMAT_VERSIONS);
        return reader == null
                ? null
                : new DirectoryIdentity(
                        new UUID(reader.readLong(), reader.readLong()), reader.readInt(), reader.readInt());
    }

    /** Returns the content of each intact and readable metadata file. Needs no lock and no write access. */
    public static List<byte[]> readAllGenerations(FileSystem fileSystem) {
        return new MetadataFile(fileSystem).readAllContents();
    }

    /** Is true after a restore over existing files, and during or after an interrupted write of the metadata. */
    public static boolean hasSeveralGenerations(FileSystem fileSystem) {
        return new MetadataFile(fileSystem).hasSeveralGenerations();
    }

    private static String describeIdentity(byte[] encodedIdentity) {
        ByteReader reader = new ByteReader(encodedIdentity);
        return "clusterId=%s, replicaId=%d, replicaCount=%d"
                .formatted(new UUID(reader.readLong(), reader.readLong()), reader.readInt(), reader.readInt());
    }
}
