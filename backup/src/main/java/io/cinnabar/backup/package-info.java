/** Writes, verifies and reads backups. */
package io.cinnabar.backup;
