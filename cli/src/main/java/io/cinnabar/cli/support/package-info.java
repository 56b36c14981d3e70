/** Flags, output formats and exit codes that the commands share. */
package io.cinnabar.cli.support;
