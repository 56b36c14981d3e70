/** The format of the log on standard error. It uses no JSON library, whose loading would delay every rejoin. */
package io.cinnabar.cli.logging;
