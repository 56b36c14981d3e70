package io.cinnabar.storage;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;

/**
 * The point in the log just after one entry: what a snapshot or checkpoint is the state at.
 *
 * @param position the number of commands in the entries up to and including {@code index}
 */
public record LogPoint(long index, long term, long logTime, long position) {
    public static final LogPoint ORIGIN = new LogPoint(0, 0, 0, 0);

    public static LogPoint decode(ByteReader reader) {
        return new LogPoint(reader.readLong(), reader.readLong(), reader.readLong(), reader.readLong());
    }

    public void encode(ByteWriter writer) {
        writer.writeLong(index).writeLong(term).writeLong(logTime).writeLong(position);
    }

    /** Returns whether this point can be {@code other}, or an earlier point of the same log. */
    public boolean canPrecede(LogPoint other) {
        return index <= other.index && term <= other.term && logTime <= other.logTime && position <= other.position;
    }

    /** Returns the later of two points of one log. */
    public static LogPoint selectLater(LogPoint first, LogPoint second) {
        return second.index > first.index ? second : first;
    }
}
