package io.cinnabar.replica.request;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.protocol.Refusal;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class AdmissionLimitTests {
    private static final int BATCH_COST = 1000;
    private static final int MAX_BYTES = 100 * BATCH_COST;
    private static final long ATTEMPT_NANOS = 1_000_000;

    private final AdmissionLimit limit = new AdmissionLimit(MAX_BYTES);
    private long nowNanos;

    private final class Client implements RequestBatch.Callback {
        final RefusalTimer refusals = new RefusalTimer(() -> nowNanos);
        long outstandingBytes;

        RequestBatch createBatch() {
            return new RequestBatch(true, new byte[BATCH_COST - RequestBatch.OVERHEAD_BYTES], 10, this);
        }

        boolean trySubmit() {
            nowNanos += ATTEMPT_NANOS;
            boolean isAdmitted = limit.tryAdmit(createBatch());
            outstandingBytes += isAdmitted ? BATCH_COST : 0;
            if (!isAdmitted) {
                onRefused(Refusal.OVERLOADED);
            }
            return isAdmitted;
        }

        @Override
        public long getClientOutstandingBytes() {
            return outstandingBytes;
        }

        @Override
        public long getClientWaitMillis() {
            return refusals.getWaitMillis(true);
        }

        @Override
        public void onResults(RequestBatch.Results results) {
            refusals.recordResults(true);
        }

        @Override
        public void onRefused(Refusal refusal) {
            refusals.recordRefusal(true, refusal);
        }
    }

    @Test
    void greedyClientsLeaveAShareForAnother() {
        List<Client> greedyClients = Stream.generate(Client::new).limit(4).toList();
        for (int round = 0; round < 100; round++) {
            greedyClients.forEach(Client::trySubmit);
        }

        assertThat(greedyClients).allMatch(client -> client.outstandingBytes == MAX_BYTES / 5);
        assertThat(new Client().trySubmit()).isTrue();
    }

    @Test
    void largeRequestsAreAdmittedUpToFourTimesTheLimit() {
        RequestBatch batch =
                new RequestBatch(true, new byte[4 * (BATCH_COST - RequestBatch.OVERHEAD_BYTES)], 1, new Client());

        assertThat(Stream.generate(() -> batch).limit(200).filter(limit::tryAdmit))
                .hasSize(MAX_BYTES / BATCH_COST);
    }

    @Test
    void refusedClientIsAdmittedWhileOthersAreAnswered() {
        List<Client> admittedClients = Stream.generate(Client::new)
                .limit(200)
                .filter(Client::trySubmit)
                .toList();
        Client refusedClient = new Client();

        for (Client client : admittedClients) {
            limit.complete(client.createBatch(), _ -> {});
            client.outstandingBytes = 0;
            client.trySubmit();
            refusedClient.trySubmit();
        }

        assertThat(refusedClient.outstandingBytes).isPositive();
    }

    @Test
    void longestRefusedClientIsAdmittedFirst() {
        List<Client> admittedClients =
                Stream.generate(Client::new).limit(MAX_BYTES / BATCH_COST).toList();
        assertThat(admittedClients).allMatch(Client::trySubmit);
        Client longestRefusedClient = new Client();
        assertThat(longestRefusedClient.trySubmit()).isFalse();
        nowNanos += TimeUnit.SECONDS.toNanos(2);

        // The later clients outnumber the reserve, and all retry before the longest-refused one does.
        List<Client> laterClients = Stream.generate(Client::new).limit(100).toList();
        assertThat(laterClients).noneMatch(Client::trySubmit);
        nowNanos += TimeUnit.SECONDS.toNanos(1);
        List<Client> stillRefusedClients =
                laterClients.stream().filter(client -> !client.trySubmit()).toList();

        assertThat(stillRefusedClients).isNotEmpty();
        assertThat(longestRefusedClient.trySubmit()).isTrue();
        assertThat(stillRefusedClients).noneMatch(Client::trySubmit);
    }

    @Test
    void refusedClientsExceedTheLimitByHalfAtMost() {
        List<Client> clients = Stream.generate(Client::new).limit(1000).toList();
        for (int round = 0; round < 20; round++) {
            clients.forEach(Client::trySubmit);
        }

        assertThat(limit.getOutstandingBytes()).isEqualTo(MAX_BYTES * 3 / 2);
    }

    @Test
    void manyLightClientsAreBoundedToo() {
        assertThat(Stream.generate(Client::new).limit(200).filter(Client::trySubmit))
                .hasSize(MAX_BYTES / BATCH_COST);
    }
}
