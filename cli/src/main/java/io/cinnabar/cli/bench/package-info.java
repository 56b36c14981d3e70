/** The commands {@code bench}, {@code demo} and {@code dev}. */
package io.cinnabar.cli.bench;
