package io.cinnabar.client.named;

/** A seat or berth by its coach's label and its own. */
public record NamedSeat(String coach, String seat) {
    public NamedSeat {
        RequiredFields.check("coach", coach);
        RequiredFields.check("seat", seat);
        RequiredFields.checkNameLength("coach", coach);
        RequiredFields.checkNameLength("seat", seat);
    }

    /** Parses {@code COACH/SEAT}, split at the first slash. */
    public static NamedSeat parse(String text) {
        int slashIndex = text.indexOf('/');
        if (slashIndex <= 0 || slashIndex == text.length() - 1) {
            throw new IllegalArgumentException("seat=%s is not of the form COACH/SEAT".formatted(text));
        }
        return new NamedSeat(text.substring(0, slashIndex), text.substring(slashIndex + 1));
    }

    @Override
    public String toString() {
        return coach + "/" + seat;
    }
}
