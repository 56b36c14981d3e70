package io.cinnabar.protocol.inventory;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Varints;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a departure must satisfy for a {@link Command.Conditional}. A null component is no condition.
 *
 * @param ifMatch the departure must exist with one of these tags
 * @param ifNoneMatch it must not exist with one of these tags
 * @param salesOpen the value that {@link Departure#salesOpen} must have; true for a departure that does not exist yet
 */
public record Precondition(
        @Nullable Tags ifMatch,
        @Nullable Tags ifNoneMatch,
        @Nullable Boolean salesOpen) {
    public static final Precondition NONE = new Precondition(null, null, null);
    public static final Precondition ABSENT = new Precondition(null, Tags.ANY, null);

    /** A set of {@link TaggedDeparture#tag tags}. */
    public record Tags(boolean isAny, List<Long> values) {
        public static final int MAX_COUNT = 64;
        public static final Tags ANY = new Tags(true, List.of());

        public Tags {
            Limits.checkRange("entity tag count", values.size(), 0, MAX_COUNT);
            values = List.copyOf(values);
        }

        /** A text that is not a result of {@link TaggedDeparture#formatTag} matches no departure. */
        public static Tags parse(List<String> etags) {
            return new Tags(
                    false,
                    etags.stream()
                            .filter(etag -> etag.matches("[0-9a-f]{16}"))
                            .map(HexFormat::fromHexDigitsToLong)
                            .toList());
        }

        boolean contains(@Nullable Long tag) {
            return tag != null && (isAny || values.contains(tag));
        }
    }

    /** Returns the condition that the departure has not changed since a read returned {@code etag}. */
    public static Precondition requireTag(String etag) {
        return new Precondition(Tags.parse(List.of(etag)), null, null);
    }

    public Precondition withSalesOpen(@Nullable Boolean expected) {
        return new Precondition(ifMatch, ifNoneMatch, expected);
    }

    /** Returns {@code command} itself for {@link #NONE}. */
    public Command.DepartureCommand applyTo(Command.DepartureCommand command) {
        return equals(NONE) ? command : new Command.Conditional(this, command);
    }

    /** Evaluates {@link #ifMatch} and {@link #ifNoneMatch}. {@code tag} is null if the departure does not exist. */
    public boolean acceptsTag(@Nullable Long tag) {
        return (ifMatch == null || ifMatch.contains(tag)) && (ifNoneMatch == null || !ifNoneMatch.contains(tag));
    }

    public void write(ByteWriter writer) {
        writeTags(writer, ifMatch);
        writeTags(writer, ifNoneMatch);
        writer.writeBoolean(salesOpen != null);
        if (salesOpen != null) {
            writer.writeBoolean(salesOpen);
        }
    }

    public static Precondition read(ByteReader reader) {
        return new Precondition(readTags(reader), readTags(reader), reader.readBoolean() ? reader.readBoolean() : null);
    }

    private static void writeTags(ByteWriter writer, @Nullable Tags tags) {
        writer.writeBoolean(tags != null);
        if (tags != null) {
            Varints.write(writer.writeBoolean(tags.isAny()), tags.values().size());
            tags.values().forEach(writer::writeLong);
        }
    }

    private static @Nullable Tags readTags(ByteReader reader) {
        if (!reader.readBoolean()) {
            return null;
        }
        boolean isAny = reader.readBoolean();
        List<Long> values = new ArrayList<>();
        for (int count = Varints.readInRange(reader, "tag count", 0, Tags.MAX_COUNT); count > 0; count--) {
            values.add(reader.readLong());
        }
        return new Tags(isAny, values);
    }
}
