package io.cinnabar.benchmark.execution;

import io.cinnabar.storage.LogEntry;
import java.util.List;

/**
 * Consecutive log entries, and what executing them one by one gave.
 *
 * @param resultChecksum the CRC-32C of every command's result, in order
 */
record LogSlice(List<LogEntry> entries, long throughputCount, long changedCount, long resultChecksum) {}
