package io.cinnabar.inventory.state;

import io.cinnabar.engine.ExecutionContext;
import io.cinnabar.engine.deduplication.IdOrigin;
import io.cinnabar.engine.image.Image;
import io.cinnabar.protocol.inventory.ImportFence;

/**
 * What the declared departures keep of accepted requests with a caller's key. Each has one of the {@link RequestRecords}.
 * One that neither a booking id nor a version guards also has a hash among the {@link UsedIds}, which holds cannot overwrite.
 */
public final class AppliedRequests {
    private final DeclaredDepartures departures = new DeclaredDepartures();

    public KeyUse findKeyUse(
            ExecutionContext context, int keyCount, long idHigh, long idLow, IdOrigin origin, long fingerprint) {
        departures.bind(context, keyCount);
        KeyUse use = KeyUse.NONE;
        for (int keyIndex = 0; keyIndex < keyCount; keyIndex++) {
            use = use.combineWith(findUseOnDeparture(keyIndex, idHigh, idLow, origin, fingerprint));
        }
        return use;
    }

    /** Returns a bit for each key index whose departure shows {@link KeyUse#OTHER_SALE}. */
    public int findOtherSaleMask(
            ExecutionContext context, int keyCount, long idHigh, long idLow, IdOrigin origin, long fingerprint) {
        departures.bind(context, keyCount);
        int keyMask = 0;
        for (int keyIndex = 0; keyIndex < keyCount; keyIndex++) {
            if (findUseOnDeparture(keyIndex, idHigh, idLow, origin, fingerprint) == KeyUse.OTHER_SALE) {
                keyMask |= 1 << keyIndex;
            }
        }
        return keyMask;
    }

    /** Follows the execution of the request. If {@code isBookingId}, it created a booking with its request id. */
    public void addRecords(
            ExecutionContext context,
            int keyCount,
            long idHigh,
            long idLow,
            IdOrigin origin,
            long fingerprint,
            boolean isBookingId) {
        departures.bind(context, keyCount);
        for (int keyIndex = 0; keyIndex < keyCount; keyIndex++) {
            if (hasDepartureRoot(keyIndex)) {
                departures.get(keyIndex).requests.addRecord(idHigh, idLow, origin, fingerprint, isBookingId);
            }
        }
    }

    /** Returns the highest number of records of opaque ids on one of the declared departures. */
    public int countOpaqueRecords(ExecutionContext context, int keyCount) {
        departures.bind(context, keyCount);
        int maxCount = 0;
        for (int keyIndex = 0; keyIndex < keyCount; keyIndex++) {
            if (hasDepartureRoot(keyIndex)) {
                maxCount = Math.max(maxCount, departures.get(keyIndex).usedIds.countOpaqueRecords());
            }
        }
        return maxCount;
    }

    public boolean containsUsedId(
            ExecutionContext context, int keyCount, long hashHigh, long hashLow, IdOrigin origin) {
        departures.bind(context, keyCount);
        for (int keyIndex = 0; keyIndex < keyCount; keyIndex++) {
            StoredDeparture departure = departures.get(keyIndex);
            if (hasUsedIds(keyIndex)
                    && (origin == IdOrigin.DERIVED
                            ? departure.usedIds.containsUnflagged(hashHigh, hashLow)
                            : departure.usedIds.findOtherKeyCount(hashHigh, hashLow) != UsedIds.NOT_FOUND)) {
                return true;
            }
        }
        return false;
    }

    /** Follows the execution of the request. Extensions can be as many as holds, so they must not overwrite purchases. */
    public void addUsedId(
            ExecutionContext context, int keyCount, long hashHigh, long hashLow, IdOrigin origin, boolean isExtension) {
        int attributes = origin == IdOrigin.CHOSEN ? UsedIds.NOT_DERIVED_FLAG : 0;
        departures.bind(context, keyCount);
        for (int keyIndex = 0; keyIndex < keyCount; keyIndex++) {
            StoredDeparture departure = departures.get(keyIndex);
            if (!hasUsedIds(keyIndex)) {
                continue;
            }
            if (isExtension) {
                departure.usedIds.add(hashHigh, hashLow, attributes);
            } else {
                departure.usedIds.addPurchase(hashHigh, hashLow, attributes);
            }
        }
    }

    private KeyUse findUseOnDeparture(int keyIndex, long idHigh, long idLow, IdOrigin origin, long fingerprint) {
        return hasDepartureRoot(keyIndex)
                ? departures.get(keyIndex).requests.findUse(idHigh, idLow, origin, fingerprint)
                : KeyUse.NONE;
    }

    private boolean hasUsedIds(int keyIndex) {
        return departures.getRules().keepsOpaqueIds()
                ? hasDepartureRoot(keyIndex)
                : departures.get(keyIndex).root != Image.NULL;
    }

    private boolean hasDepartureRoot(int keyIndex) {
        StoredDeparture departure = departures.get(keyIndex);
        return departure.root != Image.NULL && departure.key != ImportFence.SEGMENT_KEY;
    }
}
