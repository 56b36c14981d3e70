/** One replica, without threads, clocks or sockets; start at {@link io.cinnabar.replica.Replica}. */
package io.cinnabar.replica;
