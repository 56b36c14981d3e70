/** The file operations that storage needs, on a real directory or in memory with injected faults. */
package io.cinnabar.storage.file;
