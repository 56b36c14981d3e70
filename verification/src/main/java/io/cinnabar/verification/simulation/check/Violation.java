package io.cinnabar.verification.simulation.check;

import org.jspecify.annotations.Nullable;

/** A failed check. It is an error so that no handler in the code under test can swallow it. */
public final class Violation extends AssertionError {
    private static final long serialVersionUID = 1;

    public Violation(Invariant invariant, String description, @Nullable Throwable cause) {
        super(invariant + ": " + description, cause);
    }
}
