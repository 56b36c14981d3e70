/** Load generator and scenarios. */
package io.cinnabar.benchmark;
