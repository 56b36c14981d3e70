package io.cinnabar.api.endpoint;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.api.connection.RequestValidator;
import io.cinnabar.inventory.InventoryStateMachine;
import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Operation;
import io.cinnabar.protocol.ResultCode;
import io.cinnabar.protocol.admin.AdminRequest;
import io.cinnabar.protocol.admin.ReplicaStatus;
import io.cinnabar.protocol.inventory.BookingId;
import io.cinnabar.protocol.inventory.BookingReference;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.KeyedCommand;
import io.cinnabar.protocol.inventory.LineRequest;
import io.cinnabar.protocol.inventory.Query;
import io.cinnabar.protocol.inventory.Seat;
import io.cinnabar.replica.request.RequestBatch;
import io.cinnabar.replica.request.RequestHandler;
import java.lang.ref.WeakReference;
import java.time.LocalDate;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class BatchingSubmitterTests {
    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private final List<WeakReference<Object>> decodedResults = new ArrayList<>();

    @Test
    void aDecodedResultIsGarbageBeforeItsBatchEnds() {
        RequestHandler handler = new ImmediateHandler();
        BatchingSubmitter submitter = new BatchingSubmitter(
                handler, new RequestValidator(InventoryStateMachine.create(), handler), tasks::add);
        for (int index = 0; index < 10; index++) {
            submitter.submit(new TrackedRead(), null);
        }
        CompletableFuture<Long> reachableCount = submitter
                .submit(new TrackedRead(), null)
                .thenApply(_ -> {
                    System.gc();
                    return decodedResults.stream()
                            .filter(result -> result.get() != null)
                            .count();
                });

        while (!tasks.isEmpty()) {
            tasks.remove().run();
        }

        assertThat(decodedResults).hasSize(11);
        assertThat(reachableCount).isCompletedWithValueMatching(count -> count <= 1);
    }

    @Test
    void aSkippedReadRepeatsAllThatWereSubmittedTogether() {
        ImmediateHandler handler = new ImmediateHandler();
        handler.skipsNextLastRead = true;
        BatchingSubmitter submitter = new BatchingSubmitter(
                handler, new RequestValidator(InventoryStateMachine.create(), handler), tasks::add);
        CompletableFuture<List<Object>> results =
                submitter.submitTogether(List.of(new TrackedRead(), new TrackedRead(), new TrackedRead()));
        while (!tasks.isEmpty()) {
            tasks.remove().run();
        }
        assertThat(handler.batchSizes).containsExactly(3, 3);
        assertThat(results).isCompletedWithValueMatching(values -> values.size() == 3);
        assertThat(decodedResults).hasSize(3);
    }

    @Test
    void onAFullDiskNoSaleSharesABatchWithAKeyedCancellation() {
        ImmediateHandler handler = new ImmediateHandler();
        handler.isDiskFull = true;
        BatchingSubmitter submitter = new BatchingSubmitter(
                handler, new RequestValidator(InventoryStateMachine.create(), handler), tasks::add);
        DepartureId departure = new DepartureId("1", LocalDate.of(2090, 1, 1));
        BookingId id = new BookingId(1, 2);
        KeyedCommand.Request<?> request = KeyedCommand.Request.forBooking(id, 1, /* isLongLived= */ false);
        Operation<?> cancellation = request.createExecution(new Command.Cancel(new BookingReference(id, departure)));
        Operation<?> sale = request.createExecution(new Command.Buy(
                id, List.of(new LineRequest.NamedSeats(departure, 0, 1, List.of(new Seat(0, 0)))), new byte[0]));

        List.of(cancellation, sale, cancellation).forEach(command -> submitter.submit(command, null));
        while (!tasks.isEmpty()) {
            tasks.remove().run();
        }

        assertThat(handler.batchSizes).containsExactly(1, 2);
        assertThat(cancellation.canGrowState()).isFalse();
        assertThat(sale.canGrowState()).isTrue();
    }

    private final class TrackedRead implements Operation<Object> {
        @Override
        public boolean isCommand() {
            return false;
        }

        @Override
        public void encode(ByteWriter writer, long requestIdHigh, long requestIdLow, long deadline) {
            new Query.GetDeparture(new DepartureId("1", LocalDate.of(2090, 1, 1))).encode(writer, 0, 0, 0);
        }

        @Override
        public Object decodeResult(ByteReader reader) {
            Object result = new Object();
            decodedResults.add(new WeakReference<>(result));
            return result;
        }
    }

    private static final class ImmediateHandler implements RequestHandler {
        final List<Integer> batchSizes = new ArrayList<>();
        boolean skipsNextLastRead;
        boolean isDiskFull;

        @Override
        public void submit(RequestBatch batch) {
            batchSizes.add(batch.count());
            batch.callback().onResults(target -> {
                for (int index = 0; index < batch.count(); index++) {
                    if (skipsNextLastRead && index == batch.count() - 1) {
                        skipsNextLastRead = false;
                        target.writeInt(0);
                    } else {
                        target.writeInt(1).writeEnum(ResultCode.EXECUTED);
                    }
                }
            });
        }

        @Override
        public void administer(AdminRequest request, Consumer<ReplicaStatus> callback) {
            throw new UnsupportedOperationException();
        }

        @Override
        public boolean isDiskFull() {
            return isDiskFull;
        }

        @Override
        public boolean isServing() {
            return true;
        }

        @Override
        public boolean isLogRateHigh() {
            return false;
        }

        @Override
        public boolean isLeader() {
            return true;
        }

        @Override
        public long getLogTime() {
            return 0;
        }
    }
}
