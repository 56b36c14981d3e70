package io.cinnabar.protocol.inventory;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.MalformedMessageException;
import io.cinnabar.protocol.Varints;

/**
 * What operators and imports have done to a departure. An import compares it with its timetable, and passes it back as
 * the condition of its commands. Neither sales nor the passing of time change it.
 *
 * @param origin who loaded the current definition
 * @param importSource the name that the last import gave its timetable; empty if there was none
 * @param importedHash the definition hash that the last import loaded; {@link DepartureDefinition#ANY_HASH} if none
 * @param removedFromTimetable whether an import has withdrawn the departure since the last one loaded it. With
 *     {@link Status#OPEN}, an operator has reopened it. From format version 8, closing such a departure clears it.
 * @param delayMinutes see {@link Command.SetDelay}
 */
public record DepartureState(
        Status status,
        int definitionHash,
        Origin origin,
        String importSource,
        int importedHash,
        boolean removedFromTimetable,
        int delayMinutes,
        Cancellation cancellation) {

    /** Stored by ordinal. */
    public enum Status {
        /** Closed by an operator, or by anyone before release 0.2.0. */
        CLOSED,
        /** No command has closed sales. They still end when the train leaves. */
        OPEN,
        /** Closed by an import. */
        WITHDRAWN,
        /** Removed by an operator. Only its definition and this state remain. */
        RETIRED
    }

    /** Stored by ordinal. */
    public enum Origin {
        /** Loaded before release 0.2.0. */
        UNKNOWN,
        OPERATOR,
        IMPORT
    }

    private static final int REMOVED_FLAG = 1;
    private static final int CANCELLATION_FLAG = 2;
    private static final Status[] STATUSES = Status.values();
    private static final Origin[] ORIGINS = Origin.values();

    public DepartureState {
        Limits.checkText("importSource", importSource, 0, Limits.MAX_NAME_BYTES);
        Limits.checkRange("delayMinutes", delayMinutes, 0, Limits.MAX_DELAY_MINUTES);
    }

    /** Creates the state of a departure with no recorded history. */
    public DepartureState(Status status, int definitionHash) {
        this(status, definitionHash, Origin.UNKNOWN, "", DepartureDefinition.ANY_HASH, false, 0, Cancellation.NONE);
    }

    public DepartureState withStatus(Status newStatus) {
        return new DepartureState(
                newStatus,
                definitionHash,
                origin,
                importSource,
                importedHash,
                removedFromTimetable,
                delayMinutes,
                cancellation);
    }

    public DepartureState withRemovedFromTimetable(boolean isRemoved) {
        return new DepartureState(
                status, definitionHash, origin, importSource, importedHash, isRemoved, delayMinutes, cancellation);
    }

    public DepartureState withDelay(int minutes) {
        return new DepartureState(
                status,
                definitionHash,
                origin,
                importSource,
                importedHash,
                removedFromTimetable,
                minutes,
                cancellation);
    }

    public DepartureState withCancellation(Cancellation newCancellation) {
        return new DepartureState(
                status,
                definitionHash,
                origin,
                importSource,
                importedHash,
                removedFromTimetable,
                delayMinutes,
                newCancellation);
    }

    public void write(ByteWriter writer) {
        writer.writeEnum(status).writeInt(definitionHash).writeEnum(origin);
        DefinitionCodec.writeText(writer, importSource);
        int flags = (removedFromTimetable ? REMOVED_FLAG : 0) | (cancellation.isEmpty() ? 0 : CANCELLATION_FLAG);
        Varints.write(writer.writeInt(importedHash).writeByte(flags), delayMinutes);
        if (!cancellation.isEmpty()) {
            cancellation.write(writer);
        }
    }

    public static DepartureState read(ByteReader reader) {
        Status status = reader.readEnum(STATUSES);
        int definitionHash = reader.readInt();
        Origin origin = reader.readEnum(ORIGINS);
        String importSource = readImportSource(reader);
        int importedHash = reader.readInt();
        int flags = Varints.readInRange(reader, "flags", 0, REMOVED_FLAG | CANCELLATION_FLAG);
        int delayMinutes = Varints.readInRange(reader, "delayMinutes", 0, Limits.MAX_DELAY_MINUTES);
        Cancellation cancellation = (flags & CANCELLATION_FLAG) == 0 ? Cancellation.NONE : Cancellation.read(reader);
        if ((flags & CANCELLATION_FLAG) != 0 && cancellation.isEmpty()) {
            throw new MalformedMessageException("flags=%d has an empty cancellation".formatted(flags));
        }
        return new DepartureState(
                status,
                definitionHash,
                origin,
                importSource,
                importedHash,
                (flags & REMOVED_FLAG) != 0,
                delayMinutes,
                cancellation);
    }

    /** Reads an import source. Invalid UTF-8 grows when decoded, so the limit is checked afterwards. */
    public static String readImportSource(ByteReader reader) {
        String source = DefinitionCodec.readText(reader);
        try {
            Limits.checkText("importSource", source, 0, Limits.MAX_NAME_BYTES);
        } catch (IllegalArgumentException e) {
            throw new MalformedMessageException("invalid import source: " + e.getMessage());
        }
        return source;
    }
}
