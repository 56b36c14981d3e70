package io.cinnabar.timetable.itinerary;

/** A station as a departure's stops name it. */
public record Station(String code, String name) {
    /** An equal name suffices, because feeds renumber their stops between editions. */
    public boolean matches(Station other) {
        return code.equals(other.code) || (!name.isEmpty() && name.equals(other.name));
    }
}
