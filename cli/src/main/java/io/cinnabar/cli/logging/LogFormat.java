package io.cinnabar.cli.logging;

/** How log events are written. */
public enum LogFormat {
    /** One line per event. The lines of a stack trace follow it, each starting with a tab. */
    TEXT,
    /** One JSON object per line. */
    JSON
}
