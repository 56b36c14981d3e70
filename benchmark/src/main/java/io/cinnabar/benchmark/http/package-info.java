/** Sends the workload over the HTTP API, as many shops behind a load balancer would. */
package io.cinnabar.benchmark.http;
