/** Measures a replica and its peers, for Prometheus and the dashboard. Nothing here sees the content of a request. */
package io.cinnabar.api.metrics;
