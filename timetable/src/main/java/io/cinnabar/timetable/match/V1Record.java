package io.cinnabar.timetable.match;

import io.cinnabar.protocol.inventory.DepartureState;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What release 0.2.0 stored as a departure's import source.
 *
 * @param partHashes of the feed's stops, coaches and schedule
 * @param flags those of the import; {@link #MERGING_ROWS} stands for rows that merged the train
 */
public record V1Record(String feedName, String number, long tripHash, List<Integer> partHashes, List<String> flags) {
    public static final String MERGING_ROWS = "--train-names";

    private static final List<String> FLAGS_BY_BIT = List.of(
            "--layouts",
            "--compositions",
            "--close-before",
            "--retire-after",
            "",
            MERGING_ROWS,
            "--train-column",
            "--route-types");
    private static final Pattern FORMAT = Pattern.compile(
            "(?:cancelled )?v1 feed=(\\S*) trip=([0-9a-f]{16}) parts=([0-9a-f]{8}),([0-9a-f]{8}),([0-9a-f]{8})"
                    + " inputs=([0-9a-f]{2}) train=(.*)",
            Pattern.DOTALL);

    public static @Nullable V1Record parse(DepartureState state) {
        Matcher fields = FORMAT.matcher(SuspensionMarker.removeFrom(state.importSource()));
        if (!fields.matches()) {
            return null;
        }
        int flagMask = HexFormat.fromHexDigits(fields.group(6));
        return new V1Record(
                fields.group(1),
                fields.group(7),
                HexFormat.fromHexDigitsToLong(fields.group(2)),
                Stream.of(3, 4, 5)
                        .map(group -> HexFormat.fromHexDigits(fields.group(group)))
                        .toList(),
                FLAGS_BY_BIT.stream()
                        .filter(flag -> !flag.isEmpty() && (flagMask >> FLAGS_BY_BIT.indexOf(flag) & 1) != 0)
                        .toList());
    }

    int getHash(Field field) {
        return partHashes.get(
                switch (field) {
                    case STOPS -> 0;
                    case COACHES -> 1;
                    case SALES_CLOSE_TIME, RETIRE_TIME -> 2;
                });
    }
}
