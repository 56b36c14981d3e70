/** The partitions of a state, their segments and indexes, and the execution of one request on them. */
package io.cinnabar.engine.partition;
