package io.cinnabar.engine.image;

/**
 * A lower bound on an image's free bytes that are in blocks too small for {@code blockBytes}. It is exact whenever the
 * image has just been extended for such a block. It is not state: it starts at 0 after a load.
 */
final class FragmentEstimate {
    private final int blockBytes;
    private int fragmentBytes;

    FragmentEstimate(int blockBytes) {
        this.blockBytes = blockBytes;
    }

    int getFragmentBytes() {
        return fragmentBytes;
    }

    /** No free block could hold {@code requestedBytes}. */
    void recordExtension(int requestedBytes, int freeBytes) {
        if (requestedBytes <= blockBytes) {
            fragmentBytes = freeBytes;
        }
    }

    /** A free block of {@code sourceBytes} was taken. */
    void recordReuse(int sourceBytes) {
        if (sourceBytes < blockBytes) {
            fragmentBytes = Math.max(0, fragmentBytes - sourceBytes);
        }
    }

    void clear() {
        fragmentBytes = 0;
    }
}
