/** Commands, results and their versioned binary encoding. */
package io.cinnabar.protocol;
