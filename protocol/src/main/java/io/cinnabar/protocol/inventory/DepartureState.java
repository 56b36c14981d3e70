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
 *     {@link Status#OPEN}, an operator has reopened it.
 * @param delayMinutes see {@link Command.SetDelay}
 */
public record DepartureState(
        Status status,
        int definitionHash,
        Origin origin,
        String importSource,
        int importedHash,
        boolean removedFromTimetable,
        int delayMinutes) {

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

    private static final Status[] STATUSES = Status.values();
    private static final Origin[] ORIGINS = Origin.values();

    public DepartureState {
        Limits.checkText("importSource", importSource, 0, Limits.MAX_NAME_BYTES);
        Limits.checkRange("delayMinutes", delayMinutes, 0, Limits.MAX_DELAY_MINUTES);
    }

    /** Creates the state of a departure with no recorded history. */
    public DepartureState(Status status, int definitionHash) {
        this(status, definitionHash, Origin.UNKNOWN, "", DepartureDefinition.ANY_HASH, false, 0);
    }

    public DepartureState withStatus(Status newStatus) {
        return new DepartureState(
                newStatus, definitionHash, origin, importSource, importedHash, removedFromTimetable, delayMinutes);
    }

    public DepartureState withDelay(int minutes) {
        return new DepartureState(
                status, definitionHash, origin, importSource, importedHash, removedFromTimetable, minutes);
    }

    public void write(ByteWriter writer) {
        writer.writeEnum(status).writeInt(definitionHash).writeEnum(origin);
        DefinitionCodec.writeText(writer, importSource);
        Varints.write(writer.writeInt(importedHash).writeBoolean(removedFromTimetable), delayMinutes);
    }

    public static DepartureState read(ByteReader reader) {
        return new DepartureState(
                reader.readEnum(STATUSES),
                reader.readInt(),
                reader.readEnum(ORIGINS),
                readImportSource(reader),
                reader.readInt(),
                reader.readBoolean(),
                Varints.readInRange(reader, "delayMinutes", 0, Limits.MAX_DELAY_MINUTES));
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
