package io.cinnabar.api.metrics;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.protocol.admin.AdminRequest;
import io.cinnabar.protocol.admin.ReplicaStatus;
import io.cinnabar.replica.request.RequestBatch;
import io.cinnabar.replica.request.RequestHandler;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class MeteredRequestHandlerTests {
    private final Queue<Runnable> coreTasks = new ArrayDeque<>();
    private final Queue<Runnable> reportTasks = new ArrayDeque<>();
    private final List<AdminRequest> executedRequests = new ArrayList<>();

    @Test
    void equalAdminRequestsShareOneCoreTaskAndAreAnsweredOnTheReportThread() {
        MeteredRequestHandler handler = new MeteredRequestHandler(new QueuingHandler(), reportTasks::add);
        AtomicInteger answerCount = new AtomicInteger();
        for (int index = 0; index < 1000; index++) {
            handler.administer(AdminRequest.GET_STATUS, _ -> answerCount.incrementAndGet());
            handler.administer(AdminRequest.CHECKPOINT, _ -> answerCount.incrementAndGet());
        }

        runTasks(reportTasks);
        runTasks(coreTasks);
        assertThat(answerCount).hasValue(0);

        runTasks(reportTasks);
        assertThat(answerCount).hasValue(2000);
        assertThat(executedRequests).containsExactly(AdminRequest.GET_STATUS, AdminRequest.CHECKPOINT);
    }

    private static void runTasks(Queue<Runnable> tasks) {
        while (!tasks.isEmpty()) {
            tasks.remove().run();
        }
    }

    private final class QueuingHandler implements RequestHandler {
        @Override
        public void submit(RequestBatch batch) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void administer(AdminRequest request, Consumer<ReplicaStatus> callback) {
            executedRequests.add(request);
            coreTasks.add(() -> callback.accept(null));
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
