package io.cinnabar.benchmark.system;

import java.util.List;
import java.util.ServiceLoader;

/** Starts a system under test. Implementations are found with {@link ServiceLoader}. */
public interface SystemProvider {
    /** Returns the value of {@code --system} that selects this provider. */
    String getName();

    /** Starts a new cluster, or connects to a running one, without waiting until it serves. */
    SystemUnderTests open(SystemSettings settings);

    static SystemProvider findByName(String name) {
        List<SystemProvider> providers = ServiceLoader.load(SystemProvider.class).stream()
                .map(ServiceLoader.Provider::get)
                .toList();
        return providers.stream()
                .filter(provider -> provider.getName().equals(name))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("system=%s is not on the class path; found %s"
                        .formatted(
                                name,
                                providers.stream().map(SystemProvider::getName).toList())));
    }
}
