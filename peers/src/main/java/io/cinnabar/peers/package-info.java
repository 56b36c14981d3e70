/** Other replication libraries as systems under test. This package starts and observes their local clusters. */
package io.cinnabar.peers;
