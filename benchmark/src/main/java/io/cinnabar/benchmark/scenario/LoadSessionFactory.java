package io.cinnabar.benchmark.scenario;

import io.cinnabar.benchmark.http.ApiCodec;
import io.cinnabar.benchmark.http.HttpSession;
import io.cinnabar.benchmark.system.CinnabarSystem;
import io.cinnabar.benchmark.system.Session;
import io.cinnabar.benchmark.system.SystemUnderTests;
import io.cinnabar.client.CinnabarClient;
import io.cinnabar.client.ClientSettings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Opens the sessions of the generator's threads, over the {@link ClientInterface} of the settings. */
final class LoadSessionFactory {
    private final BenchmarkSettings settings;
    private final SystemUnderTests system;
    private final int threadCount;

    /** Null unless the load uses HTTP. */
    private final @Nullable ApiCodec codec;

    LoadSessionFactory(BenchmarkSettings settings, SystemUnderTests system, int threadCount) {
        this.settings = settings;
        this.system = system;
        this.threadCount = threadCount;
        codec = settings.clientInterface() == ClientInterface.HTTP ? new ApiCodec(settings.timetable()) : null;
    }

    Session openSession() {
        int connectionCount = codec == null ? Math.ceilDiv(settings.connectionCount(), threadCount) : 0;
        return applyInterface(system.openSession(connectionCount), members -> members);
    }

    /** See {@link SystemUnderTests#openReplicaSession}. Over HTTP, it also repeats requests. */
    Session openReplicaSession(int replicaId) {
        return applyInterface(system.openReplicaSession(replicaId), members -> List.of(members.get(replicaId - 1)));
    }

    Session openRestrictedSession(int replicaId) {
        return applyInterface(system.openRestrictedSession(replicaId), members -> List.of(members.get(replicaId - 1)));
    }

    /** Opens {@code connectionCount} HTTP connections to one replica, whatever the interface of the load. */
    HttpSession openHttpSession(int replicaId, int connectionCount) {
        return openHttpSession(
                system.openRestrictedSession(replicaId),
                members -> List.of(members.get(replicaId - 1)),
                connectionCount,
                new ApiCodec(List.of()));
    }

    private Session applyInterface(Session javaSession, UnaryOperator<List<String>> memberSelector) {
        return codec == null
                ? javaSession
                : openHttpSession(
                        javaSession, memberSelector, Math.ceilDiv(settings.connectionCount(), threadCount), codec);
    }

    private HttpSession openHttpSession(
            Session javaSession,
            UnaryOperator<List<String>> memberSelector,
            int connectionCount,
            ApiCodec sessionCodec) {
        ClientSettings client = loadClientSettings();
        try (CinnabarClient discovery = CinnabarClient.connect(client)) {
            return new HttpSession(
                    client.toBuilder()
                            .addresses(
                                    memberSelector.apply(discovery.getMembers().join()))
                            .build(),
                    connectionCount,
                    sessionCodec,
                    settings.workload(),
                    javaSession);
        }
    }

    ClientSettings loadClientSettings() {
        if (!(system instanceof CinnabarSystem cinnabar)) {
            throw new IllegalArgumentException("system=%s does not support this scenario"
                    .formatted(settings.system().name()));
        }
        try {
            return ClientSettings.load(cinnabar.getClientPropertiesFile());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
