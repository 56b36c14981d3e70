package io.cinnabar.storage.log;

/** The first sector and first entry of a batch. */
record BatchLocation(int sector, long firstIndex) {}
