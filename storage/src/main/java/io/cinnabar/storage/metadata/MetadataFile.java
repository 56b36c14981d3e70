package io.cinnabar.storage.metadata;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.storage.file.FileIdentity;
import io.cinnabar.storage.file.FileSystem;
import io.cinnabar.storage.file.UnreadableFileException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * One small value that is replaced atomically. Calls block and must not overlap.
 *
 * <p>Each generation is a new file {@code metadata-N} that records its own inode and birth time, which reveals the
 * restore of an earlier file. Overwriting the current file with its own bytes alters only the change time. A file cannot
 * contain that, so the name of an empty seal file does. A file without a seal was never acknowledged.
 */
final class MetadataFile {
    enum Condition {
        INTACT,
        /** The inode is the original, but it was overwritten, or its owner, mode or link count has changed. */
        CHANGED,
        /** The content of this or another generation is not in the file that it was written to. */
        COPY,
        /** The file is damaged or absent. */
        DAMAGED
    }

    /** One generation as {@link #read} found it. */
    record Generation(String name, Condition condition, int version, boolean hasBirthTime, StoredMetadata metadata) {
        long getNumber() {
            return parseNumber(name);
        }
    }

    /** Also the name of generation 0, which is the only file up to version 2. */
    private static final String NAME_PREFIX = "metadata";

    private static final String SEAL_INFIX = ".seal-";
    private static final Pattern NAME_PATTERN = Pattern.compile("metadata(?:-(\\d{1,18}))?(?:\\.seal-.*|\\.tmp)?");
    private static final ChecksummedContent FORMAT = new ChecksummedContent(0x4154_454d, StoredMetadata.VERSION);

    private final FileSystem fileSystem;
    private final SpareFiles spareFiles;

    /** The files and seals that the next write makes obsolete, in ascending order of generation. */
    private List<String> names;

    /** The last generation whose file {@link #write} has created, even if that call then failed. */
    private long lastCreatedNumber;

    MetadataFile(FileSystem fileSystem) {
        this.fileSystem = fileSystem;
        spareFiles = new SpareFiles(fileSystem);
        names = fileSystem.listFiles().stream()
                .filter(NAME_PATTERN.asMatchPredicate())
                .sorted(Comparator.comparingLong(MetadataFile::parseNumber))
                .toList();
    }

    /** Returns the last sealed generation or, if no generation has a seal, the last one. */
    Generation read() {
        List<Generation> generations =
                listGenerationNames().stream().map(this::readGeneration).toList();
        if (generations.isEmpty()) {
            return createDamaged(NAME_PREFIX + "-" + getLastNumber());
        }
        Generation current = generations.getLast();
        // A restore that deletes nothing leaves the current generation untouched beside the restored one.
        boolean hasCopy = generations.stream().anyMatch(generation -> generation.condition() == Condition.COPY);
        return hasCopy && current.condition() != Condition.DAMAGED
                ? new Generation(
                        current.name(), Condition.COPY, current.version(), current.hasBirthTime(), current.metadata())
                : current;
    }

    /**
     * Returns the number of the new generation when it is durable. A crash or a failure leaves the old or the new one.
     *
     * @param beforeSeal receives that number when the file exists, and before it can become current
     */
    long write(StoredMetadata metadata, LongConsumer beforeSeal) {
        long number = getLastNumber() + 1;
        String name = NAME_PREFIX + "-" + number;
        boolean isRetry = number == lastCreatedNumber;
        spareFiles.writeFile(name, () -> {
            lastCreatedNumber = number;
            FileIdentity identity = fileSystem.getIdentity(name);
            return FORMAT.finish(
                    metadata.encode(FORMAT.begin().writeLong(identity.inode()).writeLong(identity.birthTimeNanos())));
        });
        if (isRetry) {
            // Otherwise a power loss could keep the seal together with the failed attempt's file of the same name.
            fileSystem.syncDirectory();
        }
        beforeSeal.accept(number);
        String sealName = formatSealName(name, fileSystem.getIdentity(name));
        spareFiles.createMarker(sealName);
        fileSystem.syncDirectory();
        List<String> obsoleteNames = names;
        names = List.of(name, sealName);
        obsoleteNames.forEach(spareFiles::discardFile);
        return number;
    }

    /** Omits the damaged and unreadable generations. It compares no inodes, which a read-only view lacks. */
    List<byte[]> readAllContents() {
        List<byte[]> contents = new ArrayList<>();
        for (String name : listGenerationNames()) {
            try {
                ByteReader reader = FORMAT.read(fileSystem, name);
                if (reader != null) {
                    reader.readBytes(2 * Long.BYTES);
                    contents.add(StoredMetadata.decode(reader, ChecksummedContent.readVersion(fileSystem, name))
                            .content());
                }
            } catch (UnreadableFileException _) {
                // Like damage, it must not prevent the last backup of a failing disk.
            }
        }
        return contents;
    }

    /** One generation has a file and a seal. A restored file of the same name adds its own seal. */
    boolean hasSeveralGenerations() {
        return names.size() > 2;
    }

    /** The current generation is last. */
    private List<String> listGenerationNames() {
        return names.stream()
                .filter(name -> !name.contains("."))
                .sorted(Comparator.comparing(this::hasSeal))
                .toList();
    }

    private Generation readGeneration(String name) {
        ByteReader reader = FORMAT.read(fileSystem, name);
        if (reader == null) {
            return createDamaged(name);
        }
        FileIdentity identity = fileSystem.getIdentity(name);
        long inode = reader.readLong();
        long birthTimeNanos = reader.readLong();
        Condition condition = Condition.COPY;
        if (identity.inode() == inode && identity.birthTimeNanos() == birthTimeNanos) {
            condition = names.contains(formatSealName(name, identity)) ? Condition.INTACT : Condition.CHANGED;
        }
        int version = ChecksummedContent.readVersion(fileSystem, name);
        return new Generation(name, condition, version, birthTimeNanos != 0, StoredMetadata.decode(reader, version));
    }

    private static Generation createDamaged(String name) {
        return new Generation(name, Condition.DAMAGED, 0, false, StoredMetadata.NONE);
    }

    private boolean hasSeal(String name) {
        return names.stream().anyMatch(sealName -> sealName.startsWith(name + SEAL_INFIX));
    }

    private long getLastNumber() {
        return names.isEmpty() ? 0 : parseNumber(names.getLast());
    }

    private static long parseNumber(String name) {
        Matcher matcher = NAME_PATTERN.matcher(name);
        return matcher.matches() && matcher.group(1) != null ? Long.parseLong(matcher.group(1)) : 0;
    }

    private static String formatSealName(String name, FileIdentity identity) {
        return name + SEAL_INFIX + Long.toHexString(identity.inode()) + "-"
                + Long.toHexString(identity.birthTimeNanos()) + "-" + Long.toHexString(identity.changeTimeNanos());
    }
}
