package io.cinnabar.verification.simulation.check;

/** A part of the simulation that only some seeds have. The previous format version lacks each, so no upgrade has one. */
public enum Feature {
    READERS(5, 2),
    MEMBERSHIP_CHANGES(7, 5);

    private final int seedPeriod;
    private final int seedRemainder;

    Feature(int seedPeriod, int seedRemainder) {
        this.seedPeriod = seedPeriod;
        this.seedRemainder = seedRemainder;
    }

    public boolean isEnabled(long seed, boolean hasUpgrade) {
        return !hasUpgrade && seed % seedPeriod == seedRemainder;
    }

    boolean isEnabledForAnySeed(boolean hasUpgrade) {
        return isEnabled(seedRemainder, hasUpgrade);
    }
}
