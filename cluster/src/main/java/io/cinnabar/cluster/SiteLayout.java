package io.cinnabar.cluster;

import java.util.ArrayList;
import java.util.List;

/**
 * The sites of all replicas, from which each replica's settings are written.
 *
 * @param names element 0 is that of replica 1; empty for a cluster without sites
 * @param preferredNames the sites that should lead, the best first
 */
public record SiteLayout(List<String> names, List<String> preferredNames) {
    public static final SiteLayout NONE = new SiteLayout(List.of(), List.of());

    public SiteLayout {
        names = names.stream().map(String::strip).toList();
        preferredNames = preferredNames.stream().map(String::strip).toList();
        names.forEach(Site::requireValidName);
        preferredNames.forEach(Site::requireValidName);
    }

    public boolean isEmpty() {
        return names.isEmpty();
    }

    public void requireReplicaCount(int replicaCount) {
        if (!isEmpty() && names.size() != replicaCount) {
            throw new IllegalArgumentException(
                    "expected one site for each of %d replicas, but sites=%s".formatted(replicaCount, names));
        }
    }

    /** Only a new layout is checked, because a preferred site can lose its last replica by a move. */
    public void requireKnownPreferredNames() {
        if (!names.containsAll(preferredNames)) {
            throw new IllegalArgumentException(
                    "preferred-sites=%s must be among sites=%s".formatted(preferredNames, names));
        }
    }

    public Site getSite(int replicaId) {
        return isEmpty() ? Site.NONE : Site.create(names.get(replicaId - 1), preferredNames);
    }

    public SiteLayout withSite(int replicaId, String name) {
        List<String> newNames = new ArrayList<>(names);
        // An id that no replica has had gets the same name.
        while (newNames.size() < replicaId) {
            newNames.add(name);
        }
        newNames.set(replicaId - 1, name);
        return new SiteLayout(newNames, preferredNames);
    }
}
