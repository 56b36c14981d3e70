package io.cinnabar.benchmark.system;

import io.cinnabar.localcluster.LocalCluster;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Starts a local Cinnabar cluster, or connects to a running one. */
public final class CinnabarProvider implements SystemProvider {
    public static final String NAME = "cinnabar";

    @Override
    public String getName() {
        return NAME;
    }

    @Override
    public CinnabarSystem open(SystemSettings settings) {
        Path clientPropertiesFile = settings.clientPropertiesFile();
        if (clientPropertiesFile != null) {
            return new CinnabarSystem(clientPropertiesFile, null, settings.isBatchingEnabled());
        }
        List<String> arguments = new ArrayList<>(settings.cluster().startArguments());
        arguments.addAll(List.of("--workers", Integer.toString(settings.workerCount())));
        LocalCluster cluster = LocalCluster.start(settings.cluster().withStartArguments(arguments));
        return new CinnabarSystem(cluster.getClientPropertiesFile(), cluster, settings.isBatchingEnabled());
    }
}
