package io.cinnabar.client;

import io.cinnabar.client.CinnabarException.Reason;
import io.cinnabar.client.Endpoint.Failure;
import io.cinnabar.client.Endpoint.State;
import io.cinnabar.protocol.wire.Addresses;
import io.cinnabar.protocol.wire.ClientHello;
import io.cinnabar.protocol.wire.ConnectionError;
import io.cinnabar.protocol.wire.ConnectionException;
import io.cinnabar.protocol.wire.MemberList;
import io.cinnabar.protocol.wire.ReaderIds;
import io.cinnabar.protocol.wire.ReaderList;
import io.cinnabar.protocol.wire.Welcome;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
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
    private MemberList members = MemberList.EMPTY;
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

    /** Returns an empty map until the first handshake. */
    SortedMap<Integer, String> getMembers() {
        return members.addressesById();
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
        if (welcome.members().changeCount() < members.changeCount() && !ReaderIds.isReader(welcome.replicaId())) {
            // With a removed replica, a disk from before the change could form the former majority.
            throw new ConnectionException(
                    ConnectionError.Code.REPLACED,
                    "replicaId=%d knows changeCount=%d, but the membership has had changeCount=%d"
                            .formatted(welcome.replicaId(), welcome.members().changeCount(), members.changeCount()));
        }
        recordMembers(welcome.members());
        clusterId = welcome.clusterId();
        announcedReaderNumber = Math.max(announcedReaderNumber, welcome.lastReaderNumber());
        endpoint.replicaId = welcome.replicaId();
        endpoint.isLocal = !welcome.site().isEmpty() && welcome.site().equals(settings.site());
    }

    /** Keeps the earlier endpoints, because a replica that has just restarted may report an outdated address. */
    void recordMembers(MemberList list) {
        list.addressesById().values().forEach(Addresses::parseAddress);
        if (list.changeCount() > members.changeCount()) {
            // Otherwise the removed replicas of many changes would leave no endpoint for a new one.
            endpoints.stream()
                    .filter(endpoint -> !endpoint.isDiscoveredReader
                            && !settings.addresses().contains(endpoint.address))
                    .forEach(endpoint ->
                            endpoint.isRetired = !list.addressesById().containsValue(endpoint.address));
        }
        if (list.changeCount() >= members.changeCount()) {
            members = list;
            list.addressesById().forEach(this::learnMember);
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
            added.replicaId = endpoint.isDiscoveredReader ? endpoint.replicaId : findMemberId(endpoint.address);
        }
        return sameName.indexOf(endpoint) % addressCount;
    }

    /** Returns null until the list that a welcome has announced arrives. */
    @Nullable
    ReaderList findReaders() {
        return getMembers().isEmpty() || readers.lastNumber() < announcedReaderNumber ? null : readers;
    }

    /** Ignores the list of a replica that has not heard of the latest reader yet. */
    void recordReaders(ReaderList list) {
        if (list.lastNumber() < readers.lastNumber()) {
            return;
        }
        readers = list;
        List<String> addresses =
                list.readers().stream().map(ReaderList.Reader::address).toList();
        endpoints.stream()
                .filter(endpoint -> endpoint.isDiscoveredReader)
                .forEach(endpoint -> endpoint.isRetired = !addresses.contains(endpoint.address));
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
        int index = findFreeIndex();
        if (index < MAX_ENDPOINT_COUNT - VOTER_ENDPOINT_COUNT) {
            Endpoint endpoint = putEndpoint(index, reader.address());
            endpoint.replicaId = reader.id();
            endpoint.isDiscoveredReader = true;
            endpoint.stateEndNanos = Endpoint.NEVER;
        }
    }

    private int findFreeIndex() {
        return endpoints.stream()
                .filter(endpoint -> endpoint.isRetired && endpoint.isDormant())
                .mapToInt(endpoint -> endpoint.index)
                .findFirst()
                .orElse(endpoints.size());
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

    private int findMemberId(String address) {
        return getMembers().keySet().stream()
                .filter(replicaId -> address.equals(getMembers().get(replicaId)))
                .findFirst()
                .orElse(Endpoint.UNKNOWN_REPLICA);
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
        if (known.isEmpty() && settings.discoverMembers() && findFreeIndex() < MAX_ENDPOINT_COUNT) {
            putEndpoint(findFreeIndex(), address).replicaId = replicaId;
        }
    }

    private List<Endpoint> listEndpoints(String address) {
        return endpoints.stream()
                .filter(endpoint -> endpoint.address.equals(address))
                .toList();
    }

    private Endpoint addEndpoint(String address) {
        return putEndpoint(endpoints.size(), address);
    }

    private Endpoint putEndpoint(int index, String address) {
        Endpoint endpoint = new Endpoint(index, address, random);
        if (index == endpoints.size()) {
            endpoints.add(endpoint);
        } else {
            endpoints.set(index, endpoint);
        }
        return endpoint;
    }
}
