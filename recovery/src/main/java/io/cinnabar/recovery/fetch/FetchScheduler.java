package io.cinnabar.recovery.fetch;

import static io.cinnabar.recovery.RecoverySettings.MAX_WINDOW;
import static io.cinnabar.recovery.RecoverySettings.PROBE_INTERVAL_NANOS;
import static io.cinnabar.recovery.RecoverySettings.RESPONSE_TIMEOUT_NANOS;

import io.cinnabar.protocol.MalformedMessageException;
import io.cinnabar.recovery.RecoveryContext;
import io.cinnabar.recovery.message.FetchResponse;
import io.cinnabar.recovery.message.Message.FetchRefusal;
import io.cinnabar.recovery.message.Message.FetchRequest;
import io.cinnabar.recovery.message.MessageCodec;
import io.cinnabar.recovery.message.Query;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Spreads fetches over the sources and completes each exactly once, whatever the network loses, repeats or reorders.
 * Work that times out is sent elsewhere, but a late response still counts, so a slow link makes progress. Confined to
 * the core thread; responses are verified and consumed on background threads.
 */
public final class FetchScheduler {
    private static final Logger LOGGER = LoggerFactory.getLogger(FetchScheduler.class);

    /** How long a late response still counts. On a slow link, the first one is what raises the timeouts. */
    private static final long MAX_REQUEST_AGE_NANOS = Duration.ofMinutes(10).toNanos();

    private final RecoveryContext context;
    private final SourceSet sources;
    private final ResponseListener responseListener;
    private final Map<Long, Request> requestsById = new LinkedHashMap<>();
    private final ArrayDeque<Job> retryQueue = new ArrayDeque<>();

    private int processingCount;

    /** Counts the responses. */
    @FunctionalInterface
    public interface ResponseListener {
        void onResponse(int peerId, int byteCount);
    }

    public FetchScheduler(RecoveryContext context, SourceSet sources, ResponseListener responseListener) {
        this.context = context;
        this.sources = sources;
        this.responseListener = responseListener;
    }

    /** Sends requests until the windows are full or no work is left. The suppliers are in order of priority. */
    public void sendRequests(List<Fetch.Supplier> suppliers) {
        long nowNanos = context.getNanos();
        boolean isSent = true;
        while (isSent && processingCount < 2 * MAX_WINDOW) {
            isSent = false;
            for (Source source : sources.listCandidates(nowNanos)) {
                Job job = pollJob(source, suppliers);
                if (job != null) {
                    sendRequest(job, source, nowNanos);
                    isSent = true;
                    break;
                }
            }
        }
    }

    public void expireRequests() {
        if (requestsById.isEmpty()) {
            retryQueue.removeIf(Job::isObsolete);
            return;
        }
        long nowNanos = context.getNanos();
        long timeoutNanos = sources.getRequestTimeoutNanos();
        long maxAgeNanos = Math.max(timeoutNanos, MAX_REQUEST_AGE_NANOS);
        for (Iterator<Request> iterator = requestsById.values().iterator(); iterator.hasNext(); ) {
            Request request = iterator.next();
            long ageNanos = nowNanos - request.sentNanos;
            if (ageNanos < timeoutNanos) {
                break;
            }
            if (request.isInFlight && nowNanos - request.progressNanos >= timeoutNanos) {
                request.source.recordTimeout(nowNanos, timeoutNanos);
                abandon(request);
            }
            if (ageNanos > maxAgeNanos && !request.isInFlight) {
                iterator.remove();
            }
        }
    }

    /** Moves the peer's work to the others at once. */
    public void handleDisconnection(int peerId) {
        sources.get(peerId).clearStatus();
        sources.get(peerId).clearFailures();
        for (Request request : requestsById.values()) {
            if (request.isInFlight && request.source.getPeerId() == peerId) {
                abandon(request);
            }
        }
    }

    public void handleRefusal(int peerId, FetchRefusal refusal) {
        Request request = removeRequest(peerId, refusal.requestId());
        if (request != null && request.isInFlight) {
            request.source.recordFailure(context.getNanos(), PROBE_INTERVAL_NANOS);

            abandon(request);
        }
    }

    public void handleResponse(int peerId, FetchResponse response) {
        Request request = removeRequest(peerId, response.getRequestId());
        if (request == null) {
            return;
        }
        if (request.isInFlight) {
            request.source.recordRequestEnd();
        }
        responseListener.onResponse(peerId, response.getLength());
        restartLaterTimeouts(request);
        long latencyNanos = context.getNanos() - request.sentNanos;
        Job job = request.job;
        if (job.isObsolete()) {
            request.source.recordResponse(request.query, response.getLength(), 0, latencyNanos);
            return;
        }
        job.isAnswered = true;
        processingCount++;
        context.background().execute(() -> processResponse(request, response, latencyNanos));
    }

    /**
     * A request that only queues behind earlier ones is not repeated, which would send its bytes twice over a slow link.
     * The sources share this replica's link, so a timely response of another source counts too.
     */
    private void restartLaterTimeouts(Request answered) {
        long nowNanos = context.getNanos();
        for (Request request : requestsById.values()) {
            if ((request.source == answered.source || answered.isInFlight)
                    && request.sentNanos - answered.sentNanos >= 0) {
                request.progressNanos = nowNanos;
            }
        }
    }

    private void processResponse(Request request, FetchResponse response, long latencyNanos) {
        Runnable completion;
        try {
            Runnable fetchCompletion = request.job.fetch.process(response.openBody());
            completion = () -> {
                request.source.recordResponse(
                        request.query, response.getLength(), response.getCommitIndex(), latencyNanos);
                sources.observeTerm(response.getTerm());
                if (!request.job.fetch.isCancelled()) {
                    fetchCompletion.run();
                    if (request.job.fetch.continueAfter(request.source)) {
                        retry(new Job(request.job.fetch));
                    }
                }
            };
        } catch (MalformedMessageException e) {
            completion = () -> {
                LOGGER.warn("invalid response from peerId={}: {}", request.source.getPeerId(), e.getMessage());
                request.source.recordFailure(context.getNanos(), RESPONSE_TIMEOUT_NANOS);
                request.job.isAnswered = false;
                retry(request.job);
            };
        }
        Runnable outcome = completion;
        context.core().execute(() -> {
            processingCount--;
            outcome.run();
        });
    }

    private @Nullable Request removeRequest(int peerId, long requestId) {
        Request request = requestsById.get(requestId);
        return request != null && request.source.getPeerId() == peerId ? requestsById.remove(requestId) : null;
    }

    private void abandon(Request request) {
        request.isInFlight = false;
        request.source.recordRequestEnd();
        retry(request.job);
    }

    private void retry(Job job) {
        if (!job.isObsolete() && !retryQueue.contains(job)) {
            retryQueue.add(job);
        }
    }

    private @Nullable Job pollJob(Source source, List<Fetch.Supplier> suppliers) {
        for (Iterator<Job> iterator = retryQueue.iterator(); iterator.hasNext(); ) {
            Job job = iterator.next();
            if (job.isObsolete()) {
                iterator.remove();
            } else if (job.fetch.canUse(source)) {
                iterator.remove();
                return job;
            }
        }
        for (Fetch.Supplier supplier : suppliers) {
            Fetch fetch = supplier.pollFetch(source);
            if (fetch != null) {
                return new Job(fetch);
            }
        }
        return null;
    }

    private void sendRequest(Job job, Source source, long nowNanos) {
        long requestId = context.createId();
        int streamIndex = source.recordRequest();
        Request request = new Request(job, source, nowNanos);
        requestsById.put(requestId, request);
        byte[] message = MessageCodec.encode(new FetchRequest(requestId, streamIndex, request.query));
        context.host().sendBulk(source.getPeerId(), streamIndex, message);
    }

    private static final class Job {
        private final Fetch fetch;

        private boolean isAnswered;

        Job(Fetch fetch) {
            this.fetch = fetch;
        }

        boolean isObsolete() {
            return isAnswered || fetch.isCancelled();
        }
    }

    private static final class Request {
        private final Job job;
        private final Query query;
        private final Source source;
        private final long sentNanos;
        private boolean isInFlight = true;

        /** When the request was sent, or one that was not sent later was last answered. */
        private long progressNanos;

        Request(Job job, Source source, long sentNanos) {
            this.job = job;
            query = job.fetch.getQuery();
            this.source = source;
            this.sentNanos = sentNanos;
            progressNanos = sentNanos;
        }
    }
}
