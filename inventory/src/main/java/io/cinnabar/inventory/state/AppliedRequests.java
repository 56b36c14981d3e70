package io.cinnabar.inventory.state;

import io.cinnabar.engine.ExecutionContext;
import io.cinnabar.engine.image.Image;

/**
 * The accepted requests that neither a booking id nor a version keeps from applying again once their result is gone. Each
 * of their departures has a hash of them among its {@link UsedIds}.
 */
public final class AppliedRequests {
    private final DeclaredDepartures departures = new DeclaredDepartures();

    public boolean contains(ExecutionContext context, int keyCount, long hashHigh, long hashLow) {
        departures.bind(context, keyCount);
        for (int keyIndex = 0; keyIndex < keyCount; keyIndex++) {
            StoredDeparture departure = departures.get(keyIndex);
            if (departure.root != Image.NULL
                    && departure.usedIds.findOtherKeyCount(hashHigh, hashLow) != UsedIds.NOT_FOUND) {
                return true;
            }
        }
        return false;
    }

    /** Follows the execution of the request. Extensions can be as many as holds, so they must not overwrite purchases. */
    public void add(ExecutionContext context, int keyCount, long hashHigh, long hashLow, boolean isExtension) {
        departures.bind(context, keyCount);
        for (int keyIndex = 0; keyIndex < keyCount; keyIndex++) {
            StoredDeparture departure = departures.get(keyIndex);
            if (departure.root == Image.NULL) {
                continue;
            }
            if (isExtension) {
                departure.usedIds.add(hashHigh, hashLow, 0);
            } else {
                departure.usedIds.addPurchase(hashHigh, hashLow, 0);
            }
        }
    }
}
