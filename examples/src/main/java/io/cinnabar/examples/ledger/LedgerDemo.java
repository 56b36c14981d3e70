package io.cinnabar.examples.ledger;

import io.cinnabar.client.CinnabarClient;
import io.cinnabar.examples.ledger.LedgerOperation.SumBalances;
import io.cinnabar.examples.ledger.LedgerOperation.Transfer;
import io.cinnabar.localcluster.EmbeddedCluster;
import io.cinnabar.server.config.ClusterFormatter;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;

/** Runs random transfers on three replicas, and stops one of them midway. The argument is a new directory. */
public final class LedgerDemo {
    private static final int ACCOUNT_COUNT = 50;
    private static final int TRANSFER_COUNT = 10_000;

    private LedgerDemo() {}

    public static void main(String[] arguments) throws IOException {
        run(Path.of(arguments[0]), System.out);
    }

    public static void run(Path directory, PrintStream out) throws IOException {
        ClusterFormatter.format(directory, EmbeddedCluster.findFreeAddresses(3), false);
        try (EmbeddedCluster cluster = new EmbeddedCluster(directory, LedgerStateMachine::create).startAll();
                CinnabarClient client = cluster.connect()) {
            long[] accounts = LongStream.rangeClosed(1, ACCOUNT_COUNT).toArray();
            for (long account : accounts) {
                client.submit(new Transfer(LedgerOperation.TREASURY, account, 100))
                        .join();
            }
            SplittableRandom random = new SplittableRandom(1);
            List<CompletableFuture<Boolean>> transfers = new ArrayList<>();
            for (int index = 0; index < TRANSFER_COUNT; index++) {
                long source = random.nextLong(1, ACCOUNT_COUNT + 1);
                long target = 1 + (source + random.nextLong(ACCOUNT_COUNT - 1)) % ACCOUNT_COUNT;
                transfers.add(client.submit(new Transfer(source, target, random.nextLong(1, 50))));
                if (index == TRANSFER_COUNT / 2) {
                    cluster.stop(1);
                }
            }
            long fundedCount =
                    transfers.stream().filter(CompletableFuture::join).count();
            out.println(fundedCount + " of " + TRANSFER_COUNT + " transfers had funds");
            out.println("The accounts hold "
                    + client.submit(new SumBalances(accounts)).join() + " in total");
        }
    }
}
