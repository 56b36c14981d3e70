package io.cinnabar.protocol.inventory;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.MalformedMessageException;
import io.cinnabar.protocol.Varints;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** The canonical encoding of a {@link DepartureDefinition}, on the wire and in the state. It starts with the id, and extends to the end of its reader. */
public final class DefinitionCodec {
    private static final int PICKUP_FLAG = 1;
    private static final int DROP_OFF_FLAG = 2;
    private static final Instant MAX_TIME = Instant.parse("9999-12-31T23:59:59Z");
    private static final Coach.Kind[] KINDS = Coach.Kind.values();

    /** Each time is encoded relative to the previous one. */
    private long previousTimeMillis;

    private DefinitionCodec() {}

    public static byte[] encode(DepartureDefinition definition) {
        ByteWriter writer = new ByteWriter(1024);
        new DefinitionCodec().writeDefinition(writer, definition);
        return writer.finish();
    }

    public static DepartureDefinition decode(ByteReader reader) {
        try {
            return new DefinitionCodec().readDefinition(reader);
        } catch (IllegalArgumentException e) {
            throw new MalformedMessageException("invalid departure definition: " + e.getMessage());
        }
    }

    /** Decodes only the stops of a valid definition. {@code reader} is positioned after the id. */
    public static List<Stop> decodeStops(ByteReader reader) {
        return new DefinitionCodec().readStops(reader);
    }

    /** Counts the seats of each class in a valid definition, in the order of the classes. It follows {@link #decodeStops}. */
    public static Map<String, Integer> decodeClassSizes(ByteReader reader) {
        Varints.readSigned(reader);
        Varints.readSigned(reader);
        Map<String, Integer> seatCounts = new LinkedHashMap<>();
        String travelClass = "";
        int seatCount = 0;
        for (int remaining = reader.readUnsignedByte(); remaining > 0; remaining--) {
            reader.skip(reader.readUnsignedByte());
            if (!reader.readBoolean()) {
                travelClass = readText(reader);
                reader.readEnum(KINDS);
                seatCount = SeatLabelCodec.skip(reader);
            }
            seatCounts.merge(travelClass, seatCount, Integer::sum);
        }
        return seatCounts;
    }

    /** Finds the names of one line in a valid definition. Decoding all of it would cost more than the sale itself. */
    public static DescribedReceipt.Line describeLine(
            ByteReader reader, int lineNumber, int fromStop, int toStop, List<Seat> seats) {
        DefinitionCodec codec = new DefinitionCodec();
        DepartureId.read(reader);
        Stop[] stops = new Stop[reader.readUnsignedByte()];
        for (int index = 0; index < stops.length; index++) {
            if (index == fromStop || index == toStop) {
                stops[index] = codec.readStop(reader);
            } else {
                codec.skipStop(reader);
            }
        }
        codec.readTime(reader);
        codec.readTime(reader);
        Stop from = stops[fromStop];
        Stop to = stops[toStop];
        return new DescribedReceipt.Line(
                lineNumber,
                new DescribedReceipt.Call(from.code(), from.name(), from.departureTime()),
                new DescribedReceipt.Call(to.code(), to.name(), to.arrivalTime()),
                describeSeats(reader, seats));
    }

    public static int computeHash(byte[] encoded, int offset, int length) {
        CRC32C checksum = new CRC32C();
        checksum.update(encoded, offset, length);
        int hash = (int) checksum.getValue();
        return hash == DepartureDefinition.ANY_HASH ? 1 : hash;
    }

    static @Nullable Instant normalizeTime(String name, @Nullable Instant time) {
        if (time != null && (time.isBefore(Instant.EPOCH) || time.isAfter(MAX_TIME))) {
            throw new IllegalArgumentException("%s=%s is outside the years 1970..9999".formatted(name, time));
        }
        return time == null ? null : time.truncatedTo(ChronoUnit.MILLIS);
    }

    static void writeText(ByteWriter writer, String text) {
        byte[] encoded = text.getBytes(StandardCharsets.UTF_8);
        writer.writeByte(encoded.length).writeBytes(encoded);
    }

    static String readText(ByteReader reader) {
        int length = reader.readUnsignedByte();
        return new String(reader.getArray(), reader.skip(length), length, StandardCharsets.UTF_8);
    }

    private void writeDefinition(ByteWriter writer, DepartureDefinition definition) {
        definition.id().write(writer);
        writer.writeByte(definition.stops().size());
        for (Stop stop : definition.stops()) {
            writeText(writer, stop.code());
            writeText(writer, stop.name());
            writeTime(writer, stop.arrivalTime());
            writeTime(writer, stop.departureTime());
            writer.writeByte((stop.pickupAllowed() ? PICKUP_FLAG : 0) | (stop.dropOffAllowed() ? DROP_OFF_FLAG : 0));
        }
        writeTime(writer, definition.salesCloseTime());
        writeTime(writer, definition.retireTime());
        writer.writeByte(definition.coaches().size());
        Coach previous = null;
        for (Coach coach : definition.coaches()) {
            writeText(writer, coach.label());
            boolean repeatsLayout = previous != null
                    && previous.travelClass().equals(coach.travelClass())
                    && previous.kind() == coach.kind()
                    && previous.seatLabels().equals(coach.seatLabels());
            writer.writeBoolean(repeatsLayout);
            if (!repeatsLayout) {
                writeText(writer, coach.travelClass());
                writer.writeEnum(coach.kind());
                SeatLabelCodec.write(writer, coach.seatLabels());
            }
            previous = coach;
        }
        if (definition.hasLayout()) {
            definition.coaches().forEach(coach -> CoachLayoutCodec.write(writer, coach));
        }
    }

    private DepartureDefinition readDefinition(ByteReader reader) {
        DepartureId id = DepartureId.read(reader);
        List<Stop> stops = readStops(reader);
        Instant salesCloseTime = readTime(reader);
        Instant retireTime = readTime(reader);
        List<Coach> coaches = new ArrayList<>();
        for (int remaining = reader.readUnsignedByte(); remaining > 0; remaining--) {
            String label = readText(reader);
            if (reader.readBoolean() && !coaches.isEmpty()) {
                Coach previous = coaches.get(coaches.size() - 1);
                coaches.add(new Coach(label, previous.travelClass(), previous.kind(), previous.seatLabels()));
            } else {
                coaches.add(new Coach(label, readText(reader), reader.readEnum(KINDS), SeatLabelCodec.read(reader)));
            }
        }
        if (reader.getRemaining() > 0) {
            coaches.replaceAll(coach -> CoachLayoutCodec.read(reader, coach));
        }
        return new DepartureDefinition(id, stops, coaches, salesCloseTime, retireTime);
    }

    private List<Stop> readStops(ByteReader reader) {
        List<Stop> stops = new ArrayList<>();
        for (int remaining = reader.readUnsignedByte(); remaining > 0; remaining--) {
            stops.add(readStop(reader));
        }
        return stops;
    }

    private Stop readStop(ByteReader reader) {
        String code = readText(reader);
        String name = readText(reader);
        Instant arrivalTime = readTime(reader);
        Instant departureTime = readTime(reader);
        int flags = reader.readUnsignedByte();
        return new Stop(
                code, name, arrivalTime, departureTime, (flags & PICKUP_FLAG) != 0, (flags & DROP_OFF_FLAG) != 0);
    }

    private void skipStop(ByteReader reader) {
        reader.skip(reader.readUnsignedByte());
        reader.skip(reader.readUnsignedByte());
        readTime(reader);
        readTime(reader);
        reader.readUnsignedByte();
    }

    private static List<DescribedReceipt.SeatLabels> describeSeats(ByteReader reader, List<Seat> seats) {
        DescribedReceipt.SeatLabels[] described = new DescribedReceipt.SeatLabels[seats.size()];
        int coachMask = Seat.getCoachMask(seats);
        reader.readUnsignedByte();
        String travelClass = "";
        int labelsOffset = 0;
        for (int coachIndex = 0; coachMask != 0; coachIndex++, coachMask >>>= 1) {
            String label = readText(reader);
            if (!reader.readBoolean()) {
                travelClass = readText(reader);
                reader.readEnum(KINDS);
                labelsOffset = reader.getOffset();
                SeatLabelCodec.skip(reader);
            }
            for (int index = 0; index < described.length; index++) {
                Seat seat = seats.get(index);
                if (seat.coachIndex() == coachIndex) {
                    described[index] = new DescribedReceipt.SeatLabels(
                            label,
                            SeatLabelCodec.readLabel(reader.getArray(), labelsOffset, seat.seatIndex()),
                            travelClass);
                }
            }
        }
        return List.of(described);
    }

    /** Writes 0 for null, and otherwise an odd number that holds the difference. */
    private void writeTime(ByteWriter writer, @Nullable Instant time) {
        if (time == null) {
            Varints.writeSigned(writer, 0);
            return;
        }
        Varints.writeSigned(writer, ((time.toEpochMilli() - previousTimeMillis) << 1) | 1);
        previousTimeMillis = time.toEpochMilli();
    }

    private @Nullable Instant readTime(ByteReader reader) {
        long encoded = Varints.readSigned(reader);
        if (encoded == 0) {
            return null;
        }
        previousTimeMillis += encoded >> 1;
        return Instant.ofEpochMilli(previousTimeMillis);
    }
}
