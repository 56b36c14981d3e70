package io.cinnabar.inventory.state;

import io.cinnabar.engine.image.Image;
import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.inventory.Quota;
import io.cinnabar.protocol.inventory.Rejection.Cause;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A departure's quotas, at the end of its root block, so that a departure without any has no byte of it. A line refers to a
 * row by its number, from 1, which stays the same until the quota is removed.
 *
 * <pre>
 * i32 row count, then per row
 *   0  i32  the hash code of the name
 *   4  i32  the limit
 *   8  i8   the class index, or one of the constants
 *   9  u8   the length of the encoded {@link Quota}, or 0 in a free row
 *  10       that encoding
 * 112  i32  per leg: the sold and held tickets
 * </pre>
 */
public final class QuotaTable {
    public static final int NOT_FOUND = 0;

    // In place of a class index. A later definition may lack the class, and then no line can take the quota.
    private static final int MISSING_CLASS = -1;
    private static final int ANY_CLASS = -2;
    private static final int WITHOUT_SEAT = -3;

    private static final int LIMIT_OFFSET = 4;
    private static final int CLASS_OFFSET = 8;
    private static final int LENGTH_OFFSET = 9;
    private static final int ENCODING_OFFSET = 10;
    private static final int COUNTS_OFFSET = 112;

    private final StoredDeparture departure;
    private final DepartureHeader header;

    QuotaTable(StoredDeparture departure, DepartureHeader header) {
        this.departure = departure;
        this.header = header;
    }

    /** Returns the number of the quota, or {@link #NOT_FOUND}. */
    public int findQuota(String name) {
        for (int number = getRowCount(); number > 0; number--) {
            if (departure.image.getInt(locateRow(number)) == name.hashCode()
                    && isInUse(number)
                    && readQuota(number).name().equals(name)) {
                return number;
            }
        }
        return NOT_FOUND;
    }

    /** Returns why {@code line}, which has its seats and its quota's number, cannot take its tickets, or null. */
    public @Nullable Cause checkLine(Line line) {
        int row = locateRow(line.getQuotaNumber());
        int classIndex = departure.image.getByte(row + CLASS_OFFSET);
        boolean isApplicable = (classIndex == WITHOUT_SEAT) == (line.seatCount == 0);
        for (int index = 0; index < line.seatCount && classIndex != ANY_CLASS; index++) {
            isApplicable &= header.getClassIndex(Line.getCoachIndex(line.seats[index])) == classIndex;
        }
        if (!isApplicable) {
            return Cause.QUOTA_NOT_APPLICABLE;
        }
        int maxUsedCount = departure.image.getInt(row + LIMIT_OFFSET) - line.countTickets();
        for (int leg = line.fromStop; leg < line.toStop; leg++) {
            if (departure.image.getInt(locateCount(row, leg)) > maxUsedCount) {
                return Cause.QUOTA_EXHAUSTED;
            }
        }
        return null;
    }

    /** Returns a modifiable map of the quotas by number. */
    public SortedMap<Integer, Quota> readQuotas() {
        SortedMap<Integer, Quota> quotas = new TreeMap<>();
        for (int number = getRowCount(); number > 0; number--) {
            if (isInUse(number)) {
                quotas.put(number, readQuota(number));
            }
        }
        return quotas;
    }

    /** Returns the quotas by name. */
    public List<Quota> listQuotas() {
        return readQuotas().values().stream()
                .sorted(Comparator.comparing(Quota::name))
                .toList();
    }

    /** Returns the quotas by name, without the tickets of expired holds. It writes no state. */
    public List<Quota.Usage> listUsages() {
        if (!header.hasQuotas()) {
            return List.of();
        }
        int[][] usedCounts = readUsedCounts();
        departure.getBookings().forEachExpiredLine(line -> {
            for (int leg = line.fromStop; leg < line.toStop; leg++) {
                usedCounts[line.getQuotaNumber()][leg] -= line.countTickets();
            }
        });
        List<Quota.Usage> usages = new ArrayList<>();
        readQuotas()
                .forEach((number, quota) -> usages.add(new Quota.Usage(
                        quota, Arrays.stream(usedCounts[number]).boxed().toList())));
        usages.sort(Comparator.comparing(usage -> usage.quota().name()));
        return usages;
    }

    /** Replaces the table. A number that stays keeps its tickets, and any other must have none. */
    public void writeQuotas(SortedMap<Integer, Quota> quotas, List<String> classes) {
        int[][] usedCounts = readUsedCounts();
        int rowCount = quotas.isEmpty() ? 0 : quotas.lastKey();
        if (rowCount != getRowCount()) {
            int keptBytes = locateTable() - departure.root;
            departure.resizeRoot(keptBytes + getByteCount(rowCount), keptBytes);
            header.setHasQuotas(rowCount > 0);
        }
        if (rowCount > 0) {
            departure.image.clearBytes(locateTable(), getByteCount(rowCount));
            departure.image.putInt(locateTable(), rowCount);
        }
        quotas.forEach((number, quota) -> {
            int row = locateRow(number);
            writeRow(row, quota, classes);
            for (int leg = 0; number < usedCounts.length && leg < header.getLegCount(); leg++) {
                departure.image.putInt(locateCount(row, leg), usedCounts[number][leg]);
            }
        });
    }

    /** Returns whether the partition has room for a table with {@code rowCount} rows. */
    public boolean hasCapacityFor(int rowCount) {
        return rowCount <= getRowCount()
                || !departure.isImageFullFor(locateTable() - departure.root + getByteCount(rowCount));
    }

    Quota readQuota(int number) {
        int row = locateRow(number);
        byte[] encoded = new byte[departure.image.getUnsignedByte(row + LENGTH_OFFSET)];
        departure.image.getBytes(row + ENCODING_OFFSET, encoded, 0, encoded.length);
        return Quota.read(new ByteReader(encoded));
    }

    /** {@code sign} is 1 to take the line's tickets, and -1 to return them. */
    void addTickets(Line line, int sign) {
        if (line.getQuotaNumber() != NOT_FOUND) {
            int row = locateRow(line.getQuotaNumber());
            for (int leg = line.fromStop; leg < line.toStop; leg++) {
                departure.image.addInt(locateCount(row, leg), sign * line.countTickets());
            }
        }
    }

    private void writeRow(int row, Quota quota, List<String> classes) {
        int classIndex = quota.withoutSeat() ? WITHOUT_SEAT : ANY_CLASS;
        if (quota.travelClass() != null) {
            classIndex = classes.contains(quota.travelClass()) ? classes.indexOf(quota.travelClass()) : MISSING_CLASS;
        }
        ByteWriter encoded = new ByteWriter();
        quota.write(encoded);
        Image image = departure.image;
        image.putInt(row, quota.name().hashCode());
        image.putInt(row + LIMIT_OFFSET, quota.limit());
        image.putByte(row + CLASS_OFFSET, (byte) classIndex);
        image.putByte(row + LENGTH_OFFSET, (byte) encoded.getLength());
        image.putBytes(row + ENCODING_OFFSET, encoded.getArray(), 0, encoded.getLength());
    }

    /** Returns the counts by number and leg. Those at {@link #NOT_FOUND} are 0. */
    private int[][] readUsedCounts() {
        int[][] counts = new int[getRowCount() + 1][header.getLegCount()];
        for (int number = 1; number < counts.length; number++) {
            int row = locateRow(number);
            Arrays.setAll(counts[number], leg -> departure.image.getInt(locateCount(row, leg)));
        }
        return counts;
    }

    private boolean isInUse(int number) {
        return departure.image.getByte(locateRow(number) + LENGTH_OFFSET) != 0;
    }

    private int getRowCount() {
        return header.hasQuotas() ? departure.image.getInt(locateTable()) : 0;
    }

    private int getByteCount(int rowCount) {
        return rowCount == 0 ? 0 : Integer.BYTES + rowCount * getRowBytes();
    }

    private int getRowBytes() {
        return COUNTS_OFFSET + header.getLegCount() * Integer.BYTES;
    }

    private int locateTable() {
        return departure.getLayout().getEnd();
    }

    private int locateRow(int number) {
        return locateTable() + Integer.BYTES + (number - 1) * getRowBytes();
    }

    private static int locateCount(int row, int leg) {
        return row + COUNTS_OFFSET + leg * Integer.BYTES;
    }
}
