/**
 * Opens a replica's data directory.
 *
 * <h2>What a replica does on a full disk</h2>
 *
 * <ul>
 *   <li>No block or inode for a vote, or for a start: Truncates a spare log file, and repeats the write until it
 *       succeeds. Without an inode it waits until one is freed.
 *   <li>A checkpoint does not fit: Compacts the stored one: a collection whose ids come from the stored images. It
 *       needs room for the live part of one file. A checkpoint that fits in half of the free space, and is smaller
 *       than the log that it frees, may use the log's reserve.
 *   <li>The details that a transfer lacks would take the headroom: If it has a gap and garbage, deletes the manifest
 *       of its old checkpoint, and collects. The live details stay, as saved progress.
 *   <li>A transfer saves no details before the disk is full: Deletes its old checkpoint, if it has a gap or is under
 *       repair, and the disk is large enough without it. It also skips again, and drops the log before that. The next transfer fetches everything. A copied directory,
 *       which cannot skip, first starts a repair.
 *   <li>Under 256 MiB at a start: First deletes unlisted files and the log before its checkpoint, and compacts. If
 *       there was no such log, it takes the room for that from its spare log files, which only new entries replace.
 * </ul>
 */
package io.cinnabar.replica.storage;
