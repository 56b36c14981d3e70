/** Plans and runs a rejoin, and serves state to other replicas. */
package io.cinnabar.recovery;
