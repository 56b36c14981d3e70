/**
 * The asynchronous Java client.
 *
 * <h2>Retries</h2>
 *
 * <ul>
 *   <li>A request leaves at once if no other is in flight. Otherwise requests are collected for an eighth of the
 *       recent latency, 2 ms at most, and leave in one frame.
 *   <li>A frame goes to the leader, which saves a round trip, unless it stalls or a follower has been answering much
 *       faster. The replica that receives a command sends it to all the others, so when the log grows by more than 32
 *       MB/s (with five replicas), the leader tells clients to spread over the fastest followers instead.
 *   <li>An unused replica is measured again every few seconds, with a single request. After a refusal for overload,
 *       the client sends that replica only as much as it admitted.
 *   <li>After a refusal or a closed connection the frame goes to another replica at once, with the same request ids
 *       and deadlines. After silence it does so too, and the first attempt may still answer. The attempt timeout is
 *       twice the mean latency plus four deviations, between {@code minAttemptTimeout} and a quarter of the request
 *       timeout. It doubles with each unanswered attempt of a frame.
 *   <li>A replica that refused or was silent gets no requests until, after a jittered backoff of 2 to 250 ms, it
 *       answers a ping with "serving". A connection whose ping is unanswered for 5 s is replaced. Both timers restart
 *       while a response keeps arriving. Behind a frame of 16 KiB or more, a ping gets four times the age of its
 *       requests if that is longer, within their timeout. A replica with a full disk gets no sales during its backoff,
 *       and still gets reads and cancellations.
 *   <li>Deadlines are in the cluster's log time, which the client learns from replies. Its own wall clock is used only
 *       to create timed ids. After two minutes without a result, it pings the replicas before it sends a command.
 *   <li>If a command misses its deadline because that estimate was wrong, the client corrects the deadline and sends
 *       it again. After an unanswered attempt it does so only if the retention of the caller's request id makes that
 *       safe.
 * </ul>
 *
 * <h2>Many clients</h2>
 *
 * <p>A small frame costs a replica's network as much as a large one, so replicas tell clients how many others are
 * active: those that send a request in an average 10 ms.
 *
 * <ul>
 *   <li>64 or more in the cluster: Avoids the leader, and keeps to one follower chosen at random. It uses a second
 *       while that answers twice as fast or the first is full, and others only if these fail. Clients on one
 *       {@code ClientThreads} choose alike in groups of 8.
 *   <li>More than 12 on its replica: Leaves an interval between frames: its latency times their number over 96, at
 *       most the latency and 250 ms. The interval is rounded to a power of two, so the clients of one machine send
 *       together.
 * </ul>
 *
 * <p>Congestion therefore lowers the packet rate instead of growing a queue. One client for each process gives the
 * lowest latency, because its requests share frames without waiting.
 *
 * <h2>Overload</h2>
 *
 * <p>A refusal for overload limits the client's bytes in flight, over all replicas, to what was admitted; results
 * raise that limit by a quarter in each round trip. If refusals repeat with nothing else in flight, the client pauses
 * for 50 ms, doubling up to 2 s. The refusal of a {@code submitTo} request limits only its own replica.
 *
 * <p>When requests have waited for a replica with room throughout 500 ms in which results kept arriving, the client
 * lowers its limit of requests in flight to the number of those results. The excess then fails at once with
 * {@code BACKPRESSURE}, and the rest take about half a second. The limit is never below 2,048, and doubles in each 500
 * ms without such a backlog. An outage does not lower it, even if reads still succeed or late results arrive: requests
 * then wait for the request timeout. While it is lowered, a request with less than one attempt timeout left is no
 * longer sent, and fails with {@code TIMEOUT}.
 *
 * <p>A replica gives a few greedy clients equal shares. When a thousand overload it together, throughput holds, and
 * those that have been refused for longest are admitted first. The shares still differ, and some requests time out.
 */
package io.cinnabar.client;
