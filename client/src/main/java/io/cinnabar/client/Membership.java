package io.cinnabar.client;

import io.cinnabar.client.CinnabarException.Reason;
import io.cinnabar.client.Endpoint.Failure;
import io.cinnabar.client.Endpoint.State;
import io.cinnabar.protocol.wire.Addresses;
import io.cinnabar.protocol.wire.ClientHello;
import io.cinnabar.protocol.wire.ConnectionError;
import io.cinnabar.protocol.wire.ConnectionException;
import io.cinnabar.protocol.wire.ReaderList;
import io.cinnabar.protocol.wire.Welcome;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The configured and the discovered endpoints. A replica may have several, as after a move or behind a proxy, of which
 * one is connected at a time. Confined to the client's I/O thread.
 */
final class Membership {
    /** The number of bits in {@link Batch#attemptMask}. */
    static final int MAX_ENDPOINT_COUNT = Long.SIZE;

    /** The endpoints that further addresses of a name leave for discovered members. */
    private static final int RESERVED_ENDPOINT_COUNT = 16;

    /** The endpoints that readers leave for voters that move. */
    private static final int VOTER_ENDPOINT_COUNT = 8;

    private final ClientSettings settings;
    private final RandomGenerator random;
    private final List<Endpoint> endpoints = new ArrayList<>();
    private UUID clusterId;
    private List<String> members = List.of();
    private ReaderList readers = ReaderList.EMPTY;
    private int announcedReaderNumber;
    private boolean areReadersNeeded;

    Membership(ClientSettings settings, RandomGenerator random) {
        this.settings = settings;
        this.random = random;
        this.clusterId = Objects.requireNonNullElse(settings.clusterId(), ClientHello.ANY_CLUSTER);
        settings.addresses().stream().distinct().forEach(this::addEndpoint);
    }

    List<Endpoint> getEndpoints() {
        return endpoints;
    }

    /** Returns an empty list until the first handshake. */
    List<String> getMembers() {
        return members;
    }

    ClientHello createHello() {
        return new ClientHello(clusterId, Objects.requireNonNullElse(settings.token(), ""));
    }

    /** Checks the cluster id, and learns the replica id of {@code endpoint} and the other members. */
    void recordWelcome(Endpoint endpoint, Welcome welcome) {
        if (!clusterId.equals(ClientHello.ANY_CLUSTER) && !clusterId.equals(welcome.clusterId())) {
            throw new ConnectionException(
                    ConnectionError.Code.WRONG_CLUSTER,
                    "expected clusterId=%s, but clusterId=%s".formatted(clusterId, welcome.clusterId()));
        }
        recordMembers(welcome.members());
        clusterId = welcome.clusterId();
        announcedReaderNumber = Math.max(announcedReaderNumber, welcome.lastReaderNumber());
        endpoint.replicaId = welcome.replicaId();
        endpoint.isLocal = !welcome.site().isEmpty() && welcome.site().equals(settings.site());
    }

    /** Keeps the earlier endpoints, because a replica that has just restarted may report an outdated address. */
    void recordMembers(List<String> addresses) {
        addresses.forEach(Addresses::parseAddress);
        members = List.copyOf(addresses);
        for (int replicaId = 1; replicaId <= members.size(); replicaId++) {
            learnMember(replicaId, members.get(replicaId - 1));
        }
    }

    /**
     * Adds endpoints until the name of {@code endpoint} has one for each of its {@code addressCount} IP addresses, and
     * returns the index of the address of {@code endpoint}. Trying them in turn would wait for each silent one.
     */
    int assignAddress(Endpoint endpoint, int addressCount) {
        List<Endpoint> sameName = listEndpoints(endpoint.address);
        for (int count = sameName.size();
                count < addressCount && endpoints.size() < MAX_ENDPOINT_COUNT - RESERVED_ENDPOINT_COUNT;
                count++) {
            Endpoint added = addEndpoint(endpoint.address);
            added.isDiscoveredReader = endpoint.isDiscoveredReader;
            added.replicaId = endpoint.isDiscoveredReader ? endpoint.replicaId : members.indexOf(endpoint.address) + 1;
        }
        return sameName.indexOf(endpoint) % addressCount;
    }

    /** Returns null until the list that a welcome has announced arrives. */
    @Nullable
    ReaderList findReaders() {
        return members.isEmpty() || readers.lastNumber() < announcedReaderNumber ? null : readers;
    }

    /** Ignores the list of a replica that has not heard of the latest reader yet. */
    void recordReaders(ReaderList list) {
        if (list.lastNumber() < readers.lastNumber()) {
            return;
        }
        readers = list;
        List<String> addresses =
                list.readers().stream().map(ReaderList.Reader::address).toList();
        endpoints.forEach(
                endpoint -> endpoint.isRetired = endpoint.isDiscoveredReader && !addresses.contains(endpoint.address));
        if (settings.discoverMembers()) {
            list.readers().forEach(this::learnReader);
        }
        if (areReadersNeeded) {
            connectReaders();
        }
    }

    /** Follows each read, so that a client that sends none connects to no reader. */
    void requireReaders() {
        if (!areReadersNeeded) {
            areReadersNeeded = true;
            connectReaders();
        }
    }

    private void connectReaders() {
        for (Endpoint endpoint : endpoints) {
            if (endpoint.isDormant() && !endpoint.isRetired) {
                endpoint.stateEndNanos = 0;
            }
        }
    }

    private void learnReader(ReaderList.Reader reader) {
        List<Endpoint> known = listEndpoints(reader.address());
        for (Endpoint endpoint : known) {
            endpoint.replicaId = endpoint.isConnected() ? endpoint.replicaId : reader.id();
        }
        if (!known.isEmpty()) {
            return;
        }
        int index = endpoints.stream()
                .filter(endpoint -> endpoint.isRetired && endpoint.isDormant())
                .mapToInt(endpoint -> endpoint.index)
                .findFirst()
                .orElse(endpoints.size());
        if (index < MAX_ENDPOINT_COUNT - VOTER_ENDPOINT_COUNT) {
            Endpoint endpoint = new Endpoint(index, reader.address(), random);
            endpoint.replicaId = reader.id();
            endpoint.isDiscoveredReader = true;
            endpoint.stateEndNanos = Endpoint.NEVER;
            if (index == endpoints.size()) {
                endpoints.add(endpoint);
            } else {
                endpoints.set(index, endpoint);
            }
        }
    }

    @Nullable
    Endpoint findConnected(int replicaId) {
        for (Endpoint endpoint : endpoints) {
            if (endpoint.replicaId == replicaId && endpoint.isConnected()) {
                return endpoint;
            }
        }
        return null;
    }

    /** Returns the endpoints that lead to the replica, or that may because their replica is not known yet. */
    List<Endpoint> listCandidates(int replicaId) {
        return endpoints.stream()
                .filter(endpoint -> endpoint.replicaId == replicaId || endpoint.replicaId == Endpoint.UNKNOWN_REPLICA)
                .toList();
    }

    /** Returns a failure that is not transient, such as a refused token, if every endpoint has failed. */
    @Nullable
    Failure findPermanentFailure() {
        Failure permanent = null;
        for (Endpoint endpoint : endpoints) {
            if (endpoint.isDiscoveredReader) {
                continue;
            }
            if (endpoint.failure == null) {
                return null;
            } else if (endpoint.failure.reason() != Reason.UNAVAILABLE) {
                permanent = endpoint.failure;
            }
        }
        return permanent;
    }

    String describeEndpoints() {
        return endpoints.stream()
                .filter(endpoint -> !endpoint.isDiscoveredReader)
                .map(endpoint -> endpoint.failure != null
                        ? endpoint.failure.detail()
                        : endpoint.address + (endpoint.state == State.CONNECTING ? ": connecting" : ": connected"))
                .toList()
                .toString();
    }

    private void learnMember(int replicaId, String address) {
        List<Endpoint> known = listEndpoints(address);
        // The address of a lost machine may since have been given to another replica.
        for (Endpoint endpoint : known) {
            if (!endpoint.isConnected()) {
                endpoint.replicaId = replicaId;
                endpoint.isDiscoveredReader = false;
                endpoint.isRetired = false;
                endpoint.stateEndNanos = endpoint.isDormant() ? 0 : endpoint.stateEndNanos;
            }
        }
        if (known.isEmpty() && settings.discoverMembers() && endpoints.size() < MAX_ENDPOINT_COUNT) {
            addEndpoint(address).replicaId = replicaId;
        }
    }

    private List<Endpoint> listEndpoints(String address) {
        return endpoints.stream()
                .filter(endpoint -> endpoint.address.equals(address))
                .toList();
    }

    private Endpoint addEndpoint(String address) {
        Endpoint endpoint = new Endpoint(endpoints.size(), address, random);
        endpoints.add(endpoint);
        return endpoint;
    }
}
