package io.cinnabar.protocol.inventory;

/**
 * The outcome of an executed request. Its encoding starts with a boolean: whether it was accepted.
 *
 * @param <T> the value of an accepted request
 */
public sealed interface Result<T> {
    /** The command took effect, or the read found its subject. */
    record Accepted<T>(T value) implements Result<T> {}

    /** A normal outcome, such as a sold-out train. */
    record Rejected<T>(Rejection rejection) implements Result<T> {}

    default boolean isAccepted() {
        return this instanceof Accepted<T>;
    }

    /** Returns the value, or throws {@link IllegalStateException} if rejected. */
    default T getValue() {
        if (this instanceof Accepted<T> accepted) {
            return accepted.value();
        }
        throw new IllegalStateException("expected an accepted result, but got " + this);
    }

    /** Returns the rejection, or throws {@link IllegalStateException} if accepted. */
    default Rejection getRejection() {
        if (this instanceof Rejected<T> rejected) {
            return rejected.rejection();
        }
        throw new IllegalStateException("expected a rejected result, but got " + this);
    }
}
