package io.cinnabar.inventory.state;

/** The scratch space that the {@link StoredDeparture}s of one thread share. */
final class Scratch {
    final BookingRecordCodec codec = new BookingRecordCodec();
    final BookingDraft booking = new BookingDraft();
    final EventEmitter events = new EventEmitter();

    /** A mask over a seat matrix, which grows to the largest one. */
    long[] ignoredSeats = {};
}
