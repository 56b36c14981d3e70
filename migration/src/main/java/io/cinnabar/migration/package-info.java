/**
 * Converts the checkpoints, logs and backups of releases 0.1.0 to 0.1.2. No other package knows their formats, which
 * docs/storage.md describes.
 */
package io.cinnabar.migration;
