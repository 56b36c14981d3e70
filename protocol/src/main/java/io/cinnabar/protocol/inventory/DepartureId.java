package io.cinnabar.protocol.inventory;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Hashes;
import java.nio.charset.StandardCharsets;
import java.time.LocalDate;
import org.jspecify.annotations.Nullable;

/** A train number on a service date. Not a record, because it caches its segment key. */
public final class DepartureId implements Comparable<DepartureId> {
    private static final long MIN_EPOCH_DAY = LocalDate.of(1, 1, 1).toEpochDay();
    private static final long MAX_EPOCH_DAY = LocalDate.of(9999, 12, 31).toEpochDay();

    private final String train;
    private final LocalDate serviceDate;
    private final long segmentKey;

    public DepartureId(String train, LocalDate serviceDate) {
        Limits.checkLabel("train", train);
        checkDate("epoch day of serviceDate", serviceDate);
        this.train = train;
        this.serviceDate = serviceDate;
        long hash = serviceDate.toEpochDay();
        for (byte trainByte : train.getBytes(StandardCharsets.UTF_8)) {
            hash = Hashes.hashId(hash, 0x100 | Byte.toUnsignedInt(trainByte));
        }
        this.segmentKey = hash;
    }

    public String getTrain() {
        return train;
    }

    public LocalDate getServiceDate() {
        return serviceDate;
    }

    public long getSegmentKey() {
        return segmentKey;
    }

    static void checkDate(String name, LocalDate date) {
        Limits.checkRange(name, date.toEpochDay(), MIN_EPOCH_DAY, MAX_EPOCH_DAY);
    }

    void write(ByteWriter writer) {
        writer.writeString(train).writeInt((int) serviceDate.toEpochDay());
    }

    public static DepartureId read(ByteReader reader) {
        return new DepartureId(reader.readString(), LocalDate.ofEpochDay(reader.readInt()));
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof DepartureId id && train.equals(id.train) && serviceDate.equals(id.serviceDate);
    }

    /** Orders by service date and train, which also keeps a hash table of colliding ids logarithmic. */
    @Override
    public int compareTo(DepartureId other) {
        int order = getServiceDate().compareTo(other.getServiceDate());
        return order != 0 ? order : getTrain().compareTo(other.getTrain());
    }

    @Override
    public int hashCode() {
        return Long.hashCode(segmentKey);
    }

    @Override
    public String toString() {
        return train + "@" + serviceDate;
    }
}
