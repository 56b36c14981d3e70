package io.cinnabar.protocol;

/** The release that this code belongs to. */
public final class SoftwareVersion {
    public static final String CURRENT = "0.4.0";

    /** The last is the version that the release introduces, and the first that of the release before it, if they can mix. */
    public static final VersionRange FORMAT_VERSIONS = new VersionRange(7, 8);

    private SoftwareVersion() {}
}
