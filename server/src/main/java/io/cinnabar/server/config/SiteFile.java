package io.cinnabar.server.config;

import io.cinnabar.client.SettingsFiles;
import io.cinnabar.cluster.SiteLayout;
import io.cinnabar.transport.security.PrivateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Properties;

/** The record of every replica's site in the cluster directory, from which a successor gets its own. */
final class SiteFile {
    static final String NAME = "sites.properties";

    private SiteFile() {}

    /** A cluster without sites has no file. */
    static void write(Path clusterDirectory, SiteLayout layout) throws IOException {
        if (layout.isEmpty()) {
            return;
        }
        Path file = clusterDirectory.resolve(NAME);
        PrivateFiles.writeFile(
                file, """
                # Every replica's site, in the order of the ids, for `cinnabar replace`.
                sites=%s
                preferred-sites=%s
                """.formatted(String.join(",", layout.names()), String.join(",", layout.preferredNames())));
        PrivateFiles.inheritDirectoryOwner(file);
    }

    static SiteLayout read(Path clusterDirectory, int replicaCount) throws IOException {
        Path file = clusterDirectory.resolve(NAME);
        if (Files.notExists(file)) {
            return SiteLayout.NONE;
        }
        Properties properties = SettingsFiles.readProperties(file);
        try {
            SiteLayout layout =
                    new SiteLayout(splitValue(properties, "sites"), splitValue(properties, "preferred-sites"));
            // It keeps the sites of removed replicas.
            layout.requireReplicaCount(Math.max(replicaCount, layout.names().size()));
            return layout;
        } catch (IllegalArgumentException invalid) {
            throw new IllegalArgumentException("file=%s: %s".formatted(file, invalid.getMessage()), invalid);
        }
    }

    /** Returns the lines for one replica's settings. */
    static String formatReplicaSettings(SiteLayout layout, int replicaId) {
        if (layout.isEmpty()) {
            return "";
        }
        String siteLine = "site=" + layout.getSite(replicaId).name() + "\n";
        return layout.preferredNames().isEmpty()
                ? siteLine
                : siteLine + "preferred-sites=" + String.join(",", layout.preferredNames()) + "\n";
    }

    private static List<String> splitValue(Properties properties, String key) {
        String value = properties.getProperty(key, "");
        return value.isBlank() ? List.of() : List.of(value.split(",", -1));
    }
}
