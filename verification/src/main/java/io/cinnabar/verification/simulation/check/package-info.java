/**
 * The invariants that a simulation checks, and what it counts.
 *
 * <p>Details of some invariants:
 *
 * <ul>
 *   <li>{@code COMMITTED_IS_DURABLE}: When an entry is first executed, a majority has synced it. Checked for every
 *       16th entry.
 *   <li>{@code SKIPPED_PREFIX_IS_STORED}: Every majority of intact replicas has one without a gap that has synced
 *       everything through the highest skip point. Checked at each skip, after each recovery from a data fault, and
 *       for every 16th entry while a gap is open.
 *   <li>{@code READ_MATCHES_ORACLE}: A read is the oracle's result at some time between its start and its end. A read
 *       of details may be skipped only by a replica that has just begun a repair, or lost its transfer.
 *   <li>{@code PROGRESS}: Within 60 s after the faults stop, every replica answers, votes and has the oracle's digest.
 *       In 40% of the seeds, the others must first do so while a minority stays cut off. In 30%, a majority must then
 *       commit under load, and sell once the stopped load's commands have committed, each within 60 s, beside a
 *       minority that stays down, partly connected or hung, also after restarts and with slow syncs or long round
 *       trips.
 * </ul>
 */
package io.cinnabar.verification.simulation.check;
