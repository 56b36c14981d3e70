package io.cinnabar.engine;

import io.cinnabar.engine.image.ImageRules;
import java.util.stream.IntStream;

/**
 * The behavior of images and stored results that depends on an entry's {@link FormatVersion}.
 *
 * @param hasPackedDeadlines a deadline field also has an extra retention and a lookup flag
 * @param checksStoredResults the result policy can refuse a stored result with an equal fingerprint
 * @param convertsResults long-lived results of earlier versions get the retention that the result policy states
 * @param storesFingerprintExtensions a result is stored with all 64 bits of a fingerprint that has them
 * @param recordsEvents changes emit events, and a state machine stores the caller's name
 * @param hasTimedIds a timed id is refused outside its window, and its records end with that window
 * @param hasIdOrigins the records of a request id show whether a caller chose it, and a named key has a secret booking id
 * @param countsRetailerResults a partition counts the bytes of each retailer's results
 */
public record EngineRules(
        boolean hasPackedDeadlines,
        boolean checksStoredResults,
        boolean hasImageReserve,
        boolean restoresImageReserve,
        boolean convertsResults,
        boolean storesFingerprintExtensions,
        boolean recordsEvents,
        boolean hasTimedIds,
        boolean hasIdOrigins,
        boolean countsRetailerResults)
        implements ImageRules {
    private static final EngineRules[] BY_VERSION = IntStream.rangeClosed(FormatVersion.V1, FormatVersion.CURRENT)
            .mapToObj(EngineRules::resolveRules)
            .toArray(EngineRules[]::new);

    public static EngineRules forVersion(int formatVersion) {
        return BY_VERSION[formatVersion - FormatVersion.V1];
    }

    public static EngineRules forEntry(ExecutionContext context) {
        return forVersion(context.getFormatVersion());
    }

    private static EngineRules resolveRules(int version) {
        return new EngineRules(
                /* hasPackedDeadlines= */ version >= FormatVersion.V4,
                /* checksStoredResults= */ version >= FormatVersion.V4,
                /* hasImageReserve= */ version >= FormatVersion.V4,
                /* restoresImageReserve= */ version >= FormatVersion.V5,
                /* convertsResults= */ version >= FormatVersion.V5,
                /* storesFingerprintExtensions= */ version >= FormatVersion.V7,
                /* recordsEvents= */ version >= FormatVersion.V7,
                /* hasTimedIds= */ version >= FormatVersion.V7,
                /* hasIdOrigins= */ version >= FormatVersion.V8,
                /* countsRetailerResults= */ version >= FormatVersion.V8);
    }
}
