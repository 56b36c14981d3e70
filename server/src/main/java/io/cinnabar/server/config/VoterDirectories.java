package io.cinnabar.server.config;

import io.cinnabar.cluster.ClusterConfiguration;
import io.cinnabar.cluster.ReplicaAddress;
import io.cinnabar.cluster.ReplicaSet;
import io.cinnabar.cluster.Site;
import io.cinnabar.cluster.SiteLayout;
import io.cinnabar.server.security.CredentialIssuer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Keeps the cluster directory in step with changes of membership. The caller holds the {@link ClusterLock}. */
public final class VoterDirectories {
    /** A voter to add. {@code siteName} is empty in a cluster without sites. */
    public record NewVoter(int replicaId, ReplicaAddress address, String siteName) {}

    private VoterDirectories() {}

    /** Throws if {@link #createDirectories} would refuse {@code voters}. Returns the cluster with them. */
    public static ClusterConfiguration validateVoters(Path clusterDirectory, List<NewVoter> voters) throws IOException {
        ClusterConfiguration cluster = ClusterFile.read(clusterDirectory);
        boolean hasSites = Files.exists(clusterDirectory.resolve(SiteFile.NAME));
        for (NewVoter voter : voters) {
            if (Site.create(voter.siteName(), List.of()).isNamed() != hasSites) {
                throw new IllegalArgumentException(
                        hasSites
                                ? "the cluster has sites, so each new voter needs --site"
                                : "site=%s needs the sites of all replicas in file=%s"
                                        .formatted(voter.siteName(), clusterDirectory.resolve(SiteFile.NAME)));
            }
            cluster = cluster.withAddress(voter.replicaId(), voter.address());
            ReaderDirectories.listReaders(clusterDirectory).values().forEach(voter.address()::requireDisjointPorts);
            new CredentialIssuer(clusterDirectory, cluster).requireAuthorityFor(voter.address());
        }
        cluster.requireDisjointPorts();
        return cluster;
    }

    /** Creates a directory without data for each voter. After an interruption it can be repeated. */
    public static void createDirectories(Path clusterDirectory, List<NewVoter> voters) throws IOException {
        ClusterConfiguration cluster = validateVoters(clusterDirectory, voters);
        SiteLayout sites = SiteFile.read(clusterDirectory, cluster.formattedCount());
        for (NewVoter voter : voters) {
            sites = sites.isEmpty() ? sites : sites.withSite(voter.replicaId(), voter.siteName());
        }
        // The record comes first, so that no replica can run that a revocation would omit.
        SiteFile.write(clusterDirectory, sites);
        ReplicaReplacer.recordAddresses(clusterDirectory, cluster, ReplicaSet.EMPTY);
        for (NewVoter voter : voters) {
            Path directory = ClusterFormatter.resolveReplicaDirectory(clusterDirectory, voter.replicaId());
            if (Files.notExists(directory.resolve(ClusterFormatter.CONFIGURATION_FILE))) {
                ReplicaReplacer.writeMachineDirectory(clusterDirectory, cluster, sites, voter.replicaId(), directory);
            }
        }
    }

    /** Drops the addresses of {@code removedIds}. Their directories stay, since a process may still use them. */
    public static void forgetVoters(Path clusterDirectory, ReplicaSet removedIds) throws IOException {
        ClusterConfiguration cluster = ClusterFile.read(clusterDirectory);
        ReplicaSet remainingIds = cluster.getReplicaIds().subtract(removedIds);
        if (remainingIds.isEmpty()) {
            throw new IllegalArgumentException(
                    "directory=%s lists only removed replicas; use the copy from which the others were added"
                            .formatted(clusterDirectory));
        }
        if (!remainingIds.equals(cluster.getReplicaIds())) {
            ReplicaReplacer.recordAddresses(clusterDirectory, cluster.retainReplicas(remainingIds), ReplicaSet.EMPTY);
        }
    }
}
