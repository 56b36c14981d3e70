package io.cinnabar.timetable.match;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cinnabar.timetable.gtfs.ImportSettings;
import io.cinnabar.timetable.gtfs.Train;
import java.util.EnumSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What an import stores with a departure, as its import source, for the next import to compare with.
 *
 * @param number the feed's train number, or empty
 * @param partHashes of the definition that the feed gave, so a part with another hash was changed by an operator
 */
public record ImportRecord(String feedName, String number, long tripHash, List<Integer> partHashes, Set<Input> inputs) {
    /** The feed names that the format can hold. */
    public static final Pattern FEED_NAME = Pattern.compile("[A-Za-z0-9._-]{0,48}");

    private static final HexFormat HEX = HexFormat.of();
    private static final Pattern FORMAT = Pattern.compile(
            "v1 feed=(\\S*) trip=([0-9a-f]{16}) parts=([0-9a-f]{8}),([0-9a-f]{8}),([0-9a-f]{8}) inputs=([0-9a-f]{2})"
                    + " train=(.*)",
            Pattern.DOTALL);

    /** An optional input that shaped the departure. The ordinal is stored. */
    public enum Input {
        LAYOUTS,
        COMPOSITIONS,
        CLOSE_BEFORE,
        RETIRE_AFTER,
        ASSIGNED_NAME,
        /** Rows that make several trips one train. */
        TRAIN_NAMES,
        TRAIN_COLUMN,
        ROUTE_TYPES,
        /** Only reported as omitted. A record stores the name itself. */
        FEED_NAME
    }

    public static ImportRecord create(String feedName, ImportSettings settings, Train train, List<Integer> partHashes) {
        Set<Input> inputs = listInputs(settings);
        if (train.getAssignedName() != null) {
            inputs.add(Input.ASSIGNED_NAME);
        }
        if (train.getMerge() == Train.Merge.BY_NAME) {
            inputs.add(Input.TRAIN_NAMES);
        }
        return new ImportRecord(feedName, train.getNumber(), hashTripId(train.getTripId()), partHashes, inputs);
    }

    /** Returns the inputs that apply to all trains. */
    public static Set<Input> listInputs(ImportSettings settings) {
        Set<Input> inputs = EnumSet.allOf(Input.class);
        inputs.removeIf(input -> switch (input) {
            case LAYOUTS -> !settings.rollingStock().hasLayoutsFile();
            case COMPOSITIONS -> !settings.rollingStock().hasCompositionsFile();
            case CLOSE_BEFORE -> settings.closeBefore() == null;
            case RETIRE_AFTER -> settings.retireAfter() == null;
            case TRAIN_COLUMN -> settings.trainColumn() == null;
            case ROUTE_TYPES -> settings.routeTypes().equals(ImportSettings.RAIL_ROUTE_TYPES);
            case ASSIGNED_NAME, TRAIN_NAMES, FEED_NAME -> true;
        });
        return inputs;
    }

    /** Returns null for a departure that this importer has never loaded. */
    public static @Nullable ImportRecord parse(String source) {
        Matcher fields = FORMAT.matcher(source);
        if (!fields.matches()) {
            return null;
        }
        int inputMask = HexFormat.fromHexDigits(fields.group(6));
        Set<Input> inputs = EnumSet.allOf(Input.class);
        inputs.removeIf(input -> (inputMask >> input.ordinal() & 1) == 0);
        return new ImportRecord(
                fields.group(1),
                fields.group(7),
                HexFormat.fromHexDigitsToLong(fields.group(2)),
                Stream.of(3, 4, 5)
                        .map(group -> HexFormat.fromHexDigits(fields.group(group)))
                        .toList(),
                inputs);
    }

    @SuppressWarnings("EnumOrdinal") // The hashes are listed by ordinal.
    public int getPartHash(DefinitionPart part) {
        return partHashes.get(part.ordinal());
    }

    public String format() {
        return "v1 feed=" + feedName + " trip=" + HEX.toHexDigits(tripHash) + " parts="
                + partHashes.stream().map(hash -> HEX.toHexDigits((int) hash)).collect(Collectors.joining(","))
                + " inputs="
                + HEX.toHexDigits((byte)
                        inputs.stream().mapToInt(input -> 1 << input.ordinal()).sum())
                + " train=" + number;
    }

    public static long hashTripId(String tripId) {
        return UUID.nameUUIDFromBytes(tripId.getBytes(UTF_8)).getMostSignificantBits();
    }
}
