package io.cinnabar.transport;

/** Stops a replica that is no member any more, once its directory records that. */
public final class RemovedReplicaException extends IllegalStateException {
    private static final long serialVersionUID = 1;

    public RemovedReplicaException(String message) {
        super(message);
    }
}
