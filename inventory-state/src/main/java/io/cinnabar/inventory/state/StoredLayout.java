package io.cinnabar.inventory.state;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Bytes;
import io.cinnabar.protocol.inventory.Coach;
import io.cinnabar.protocol.inventory.DepartureDefinition;
import io.cinnabar.protocol.inventory.Gender;
import io.cinnabar.protocol.inventory.TrainLayout;
import java.util.Arrays;
import java.util.List;

/**
 * The seat properties and compartments of a departure that has any. It follows the {@link SeatMatrix}, and has its columns.
 *
 * <pre>
 * 0  i32                       its bytes, a multiple of 8
 * 4  i32                       a bit for each class that has compartments
 * 8  u64 per column            the seats with a restricted property
 *    u64 per column and leg    with compartments, for each {@link Gender}: the seats that its lines occupy
 *    the {@link TrainLayout}
 * </pre>
 */
public final class StoredLayout {
    private static final int CLASS_MASK_OFFSET = 4;
    private static final int RESTRICTED_OFFSET = 8;
    private static final int GENDER_COUNT = Gender.values().length;

    private final StoredDeparture departure;
    private final DepartureHeader header;

    StoredLayout(StoredDeparture departure, DepartureHeader header) {
        this.departure = departure;
        this.header = header;
    }

    /** Returns the content for a departure without bookings, which is empty if it has no layout. */
    static byte[] encode(DepartureDefinition definition) {
        if (!definition.hasLayout()) {
            return new byte[0];
        }
        int classMask = 0;
        for (Coach coach : definition.coaches()) {
            classMask |= coach.compartments() == null
                    ? 0
                    : 1 << definition.getClasses().indexOf(coach.travelClass());
        }
        int columnCount = Math.ceilDiv(DepartureHeader.countSeats(definition), Long.SIZE);
        TrainLayout layout = TrainLayout.from(definition.coaches());
        ByteWriter writer = new ByteWriter().writeInt(0).writeInt(classMask);
        Arrays.stream(Arrays.copyOf(layout.listRestrictedSeats(List.of()).toLongArray(), columnCount))
                .forEach(writer::writeLong);
        writer.writeBytes(
                new byte
                        [classMask == 0
                                ? 0
                                : GENDER_COUNT
                                        * columnCount
                                        * (definition.stops().size() - 1)
                                        * Long.BYTES]);
        layout.write(writer);
        writer.writeBytes(new byte[-writer.getLength() & (Long.BYTES - 1)]);
        Bytes.putInt(writer.getArray(), 0, writer.getLength());
        return writer.finish();
    }

    /** Stores the result of {@link #encode} in a new root. */
    void write(byte[] content) {
        if (content.length > 0) {
            departure.image.putBytes(header.getMatrixEnd(), content, 0, content.length);
            header.setHasLayout();
        }
    }

    public boolean hasCompartments(int classIndex) {
        return (getClassMask() & 1 << classIndex) != 0;
    }

    public boolean hasCompartments() {
        return getClassMask() != 0;
    }

    /** Requires {@link DepartureHeader#hasLayout}. */
    public TrainLayout read() {
        int offset = locateGenderMatrix(hasCompartments() ? GENDER_COUNT : 0);
        byte[] encoded = new byte[getEnd() - offset];
        departure.image.getBytes(offset, encoded, 0, encoded.length);
        return TrainLayout.read(new ByteReader(encoded));
    }

    long getRestrictedSeats(int column) {
        return header.hasLayout()
                ? departure.image.getLong(header.getMatrixEnd() + RESTRICTED_OFFSET + column * Long.BYTES)
                : 0;
    }

    /** Requires {@link #hasCompartments()}. */
    int locateGenderMatrix(Gender gender) {
        return locateGenderMatrix(Gender.toCode(gender) - 1);
    }

    /** Returns the offset in the image after it. */
    int getEnd() {
        return header.getMatrixEnd() + (header.hasLayout() ? departure.image.getInt(header.getMatrixEnd()) : 0);
    }

    private int locateGenderMatrix(int index) {
        return header.getMatrixEnd()
                + RESTRICTED_OFFSET
                + header.getColumnCount() * (1 + index * header.getLegCount()) * Long.BYTES;
    }

    private int getClassMask() {
        return header.hasLayout() ? departure.image.getInt(header.getMatrixEnd() + CLASS_MASK_OFFSET) : 0;
    }
}
