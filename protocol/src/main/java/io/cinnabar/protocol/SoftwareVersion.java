package io.cinnabar.protocol;

/** The release that this code belongs to. */
public final class SoftwareVersion {
    public static final String CURRENT = "0.2.0";

    private SoftwareVersion() {}
}
