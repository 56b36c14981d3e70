/** The commands that inspect and steer a cluster's replicas. */
package io.cinnabar.cli.cluster;
