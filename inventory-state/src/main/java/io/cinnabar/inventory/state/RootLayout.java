package io.cinnabar.inventory.state;

import io.cinnabar.engine.image.Image;

/**
 * The offsets in a departure's root block. Sales write only its first line, and the seat matrix. Zeros mean that a
 * structure is empty.
 *
 * <pre>
 *  0  i64, i32     {@link TimeQueue} of the unexpired holds, by expiry time
 * 12  i32          where the next {@link UsedIds used id} goes
 * 16  i64, i32     {@link TimeQueue} of the remembered holds, by discard time
 * 28  i32          the number of used ids
 * 32  3 x i32      {@link SlotPool} of the {@link BookingTable}
 * 44  i32          {@link PageList} of the used ids
 * 48  4 x i32      per booking part: the bytes of details
 * 64  i64          the time of the first sweep that found used ids of a retired departure
 * 72  i32          the block of the {@link ForwardTable}
 * 76  i32          the bytes of this block
 * 80               {@link DepartureHeader}, then {@link SeatMatrix}
 * </pre>
 */
final class RootLayout {
    static final int EXPIRY_QUEUE_OFFSET = 0;
    static final int NEXT_USED_ID_OFFSET = 12;
    static final int DISCARD_QUEUE_OFFSET = 16;
    static final int USED_ID_COUNT_OFFSET = 28;
    static final int BOOKING_POOL_OFFSET = 32;
    static final int USED_ID_PAGES_OFFSET = 44;
    static final int DETAILS_BYTES_OFFSET = 48;
    static final int RETIRED_TIME_OFFSET = 64;
    static final int FORWARDS_OFFSET = 72;
    static final int ROOT_BYTES_OFFSET = 76;
    static final int HEADER_OFFSET = 80;

    /** The root of a segment that has only a history. */
    static final int MIN_ROOT_BYTES = 2 * Image.LINE_BYTES;

    static final int BOOKING_INDEX_NUMBER = 0;
    static final int HISTORY_INDEX_NUMBER = 1;

    private RootLayout() {}
}
