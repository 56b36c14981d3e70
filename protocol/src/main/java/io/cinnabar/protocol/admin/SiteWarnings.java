package io.cinnabar.protocol.admin;

import java.util.Collections;
import java.util.List;
import java.util.Optional;

/** Judges how replicas are spread over sites. */
public final class SiteWarnings {
    private SiteWarnings() {}

    /** Returns a sentence on a risky spread.
     *
     * @param siteNames one for each replica that is known, and empty for a replica without a site */
    public static Optional<String> findWarning(List<String> siteNames, int replicaCount) {
        for (String name : siteNames) {
            int count = Collections.frequency(siteNames, name);
            if (!name.isEmpty() && count > replicaCount / 2) {
                return Optional.of("Site %s holds %d of %d replicas, so its loss stops sales and can lose the latest."
                        .formatted(name, count, replicaCount));
            }
        }
        int unnamedCount = Collections.frequency(siteNames, "");
        return unnamedCount == 0 || unnamedCount == siteNames.size()
                ? Optional.empty()
                : Optional.of("Some replicas have a site, but %d have none.".formatted(unnamedCount));
    }
}
