/** Log, checkpoint and metadata files. */
package io.cinnabar.storage;
