package io.cinnabar.protocol;

/** The release that this code belongs to. */
public final class SoftwareVersion {
    public static final String CURRENT = "0.1.2";

    private SoftwareVersion() {}
}
