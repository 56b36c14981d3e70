package io.cinnabar.recovery;

/** How a replica that is behind its peers picks its route. A forced route applies only where it is possible. */
public enum RouteChoice {
    AUTO,
    REPLAY,
    TRANSFER
}
