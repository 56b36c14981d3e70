package io.cinnabar.protocol.inventory;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.MalformedMessageException;
import org.jspecify.annotations.Nullable;

/**
 * What a {@link LineRequest} asks for beyond its seats.
 *
 * @param quota the exact name of the quota from which it takes a ticket for each seat, or null
 * @param withoutSeat whether it takes only the quota's tickets. The line must be best available, and its class is ignored.
 * @param excludedCoachMask a bit for the index of each coach from which a best-available line takes no seat; needs format version 8
 */
public record SaleOptions(@Nullable String quota, boolean withoutSeat, SeatCriteria criteria, int excludedCoachMask) {
    public static final SaleOptions NONE = new SaleOptions(null, false);

    private static final int WITHOUT_SEAT_FLAG = 1;
    private static final int EXCLUDED_COACHES_FLAG = 2;

    public SaleOptions {
        if (quota != null) {
            Limits.checkLabel("quota", quota);
        } else if (withoutSeat) {
            throw new IllegalArgumentException("a ticket without a seat needs a quota");
        }
        if (withoutSeat && !criteria.equals(SeatCriteria.NONE)) {
            throw new IllegalArgumentException("a ticket without a seat has no seat properties and no compartment");
        }
    }

    public SaleOptions(@Nullable String quota, boolean withoutSeat, SeatCriteria criteria) {
        this(quota, withoutSeat, criteria, 0);
    }

    public SaleOptions(@Nullable String quota, boolean withoutSeat) {
        this(quota, withoutSeat, SeatCriteria.NONE);
    }

    public SaleOptions(SeatCriteria criteria) {
        this(null, false, criteria);
    }

    /** Returns what a line of {@code ticketCount} tickets stores of these. */
    public LineTerms toTerms(int ticketCount) {
        return equals(NONE)
                ? LineTerms.NONE
                : new LineTerms(quota, withoutSeat ? ticketCount : 0, criteria.wholeCompartment(), criteria.gender());
    }

    /** Throws {@link IllegalArgumentException} if a line that names its seats cannot have these options. */
    public void checkNamedSeats() {
        if (withoutSeat) {
            throw new IllegalArgumentException("a line without a seat cannot name seats");
        }
        if (excludedCoachMask != 0) {
            throw new IllegalArgumentException("a line that names its seats excludes no coaches");
        }
        if (criteria.wholeCompartment() || !criteria.preferred().isEmpty()) {
            throw new IllegalArgumentException(
                    "a line that names its seats has no preferred properties, and asks for no whole compartment");
        }
    }

    public void write(ByteWriter writer) {
        DefinitionCodec.writeText(writer, quota == null ? "" : quota);
        criteria.write(writer.writeByte(
                (withoutSeat ? WITHOUT_SEAT_FLAG : 0) | (excludedCoachMask != 0 ? EXCLUDED_COACHES_FLAG : 0)));
        if (excludedCoachMask != 0) {
            writer.writeInt(excludedCoachMask);
        }
    }

    public static SaleOptions read(ByteReader reader, boolean hasNamedSeats) {
        String quota = DefinitionCodec.readText(reader);
        try {
            int flags = reader.readUnsignedByte();
            Limits.checkRange("flags", flags, 0, WITHOUT_SEAT_FLAG | EXCLUDED_COACHES_FLAG);
            SaleOptions options = new SaleOptions(
                    quota.isEmpty() ? null : quota,
                    (flags & WITHOUT_SEAT_FLAG) != 0,
                    SeatCriteria.read(reader),
                    (flags & EXCLUDED_COACHES_FLAG) == 0 ? 0 : reader.readInt());
            if ((flags & EXCLUDED_COACHES_FLAG) != 0 && options.excludedCoachMask == 0) {
                throw new IllegalArgumentException("flags=%d has an empty excludedCoachMask".formatted(flags));
            }
            if (hasNamedSeats) {
                options.checkNamedSeats();
            }
            return options;
        } catch (IllegalArgumentException e) {
            throw new MalformedMessageException("invalid options of a line: " + e.getMessage());
        }
    }
}
