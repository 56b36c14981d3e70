package io.cinnabar.timetable.csv;

/** A line of an input file, counted from 1. */
public record Location(String fileName, long lineNumber) {
    public InputException createError(String problem) {
        return new InputException(this + ": " + problem);
    }

    public InputException createError(String column, String value, String problem) {
        return createError("%s=%s %s".formatted(column, InputException.quote(value), problem));
    }

    @Override
    public String toString() {
        return fileName + " line " + lineNumber;
    }
}
