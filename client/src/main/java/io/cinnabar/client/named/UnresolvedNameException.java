package io.cinnabar.client.named;

import io.cinnabar.protocol.inventory.Rejection;

/** A name that a definition does not contain. It never leaves this package, so it has no stack trace. */
final class UnresolvedNameException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final transient NamedRejection rejection;

    UnresolvedNameException(NamedRejection rejection) {
        super(rejection.message(), null, false, false);
        this.rejection = rejection;
    }

    UnresolvedNameException(Rejection.Cause cause, String message) {
        this(new NamedRejection(cause, message));
    }

    NamedRejection getRejection() {
        return rejection;
    }
}
