/**
 * The benchmark scenarios.
 *
 * <h2>Conditions</h2>
 *
 * <ul>
 *   <li>{@code reads}: The highest rate of linearizable availability reads beside the commands.
 *   <li>{@code reader-restart}: A quarter of the readers is killed, and they start together 30 s later.
 *   <li>{@code checkpoint}: The longest gap and the extra memory during three checkpoints.
 *   <li>{@code uneven-links}: Tickets, with one path from the leader limited to half the log's byte rate, and then
 *       every path.
 *   <li>{@code burst}: Tickets and as many reads, doubled three times for 5 s while one follower is down.
 *   <li>{@code retention}: Departures are loaded and retired daily.
 * </ul>
 */
package io.cinnabar.benchmark.scenario;
