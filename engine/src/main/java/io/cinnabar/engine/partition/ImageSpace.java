package io.cinnabar.engine.partition;

import io.cinnabar.engine.image.Image;

/**
 * How much an image can store before it must grow.
 *
 * @param recordRoomBytes see {@link Image#getRecordRoomBytes}
 * @param resultRoomBytes see {@link Image#getResultRoomBytes}
 */
public record ImageSpace(int length, int recordRoomBytes, int resultRoomBytes) {}
