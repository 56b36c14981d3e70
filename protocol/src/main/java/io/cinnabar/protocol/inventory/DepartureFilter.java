package io.cinnabar.protocol.inventory;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.MalformedMessageException;
import java.time.LocalDate;
import org.jspecify.annotations.Nullable;

/** Selects departures by an inclusive range of service dates and by train number. Null selects all. */
public record DepartureFilter(
        @Nullable LocalDate firstDate,
        @Nullable LocalDate lastDate,
        @Nullable String train) {
    public static final DepartureFilter ALL = new DepartureFilter(null, null, null);

    public DepartureFilter {
        if (train != null) {
            Limits.checkLabel("train", train);
        }
        if (firstDate != null) {
            DepartureId.checkDate("epoch day of firstDate", firstDate);
        }
        if (lastDate != null) {
            DepartureId.checkDate("epoch day of lastDate", lastDate);
        }
        if (firstDate != null && lastDate != null && firstDate.isAfter(lastDate)) {
            throw new IllegalArgumentException("firstDate=%s is after lastDate=%s".formatted(firstDate, lastDate));
        }
    }

    public boolean matches(DepartureId id) {
        return (firstDate == null || !id.getServiceDate().isBefore(firstDate))
                && (lastDate == null || !id.getServiceDate().isAfter(lastDate))
                && (train == null || train.equals(id.getTrain()));
    }

    void write(ByteWriter writer) {
        writeDate(writer, firstDate);
        writeDate(writer, lastDate);
        writer.writeBoolean(train != null);
        if (train != null) {
            DefinitionCodec.writeText(writer, train);
        }
    }

    public static DepartureFilter read(ByteReader reader) {
        try {
            return new DepartureFilter(
                    readDate(reader), readDate(reader), reader.readBoolean() ? DefinitionCodec.readText(reader) : null);
        } catch (IllegalArgumentException e) {
            throw new MalformedMessageException("invalid departure filter: " + e.getMessage());
        }
    }

    private static void writeDate(ByteWriter writer, @Nullable LocalDate date) {
        writer.writeBoolean(date != null);
        if (date != null) {
            writer.writeInt((int) date.toEpochDay());
        }
    }

    private static @Nullable LocalDate readDate(ByteReader reader) {
        return reader.readBoolean() ? LocalDate.ofEpochDay(reader.readInt()) : null;
    }
}
