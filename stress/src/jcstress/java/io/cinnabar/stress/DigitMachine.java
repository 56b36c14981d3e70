package io.cinnabar.stress;

import io.cinnabar.engine.ExecutionContext;
import io.cinnabar.engine.StateMachine;
import io.cinnabar.engine.image.Image;
import io.cinnabar.engine.partition.Segment;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Envelope;

/**
 * Keeps a decimal number in each segment. A command appends its digit to the number of each of its keys, so the number
 * shows the order of execution. A read returns the number.
 */
final class DigitMachine implements StateMachine {
    /** Each command also allocates this much, so that the second one moves the image while a snapshot reads it. */
    private static final int GROWTH_BYTES = 1024;

    @Override
    public void validate(byte[] array, int offset, boolean isCommand) {}

    @Override
    public boolean isAdministrative(byte[] array, int offset) {
        return false;
    }

    @Override
    public void executeCommand(byte[] array, int offset, ExecutionContext context, ByteWriter result) {
        for (int keyIndex = 0; keyIndex < Envelope.getKeyCount(array, offset); keyIndex++) {
            Segment segment = context.getSegment(keyIndex);
            Image image = segment.getImage();
            if (segment.getRoot() == Image.NULL) {
                segment.setRoot(image.allocate(Long.BYTES));
            }
            int root = segment.getRoot();
            image.putLong(root, 10 * image.getLong(root) + array[Envelope.getCommandBodyOffset(array, offset)]);
            image.allocate(GROWTH_BYTES);
        }
    }

    @Override
    public void executeRead(byte[] array, int offset, ExecutionContext context, ByteWriter result) {
        Segment segment = context.getSegment(0);
        result.writeLong(
                segment.getRoot() == Image.NULL ? 0 : segment.getImage().getLong(segment.getRoot()));
    }
}
