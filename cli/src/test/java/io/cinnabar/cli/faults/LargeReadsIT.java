package io.cinnabar.cli.faults;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.cluster.ReplicaAddress;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.inventory.Coach;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.DepartureDefinition;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.Limits;
import io.cinnabar.protocol.inventory.Query;
import io.cinnabar.protocol.inventory.Stop;
import io.cinnabar.protocol.wire.ClientHello;
import io.cinnabar.protocol.wire.FrameType;
import io.cinnabar.verification.faults.workload.Polling;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Small requests whose results together exceed a replica's heap several times. */
class LargeReadsIT extends ClusterUnderLoad {
    private static final int CONNECTION_COUNT = 2500;
    private static final int LARGE_DEPARTURE_COUNT = 1000;
    private static final Query.GetManifest MANIFEST =
            new Query.GetManifest(DEPARTURE, null, Limits.MAX_MANIFEST_PAGE_BOOKINGS, true);

    private final List<Socket> sockets = new ArrayList<>();

    @AfterEach
    void closeSockets() throws IOException {
        for (Socket socket : sockets) {
            socket.close();
        }
        sockets.clear();
    }

    @Test
    void clientsRequestLargeResultsAndReadNothing() throws IOException {
        startCluster(3);
        List<String> references = IntStream.range(0, 16)
                .mapToObj(index -> purchaseSeat(Limits.MAX_DETAILS_BYTES - 100).toString())
                .toList();
        for (int readCount : List.of(1, 8)) {
            ByteWriter reads = new ByteWriter();
            IntStream.range(0, readCount).forEach(index -> MANIFEST.encode(reads, 0, 0, 0));
            byte[] frames = new ByteWriter()
                    .writeBytes(IncompleteFramesIT.encodeFrame(
                            FrameType.HELLO, new ClientHello(ClientHello.ANY_CLUSTER, "").encode()))
                    .writeBytes(IncompleteFramesIT.encodeFrame(FrameType.READS, reads.finish()))
                    .finish();
            sendTogether(getAddress().resolveClientAddress(), CONNECTION_COUNT, index -> frames);
            assertManifestIsServed();
            closeSockets();
        }
        for (String path :
                List.of("/v1/bookings/" + references.getFirst(), formatPath(DEPARTURE) + "/manifest?details=true")) {
            sendTogether(getAddress().resolveHttpAddress(), CONNECTION_COUNT, index -> encodeHttp("GET " + path, ""));
            assertThat(readStatuses()).contains(200).isSubsetOf(200, 503);
            closeSockets();
        }
        assertManifestIsServed();
        load.stopAndAudit();
    }

    @Test
    void clientsReadManyLargeDefinitions() throws IOException {
        startCluster(3);
        List<DepartureId> departures = IntStream.range(0, LARGE_DEPARTURE_COUNT)
                .mapToObj(this::loadLargeDeparture)
                .toList();
        for (DepartureId departure : departures) {
            sendTogether(
                    getAddress().resolveHttpAddress(),
                    1,
                    index -> encodeHttp("GET " + formatPath(departure) + "/availability", ""));
            assertThat(readStatuses()).containsExactly(200);
            closeSockets();
        }
        sendTogether(
                getAddress().resolveHttpAddress(),
                LARGE_DEPARTURE_COUNT / 10,
                index -> encodeHttp(
                        "POST /v1/availability",
                        departures.subList(10 * index, 10 * index + 10).stream()
                                .map(id -> "{\"train\":\"%s\",\"date\":\"%s\"}"
                                        .formatted(id.getTrain(), id.getServiceDate()))
                                .collect(Collectors.joining(",", "{\"ranges\":[", "]}"))));
        assertThat(readStatuses()).contains(200).isSubsetOf(200, 503);
        for (String suffix : List.of("", "/seats")) {
            closeSockets();
            sendTogether(
                    getAddress().resolveHttpAddress(),
                    LARGE_DEPARTURE_COUNT,
                    index -> encodeHttp("GET " + formatPath(departures.get(index)) + suffix, ""));
            assertThat(readStatuses()).contains(200).isSubsetOf(200, 503);
        }
        load.stopAndAudit();
    }

    private DepartureId loadLargeDeparture(int index) {
        DepartureId id = new DepartureId("large" + index, DEPARTURE.getServiceDate());
        List<Coach> coaches = IntStream.range(0, Limits.MAX_COACHES)
                .mapToObj(coach -> new Coach(
                        index + "-" + coach,
                        "standard",
                        Coach.Kind.SEATS,
                        IntStream.range(0, Limits.MAX_SEATS_PER_COACH)
                                .mapToObj(seat -> coach + "-" + seat)
                                .toList()))
                .toList();
        client.submit(new Command.LoadDeparture(
                        new DepartureDefinition(id, List.of(new Stop("A", ""), new Stop("B", "")), coaches)))
                .join()
                .getValue();
        return id;
    }

    /** Connects first, so that the requests arrive within milliseconds. */
    private void sendTogether(InetSocketAddress address, int connectionCount, IntFunction<byte[]> requests)
            throws IOException {
        while (sockets.size() < connectionCount) {
            Socket socket = new Socket();
            sockets.add(socket);
            socket.setReceiveBufferSize(4096);
            socket.setSoTimeout((int) Polling.PROGRESS_TIMEOUT.toMillis());
            socket.connect(address);
        }
        for (int index = 0; index < connectionCount; index++) {
            sockets.get(index).getOutputStream().write(requests.apply(index));
        }
    }

    /** Reads only the start of each response. */
    private List<Integer> readStatuses() throws IOException {
        List<Integer> statuses = new ArrayList<>();
        for (Socket socket : sockets) {
            String statusLine = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8)).readLine();
            assertThat(statusLine).startsWith("HTTP/1.1 ");
            statuses.add(Integer.parseInt(statusLine.substring(9, 12)));
        }
        return statuses;
    }

    private void assertManifestIsServed() {
        assertThat(Polling.waitForResult("replica 1 answers", () -> client.submitTo(1, MANIFEST))
                        .getValue()
                        .bookings())
                .hasSizeGreaterThanOrEqualTo(8);
    }

    private ReplicaAddress getAddress() {
        return cluster.getProcesses().getAddresses().getFirst();
    }

    private static String formatPath(DepartureId departure) {
        return "/v1/departures/%s/%s".formatted(departure.getTrain(), departure.getServiceDate());
    }

    private static byte[] encodeHttp(String methodAndPath, String body) {
        return (methodAndPath + " HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\nContent-Length: "
                        + body.length() + "\r\n\r\n" + body)
                .getBytes(UTF_8);
    }
}
