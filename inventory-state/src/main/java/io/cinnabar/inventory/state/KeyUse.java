package io.cinnabar.inventory.state;

/** What {@link RequestRecords} show of a request's key, in ascending order of precedence. */
public enum KeyUse {
    NONE,
    OTHER_REQUEST,
    /** Another request has used the request id, also as its booking id. */
    OTHER_SALE,
    SAME_REQUEST;

    public boolean isByOtherRequest() {
        return this == OTHER_REQUEST || this == OTHER_SALE;
    }

    /** Is commutative, so the result does not depend on the order of an index, which differs between replicas. */
    public KeyUse combineWith(KeyUse other) {
        return compareTo(other) >= 0 ? this : other;
    }
}
