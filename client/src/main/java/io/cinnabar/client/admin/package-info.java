/** Operations on a cluster's replicas, as opposed to its inventory. */
package io.cinnabar.client.admin;
