package io.cinnabar.client;

import io.cinnabar.protocol.wire.Addresses;
import io.cinnabar.protocol.wire.Frame;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Properties;
import java.util.UUID;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * How a {@link CinnabarClient} connects and retries. Start from {@link #builder} or {@link #load}.
 *
 * @param addresses HOST:PORT of one or more replicas
 * @param clusterId the only cluster to talk to; if null, that of the first replica to answer
 * @param certificateAuthority the cluster's CA certificate in PEM; if null, connections do not use TLS
 * @param token needs {@code certificateAuthority}, so that it never travels in clear text
 * @param site the client's own; requests go to the replicas of that site while one of them can take them
 * @param discoverMembers whether to also connect to the replicas that {@code addresses} omits
 * @param requestTimeout how long a request is retried, and for how long a command can take effect
 * @param minAttemptTimeout the least time that a replica gets to answer before another one is tried
 * @param maxBatchCount the most requests in one frame
 */
public record ClientSettings(
        List<String> addresses,
        @Nullable UUID clusterId,
        @Nullable Path certificateAuthority,
        @Nullable String token,
        @Nullable String site,
        boolean discoverMembers,
        Duration requestTimeout,
        Duration minAttemptTimeout,
        int maxBatchCount,
        int maxInFlightRequests,
        long maxInFlightBytes) {

    private static final int MAX_FILE_BYTES = 64 * 1024;
    private static final int MAX_TOKEN_LENGTH = 256;

    /** 256 bits in URL-safe Base64. */
    private static final Pattern TOKEN_SECRET = Pattern.compile("[\\w-]{43}");

    public ClientSettings {
        addresses = List.copyOf(addresses);
        requireInRange("addresses.size", addresses.size(), Membership.MAX_ENDPOINT_COUNT);
        addresses.forEach(Addresses::parseAddress);
        if (token != null) {
            requireInRange("token.length", token.length(), MAX_TOKEN_LENGTH);
            if (certificateAuthority == null) {
                throw new IllegalArgumentException(
                        "a token is sent only over TLS, but certificateAuthority is not set");
            }
        }
        requireInRange("requestTimeoutMillis", requestTimeout.toMillis(), CinnabarClient.MAX_RETENTION.toMillis());
        requireInRange(
                "minAttemptTimeoutMillis", minAttemptTimeout.toMillis(), CinnabarClient.MAX_RETENTION.toMillis());
        requireInRange("maxBatchCount", maxBatchCount, Frame.MAX_COMMAND_COUNT);
        requireInRange("maxInFlightRequests", maxInFlightRequests, Integer.MAX_VALUE);
        requireInRange("maxInFlightBytes", maxInFlightBytes, Long.MAX_VALUE);
    }

    public static Builder builder() {
        return new Builder();
    }

    /**
     * Reads a properties file with the keys {@code addresses} (separated by commas), {@code cluster-id},
     * {@code certificate-authority} (relative to the file), {@code token} and {@code request-timeout-millis}.
     *
     * @throws IllegalArgumentException if a key is unknown or a value is invalid
     */
    public static ClientSettings load(Path file) throws IOException {
        if (Files.size(file) > MAX_FILE_BYTES) {
            throw new IllegalArgumentException("file=%s is larger than %d bytes".formatted(file, MAX_FILE_BYTES));
        }
        Properties properties = SettingsFiles.readProperties(file);
        Builder builder = builder();
        try {
            for (String key : properties.stringPropertyNames()) {
                String value = properties.getProperty(key).strip();
                switch (key) {
                    case "addresses" ->
                        builder.addresses(parseValue(
                                key, value, "HOST:PORT, separated by commas", ClientSettings::parseAddresses));
                    case "cluster-id" -> builder.clusterId(parseValue(key, value, "a UUID", UUID::fromString));
                    case "certificate-authority" ->
                        builder.certificateAuthority(
                                parseValue(key, value, "the path of a file", path -> resolveCertificate(file, path)));
                    case "site" -> builder.site(value);
                    case "token" -> builder.token(value);
                    case "request-timeout-millis" ->
                        builder.requestTimeout(
                                Duration.ofMillis(parseValue(key, value, "an integer", Long::parseLong)));
                    default -> throw new IllegalArgumentException(SettingsFiles.describeUnknownKey(file, key));
                }
            }
            return builder.build();
        } catch (IllegalArgumentException invalid) {
            throw new IllegalArgumentException(file + ": " + invalid.getMessage(), invalid);
        }
    }

    /** A lost line break can put the token into any value, so the error has neither the value nor the parser's exception. */
    @SuppressWarnings("UnusedException")
    private static <T> T parseValue(String key, String value, String expected, Function<String, T> parser) {
        try {
            return parser.apply(value);
        } catch (IllegalArgumentException invalid) {
            throw new IllegalArgumentException("expected %s as the value of key='%s'".formatted(expected, key));
        }
    }

    private static List<String> parseAddresses(String value) {
        List<String> addresses = List.of(value.split("\\s*,\\s*"));
        addresses.forEach(Addresses::parseAddress);
        return addresses;
    }

    /** Later errors quote the path, so one that may contain a token must exist. */
    private static Path resolveCertificate(Path settingsFile, String value) {
        Path path = settingsFile.resolveSibling(value);
        if (TOKEN_SECRET.matcher(value).find() && !Files.exists(path)) {
            throw new IllegalArgumentException("the file does not exist");
        }
        return path;
    }

    public Builder toBuilder() {
        return builder()
                .addresses(addresses)
                .clusterId(clusterId)
                .certificateAuthority(certificateAuthority)
                .token(token)
                .site(site)
                .discoverMembers(discoverMembers)
                .requestTimeout(requestTimeout)
                .minAttemptTimeout(minAttemptTimeout)
                .maxBatchCount(maxBatchCount)
                .maxInFlightRequests(maxInFlightRequests)
                .maxInFlightBytes(maxInFlightBytes);
    }

    /** Omits the token, which is a secret. */
    @Override
    public String toString() {
        return "ClientSettings[addresses=%s, clusterId=%s, certificateAuthority=%s]"
                .formatted(addresses, clusterId, certificateAuthority);
    }

    static void requireInRange(String name, long value, long maxValue) {
        if (value < 1 || value > maxValue) {
            throw new IllegalArgumentException("%s=%d is outside 1..%d".formatted(name, value, maxValue));
        }
    }

    /** Holds the defaults. Only {@link #addresses} is required. */
    public static final class Builder {
        private List<String> addresses = List.of();
        private @Nullable UUID clusterId;
        private @Nullable Path certificateAuthority;
        private @Nullable String token;
        private @Nullable String site;
        private boolean discoverMembers = true;
        private Duration requestTimeout = Duration.ofSeconds(10);
        private Duration minAttemptTimeout = Duration.ofMillis(300);
        private int maxBatchCount = 1024;
        private int maxInFlightRequests = 128 * 1024;
        private long maxInFlightBytes = 64 * 1024 * 1024;

        private Builder() {}

        public Builder addresses(List<String> value) {
            addresses = value;
            return this;
        }

        public Builder clusterId(@Nullable UUID value) {
            clusterId = value;
            return this;
        }

        public Builder certificateAuthority(@Nullable Path value) {
            certificateAuthority = value;
            return this;
        }

        public Builder token(@Nullable String value) {
            token = value;
            return this;
        }

        public Builder site(@Nullable String value) {
            site = value;
            return this;
        }

        public Builder discoverMembers(boolean value) {
            discoverMembers = value;
            return this;
        }

        public Builder requestTimeout(Duration value) {
            requestTimeout = value;
            return this;
        }

        public Builder minAttemptTimeout(Duration value) {
            minAttemptTimeout = value;
            return this;
        }

        public Builder maxBatchCount(int value) {
            maxBatchCount = value;
            return this;
        }

        public Builder maxInFlightRequests(int value) {
            maxInFlightRequests = value;
            return this;
        }

        public Builder maxInFlightBytes(long value) {
            maxInFlightBytes = value;
            return this;
        }

        public ClientSettings build() {
            return new ClientSettings(
                    addresses,
                    clusterId,
                    certificateAuthority,
                    token,
                    site,
                    discoverMembers,
                    requestTimeout,
                    minAttemptTimeout,
                    maxBatchCount,
                    maxInFlightRequests,
                    maxInFlightBytes);
        }
    }
}
