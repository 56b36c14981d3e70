package io.cinnabar.inventory.state;

import io.cinnabar.engine.EngineRules;
import io.cinnabar.engine.ExecutionContext;
import io.cinnabar.engine.FormatVersion;
import java.util.stream.IntStream;

/**
 * The behavior of the inventory that depends on an entry's {@link FormatVersion}. A change to what a command stores or
 * answers adds a field, so that a stored log replays to the same replies and bytes.
 *
 * @param countsQuotasAsContent an import's condition that a departure is empty also fails if it has quotas
 * @param rejectsGainedRestrictions a new definition cannot give a booked seat a restricted property
 * @param storesBoughtSeatCounts a line that a move gives a larger compartment stores the seat count that was requested
 * @param keepsReopenedWhenClosed closing the sales of a reopened departure does not withdraw it again
 * @param hasStopTimes stop times and delays decide when sales close and a departure retires
 * @param hasDepartureStates a departure stores its whole state, and stays listed after an operator retires it
 * @param hasBookingHistory departures keep the used ids and forwards of bookings that ended or moved
 * @param limitsBookingBytes the booking records of a departure have one limit, instead of one for each booking part
 * @param hasPurchaseRing used ids of purchases have their own ring, which also records evicted forwards
 * @param packsForwards a retirement writes compact forwards
 * @param keepsWithdrawalWhenClosed a withdrawn departure stays withdrawn when an operator closes it
 * @param hasRetentionClasses the retention of a keyed result depends on its command
 * @param storesLongResults a keyed result may exceed one record
 * @param marksUnprivilegedReceipts a keyed receipt shows that its command needed no admin role
 * @param omitsTransientRejections a lookup reports only rejections that hold for every retry
 * @param freezesMixedRing holds do not overwrite a ring of used ids that may have purchases
 * @param packsLongForwards a compact forward may have any number of departures
 * @param postponesExpiryInPlace an extension adds no entry to the expiry queue
 * @param recordsUnguardedRequests a keyed request that no booking id or version guards leaves a used id
 * @param hasSharedIdLookups a lookup can ignore the results of other requests, and finds those of release 0.1
 * @param matchesCallsByPosition calls with a repeated stop code match only after the same stops
 * @param hasAcceptanceMarkers retries of release 0.1 are matched by markers and by the fingerprint in a probe
 * @param findsFormerResults a keyed request adopts the result that release 0.1 stored for its command
 * @param recordsRequestKeys every accepted request with a caller's key leaves a record with its whole fingerprint
 * @param hasTimetableRevisions a partition has a revision that follows its definitions
 * @param keepsOpaqueIds used ids and request records are not overwritten, and a caller's id leaves one in more cases
 * @param compactsBookingPools a sweep frees the pages that a departure's bookings no longer need
 */
public record Rules(
        EngineRules engine,
        boolean countsQuotasAsContent,
        boolean rejectsGainedRestrictions,
        boolean storesBoughtSeatCounts,
        boolean keepsReopenedWhenClosed,
        boolean hasStopTimes,
        boolean hasDepartureStates,
        boolean hasBookingHistory,
        boolean limitsBookingBytes,
        boolean hasPurchaseRing,
        boolean packsForwards,
        boolean keepsWithdrawalWhenClosed,
        boolean hasRetentionClasses,
        boolean storesLongResults,
        boolean marksUnprivilegedReceipts,
        boolean omitsTransientRejections,
        boolean freezesMixedRing,
        boolean packsLongForwards,
        boolean postponesExpiryInPlace,
        boolean recordsUnguardedRequests,
        boolean hasSharedIdLookups,
        boolean matchesCallsByPosition,
        boolean hasAcceptanceMarkers,
        boolean findsFormerResults,
        boolean recordsRequestKeys,
        boolean hasTimetableRevisions,
        boolean keepsOpaqueIds,
        boolean compactsBookingPools) {
    private static final Rules[] BY_VERSION = IntStream.rangeClosed(FormatVersion.V1, FormatVersion.CURRENT)
            .mapToObj(Rules::resolveRules)
            .toArray(Rules[]::new);

    public static Rules forVersion(int formatVersion) {
        return BY_VERSION[formatVersion - FormatVersion.V1];
    }

    public static Rules forEntry(ExecutionContext context) {
        return forVersion(context.getFormatVersion());
    }

    private static Rules resolveRules(int version) {
        return new Rules(
                EngineRules.forVersion(version),
                /* countsQuotasAsContent= */ version >= FormatVersion.V8,
                /* rejectsGainedRestrictions= */ version >= FormatVersion.V8,
                /* storesBoughtSeatCounts= */ version >= FormatVersion.V8,
                /* keepsReopenedWhenClosed= */ version >= FormatVersion.V8,
                /* hasStopTimes= */ version >= FormatVersion.V3,
                /* hasDepartureStates= */ version >= FormatVersion.V3,
                /* hasBookingHistory= */ version >= FormatVersion.V3,
                /* limitsBookingBytes= */ version >= FormatVersion.V3,
                /* hasPurchaseRing= */ version >= FormatVersion.V4,
                /* packsForwards= */ version >= FormatVersion.V4,
                /* keepsWithdrawalWhenClosed= */ version >= FormatVersion.V4,
                /* hasRetentionClasses= */ version >= FormatVersion.V4,
                /* storesLongResults= */ version >= FormatVersion.V4,
                /* marksUnprivilegedReceipts= */ version >= FormatVersion.V4,
                /* omitsTransientRejections= */ version >= FormatVersion.V4,
                /* freezesMixedRing= */ version >= FormatVersion.V5,
                /* packsLongForwards= */ version >= FormatVersion.V5,
                /* postponesExpiryInPlace= */ version >= FormatVersion.V5,
                /* recordsUnguardedRequests= */ version >= FormatVersion.V5,
                /* hasSharedIdLookups= */ version >= FormatVersion.V5,
                /* matchesCallsByPosition= */ version >= FormatVersion.V6,
                /* hasAcceptanceMarkers= */ version == FormatVersion.V6,
                /* findsFormerResults= */ version <= FormatVersion.V6,
                /* recordsRequestKeys= */ version >= FormatVersion.V7,
                /* hasTimetableRevisions= */ version >= FormatVersion.V7,
                /* keepsOpaqueIds= */ version >= FormatVersion.V8,
                /* compactsBookingPools= */ version >= FormatVersion.V7);
    }
}
