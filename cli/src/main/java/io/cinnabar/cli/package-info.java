/** The cinnabar command. */
package io.cinnabar.cli;
