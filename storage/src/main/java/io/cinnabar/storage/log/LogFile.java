package io.cinnabar.storage.log;

import io.cinnabar.protocol.Bytes;
import io.cinnabar.storage.SkipPoint;
import io.cinnabar.storage.file.DamagedFileException;
import io.cinnabar.storage.file.FileHandle;
import io.cinnabar.storage.file.FileSystem;
import io.cinnabar.storage.file.UnreadableFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * One file of the log: a header block, then batches of consecutive entries. A file without a header is a spare.
 * Thread-safe, with one writer.
 */
final class LogFile implements AutoCloseable {
    static final int FIRST_DATA_SECTOR = Sectors.PER_BLOCK;

    /** The distance in sectors at which a binary search ends, as scanning it costs about one more probe. */
    static final int SEARCH_STRIDE = 256;

    private static final String NAME_PREFIX = "log-";
    private static final int NAME_DIGIT_COUNT = 10;

    private final int number;
    private final FileHandle handle;
    private final BatchIndex batchIndex = new BatchIndex();

    private volatile @Nullable LogFileHeader header;
    private volatile int sectorCount;
    private volatile int endSector = FIRST_DATA_SECTOR;
    private volatile long lastIndex;
    private volatile boolean isDamaged;
    private volatile boolean hasReadFailed;
    private volatile boolean isClosed;

    private LogFile(int number, FileHandle handle) {
        this.number = number;
        this.handle = handle;
    }

    /** Opens a file without reading its header. */
    static LogFile open(FileSystem fileSystem, int number) {
        LogFile file = new LogFile(number, fileSystem.open(getName(number)));
        long sectorCount = file.handle.getSize() / FileSystem.SECTOR_BYTES;
        file.sectorCount = Sectors.alignDown((int) Math.min(sectorCount, Integer.MAX_VALUE));
        return file;
    }

    static String getName(int number) {
        String digits = Integer.toString(number);
        return NAME_PREFIX
                .concat("0".repeat(NAME_DIGIT_COUNT - digits.length()))
                .concat(digits);
    }

    /** Returns the numbers of the directory's log files in ascending order. */
    static List<Integer> listNumbers(FileSystem fileSystem) {
        List<Integer> numbers = new ArrayList<>();
        for (String name : fileSystem.listFiles()) {
            if (name.startsWith(NAME_PREFIX) && name.length() == NAME_PREFIX.length() + NAME_DIGIT_COUNT) {
                try {
                    numbers.add(Integer.parseUnsignedInt(name.substring(NAME_PREFIX.length())));
                } catch (NumberFormatException e) {
                    // Not a log file.
                }
            }
        }
        return numbers;
    }

    int getNumber() {
        return number;
    }

    boolean isSpare() {
        return header == null;
    }

    LogFileHeader getHeader() {
        return Objects.requireNonNull(header, "a spare file has no header");
    }

    long getFirstIndex() {
        return getHeader().firstIndex();
    }

    /** Returns the last index that is synced and not replaced by a newer file; may be below the first index. */
    long getLastIndex() {
        return lastIndex;
    }

    /** Returns the end of the synced batches. */
    int getEndSector() {
        return endSector;
    }

    void setEnd(int newEndSector, long newLastIndex) {
        endSector = newEndSector;
        lastIndex = newLastIndex;
    }

    void removeEntriesFrom(long index) {
        lastIndex = Math.min(lastIndex, index - 1);
    }

    int getSectorCount() {
        return sectorCount;
    }

    boolean isDamaged() {
        return isDamaged;
    }

    /** Returns whether the file is damaged or a read has failed, so that it should go once its entries are obsolete. */
    boolean isSuspect() {
        return isDamaged || hasReadFailed;
    }

    boolean isClosed() {
        return isClosed;
    }

    /** Withdraws {@link #reportDamage}, after the reported sectors were read again and are intact. */
    void clearDamage() {
        isDamaged = false;
    }

    /** Marks this file as damaged and returns the exception to throw. */
    DamagedFileException reportDamage(int sector, String reason) {
        isDamaged = true;
        return new DamagedFileException(handle.getPath(), Sectors.toBytes(sector), reason);
    }

    /** Reads the header, if this is not a spare file. Any one of its copies suffices. */
    void loadHeader() {
        Sectors sectors = read(0, FIRST_DATA_SECTOR + 1);
        boolean hasValidSector = false;
        for (int sector = 0; sector < FIRST_DATA_SECTOR; sector++) {
            hasValidSector |= sectors.isValid(sector);
            if (header == null && sectors.isLive(sector, number)) {
                byte[] payload = new byte[Sectors.PAYLOAD_BYTES];
                sectors.copyPayload(sector, 0, payload, 0, payload.length);
                header = LogFileHeader.decode(payload, handle.getPath());
            }
        }
        if (isSpare() && (!hasValidSector || sectors.isLive(FIRST_DATA_SECTOR, number))) {
            throw reportDamage(0, "no copy of the header is intact");
        }
        int expectedSectorCount = isSpare() ? sectorCount : getHeader().sectorCount();
        if (sectorCount < expectedSectorCount || expectedSectorCount <= FIRST_DATA_SECTOR) {
            throw reportDamage(sectorCount, "the file is truncated");
        }
        sectorCount = expectedSectorCount;
    }

    /** Makes every remaining sector of a truncated file readable. The file must not be written afterwards. */
    void includePartialBlock() {
        sectorCount = (int) Math.min(handle.getSize() / FileSystem.SECTOR_BYTES, sectorCount + Sectors.PER_BLOCK - 1L);
    }

    /**
     * Derives a header in memory from the first batch whose start is intact, and returns whether there is one. The header
     * does not say how this file continues older ones.
     */
    boolean deriveHeader() {
        int sector = findBatchSector(FIRST_DATA_SECTOR);
        if (sector >= sectorCount) {
            return false;
        }
        Sectors sectors = read(sector, sector + 1);
        byte[] indexBytes = new byte[Long.BYTES];
        sectors.copyPayload(sector, BatchReader.HEADER_BYTES, indexBytes, 0, indexBytes.length);
        long firstIndex = Bytes.getLong(indexBytes, 0) - sectors.getEntryOffset(sector);
        long resetTerm = firstIndex == 1 ? LogFileHeader.ORIGIN_TERM : LogFileHeader.NO_RESET;
        header = new LogFileHeader(firstIndex, 0, resetTerm, 0, sectorCount, SkipPoint.NONE);
        return true;
    }

    /** Returns the first batch that starts after {@code damagedSector}, or null. */
    @Nullable
    BatchLocation findBatchAfter(int damagedSector) {
        int sector = findBatchSector(damagedSector + 1);
        return sector < sectorCount ? readLocation(sector) : null;
    }

    private int findBatchSector(int fromSector) {
        return findSector(
                fromSector,
                (sectors, sector) -> sectors.isLive(sector, number) && sectors.getBatchStart(sector) == sector);
    }

    /** Returns the first matching sector from {@code fromSector} on, or the sector count. */
    int findSector(int fromSector, BiPredicate<Sectors, Integer> condition) {
        int sector = fromSector;
        while (sector < sectorCount) {
            int limitSector = Math.min(sectorCount, sector + Sectors.MAX_PER_WRITE);
            for (Sectors sectors = read(sector, limitSector); sector < limitSector; sector++) {
                if (condition.test(sectors, sector)) {
                    return sector;
                }
            }
        }
        return sectorCount;
    }

    /** Durably turns a spare file into the last file of the log. */
    void begin(long firstIndex, long commitIndex, long resetTerm, int previousEndSector, SkipPoint gapEnd) {
        writeHeader(new LogFileHeader(firstIndex, commitIndex, resetTerm, previousEndSector, sectorCount, gapEnd));
        lastIndex = firstIndex - 1;
    }

    /** Durably truncates a spare file to at most {@code maxBytes}. */
    void shrinkSpare(int maxBytes) {
        int maxSectorCount = Sectors.alignDown(maxBytes / FileSystem.SECTOR_BYTES);
        if (sectorCount > maxSectorCount) {
            handle.truncate(Sectors.toBytes(maxSectorCount));
            handle.sync();
            sectorCount = maxSectorCount;
        }
    }

    void eraseGapMarker() {
        writeHeader(getHeader().withoutGap());
    }

    /** Reads the blocks that hold the range into the calling thread's window. */
    Sectors read(int fromSector, int toSector) {
        Sectors sectors = Sectors.acquire(fromSector, toSector);
        long position = Sectors.toBytes(sectors.getFirstSector());
        try {
            sectors.invalidateFrom(UnreadableFileException.readWithRetry(
                    handle, position, () -> handle.read(position, sectors.getBytes(sectors.getEndSector()))));
        } catch (UnreadableFileException e) {
            hasReadFailed = true;
            throw e;
        }
        return sectors;
    }

    /** Durably writes the window up to the block boundary {@code toSector}, which may extend the file. */
    void write(Sectors sectors, int toSector) {
        handle.write(Sectors.toBytes(sectors.getFirstSector()), sectors.getBytes(toSector));
        handle.sync();
        if (toSector > sectorCount) {
            // A torn extension leaves holes that look like damage, so the header admits it only after its sync.
            writeHeader(getHeader().withSectorCount(toSector));
        }
    }

    void sync() {
        handle.sync();
    }

    /** Erases the remains of a torn write, which could otherwise be taken for part of a later write. */
    void eraseTornWrite(int tornEndSector) {
        if (tornEndSector > endSector) {
            Sectors sectors = read(endSector, tornEndSector);
            sectors.putEmpty(endSector, sectors.getEndSector());
            write(sectors, sectors.getEndSector());
        }
        handle.truncate(Sectors.toBytes(sectorCount));
        // The copies of the header differ if its write was torn.
        writeHeader(getHeader());
    }

    /** Durably removes what a failed write has left beyond the size in the header. Recycling would count it as valid. */
    void truncateExtension() {
        handle.truncate(Sectors.toBytes(sectorCount));
        handle.sync();
    }

    void recordLocation(BatchLocation location) {
        batchIndex.add(location);
    }

    /** Returns a batch that starts at or shortly before the stored entry {@code index}. */
    BatchLocation findBatch(long index) {
        BatchLocation best = findFloor(index);
        int low = best.sector();
        int high = findHigher(index).sector();
        while (high - low > SEARCH_STRIDE && estimateSector(index) - best.sector() > SEARCH_STRIDE) {
            int middle = (low + high) >>> 1;
            BatchLocation location = readLocation(middle);
            if (location != null) {
                recordLocation(location);
            }
            if (location != null && location.firstIndex() <= index) {
                best = location;
                low = middle;
            } else {
                high = middle;
            }
        }
        return best;
    }

    /** Estimates where the entry {@code index} starts, by interpolation between the nearest known batches. */
    int estimateSector(long index) {
        BatchLocation floor = findFloor(index);
        BatchLocation higher = findHigher(index);
        double fraction = (double) (index - floor.firstIndex()) / Math.max(1, higher.firstIndex() - floor.firstIndex());
        return floor.sector() + (int) (Math.min(1, fraction) * (higher.sector() - floor.sector()));
    }

    /** Returns the batch that contains {@code sector}, or null if the sector is not live. */
    @Nullable
    BatchLocation readLocation(int sector) {
        Sectors sectors = read(sector, sector + 1);
        if (!sectors.isLive(sector, number) || sectors.getBatchStart(sector) < FIRST_DATA_SECTOR) {
            return null;
        }
        return new BatchLocation(sectors.getBatchStart(sector), getFirstIndex() + sectors.getEntryOffset(sector));
    }

    /** Estimates the size of this file's entries in the inclusive range. */
    long estimateBytes(long fromIndex, long toIndex) {
        long first = Math.max(fromIndex, getFirstIndex());
        long last = Math.min(toIndex, lastIndex);
        return first > last
                ? 0
                : Math.max(1L, estimateSector(last + 1) - estimateSector(first)) * Sectors.PAYLOAD_BYTES;
    }

    @Override
    public void close() {
        isClosed = true;
        handle.close();
    }

    private BatchLocation findFloor(long index) {
        return batchIndex.findFloor(index, new BatchLocation(FIRST_DATA_SECTOR, getFirstIndex()));
    }

    private BatchLocation findHigher(long index) {
        return batchIndex.findHigher(index, new BatchLocation(endSector, lastIndex + 1));
    }

    private void writeHeader(LogFileHeader newHeader) {
        byte[] payload = newHeader.encode();
        Sectors sectors = Sectors.acquire(0, FIRST_DATA_SECTOR);
        for (int sector = 0; sector < FIRST_DATA_SECTOR; sector++) {
            sectors.putBatch(sector, payload, payload.length, number, sector, 0);
        }
        write(sectors, FIRST_DATA_SECTOR);
        header = newHeader;
        sectorCount = newHeader.sectorCount();
    }
}
