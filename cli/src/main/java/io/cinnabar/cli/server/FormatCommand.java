package io.cinnabar.cli.server;

import io.cinnabar.cluster.ClusterConfiguration;
import io.cinnabar.cluster.ReplicaAddress;
import io.cinnabar.cluster.SiteLayout;
import io.cinnabar.protocol.admin.SiteWarnings;
import io.cinnabar.server.config.ClusterFormatter;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code cinnabar format}. */
@Command(name = "format", description = "Creates a new cluster: a directory for each replica, and client.properties.")
public class FormatCommand implements Callable<Integer> {
    @Spec
    CommandSpec spec;

    @Parameters(paramLabel = "DIRECTORY", description = "Where to create the files.")
    Path directory;

    @Option(
            names = "--replicas",
            paramLabel = "HOST:PORT",
            split = ",",
            defaultValue = "127.0.0.1:7100,127.0.0.1:7110,127.0.0.1:7120,127.0.0.1:7130,127.0.0.1:7140",
            description = "1, 3, 5 or 7 addresses. Each replica also uses the next two ports.")
    List<String> addresses;

    @Option(
            names = "--sites",
            paramLabel = "NAME",
            split = ",",
            description = "The data centre of each replica, in the order of --replicas.")
    List<String> siteNames = List.of();

    @Option(
            names = "--preferred-sites",
            paramLabel = "NAME",
            split = ",",
            description = "The sites that should have the leader, the best first.")
    List<String> preferredSiteNames = List.of();

    @Option(names = "--tls", description = "Use TLS and tokens even on loopback. Other addresses always do.")
    boolean isTlsForced;

    @Override
    public Integer call() throws IOException {
        SiteLayout sites = new SiteLayout(siteNames, preferredSiteNames);
        ClusterConfiguration cluster = ClusterFormatter.format(
                directory,
                addresses.stream().map(ReplicaAddress::parse).toList(),
                sites,
                isTlsForced,
                getInitialState());
        PrintWriter out = spec.commandLine().getOut();
        out.printf("Created cluster %s. Move each directory to its machine, and run there:%n", cluster.clusterId());
        for (int replicaId : cluster.getReplicaIds().toArray()) {
            out.printf(
                    "  cinnabar start %s    # %s%n",
                    ClusterFormatter.resolveReplicaDirectory(directory, replicaId), cluster.getAddress(replicaId));
        }
        SiteWarnings.findWarning(sites.names(), cluster.formattedCount())
                .ifPresent(warning -> spec.commandLine().getErr().println("warning: " + warning));
        out.flush();
        return 0;
    }

    /** Returns null: a formatted cluster has no departures. */
    ClusterFormatter.@Nullable InitialState getInitialState() {
        return null;
    }
}
