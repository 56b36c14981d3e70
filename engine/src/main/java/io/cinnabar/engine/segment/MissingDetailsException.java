package io.cinnabar.engine.segment;

/** The bytes of a details record have not arrived yet. The engine repeats a read that throws it. */
public final class MissingDetailsException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final transient DetailsGap gap;

    MissingDetailsException(DetailsGap gap) {
        super(null, null, /* enableSuppression= */ false, /* writableStackTrace= */ false);
        this.gap = gap;
    }

    /** Asks for the record ahead of other details. */
    public void demandRecord() {
        gap.demand(true);
    }

    /** Runs {@code listener} once the record has arrived: now, or on the thread that supplies it. */
    public void whenRecordArrives(Runnable listener) {
        gap.whenFilled(listener);
    }

    @Override
    public String getMessage() {
        return "details of key=%x part=%d have not arrived from detailsOffset=%d on"
                .formatted(gap.target.getKey(), gap.target.getPart(), gap.offset);
    }
}
