package io.cinnabar.benchmark.scenario;

import java.time.Duration;

/** How the measured load reaches the cluster. The preload, the probes and the verification always use the Java client. */
public enum ClientInterface {
    JAVA,
    HTTP;

    public Duration getDefaultWarmUp() {
        return Duration.ofSeconds(this == HTTP ? 40 : 10);
    }
}
