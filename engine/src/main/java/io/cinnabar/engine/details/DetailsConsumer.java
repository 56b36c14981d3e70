package io.cinnabar.engine.details;

/** Receives the id and the length of details that a segment refers to. */
@FunctionalInterface
public interface DetailsConsumer {
    void accept(long id, int length);
}
