/**
 * Sends the workload over the HTTP API, as many shops behind a load balancer would.
 *
 * <p>The generator uses 4,000 connections, each with one request, which goes to the ready replica with the most idle
 * ones. The rate rises during a warm-up of 40 s. Every command has an {@code Idempotency-Key}, and is repeated after a
 * 503, a lost connection or 2 s of silence. The preload, probes and verification use the Java client.
 */
package io.cinnabar.benchmark.http;
