package io.cinnabar.benchmark.scenario;

/** How the measured load reaches the cluster. The preload, the probes and the verification always use the Java client. */
public enum ClientInterface {
    JAVA,
    HTTP
}
