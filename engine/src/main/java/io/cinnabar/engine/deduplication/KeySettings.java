package io.cinnabar.engine.deduplication;

import io.cinnabar.engine.image.Image;
import io.cinnabar.engine.partition.Segment;
import java.nio.ByteBuffer;

/**
 * What a partition keeps for ever about the keys from which replicas derive request ids. It is in the root of the
 * {@link ResultStore}.
 *
 * <pre>
 * i32 flags, i32 unused, i128 secret
 * </pre>
 */
public final class KeySettings {
    public static final int SECRET_BYTES = 16;

    static final int BYTES = 24;

    private static final int SECRET_OFFSET = 8;
    private static final int SECRET_FLAG = 1;
    private static final int FORMER_TOKENS_FLAG = 2;

    private KeySettings() {}

    public static boolean hasSecret(Segment shared) {
        return (getFlags(shared) & SECRET_FLAG) != 0;
    }

    /** The first secret stays, so every replica derives the same ids from it, also after a restore. */
    public static void setSecretIfAbsent(Segment shared, long secretHigh, long secretLow, long logTime) {
        if (!hasSecret(shared)) {
            int offset = addFlag(shared, SECRET_FLAG, logTime) + SECRET_OFFSET;
            shared.getImage().putLong(offset, secretHigh);
            shared.getImage().putLong(offset + Long.BYTES, secretLow);
        }
    }

    /** Appends the secret, or zeros if the partition has none. */
    public static void copySecret(Segment shared, ByteBuffer target) {
        boolean hasSecret = hasSecret(shared);
        int offset = shared.getRoot() + ResultStore.KEY_SETTINGS_OFFSET + SECRET_OFFSET;
        target.putLong(hasSecret ? shared.getImage().getLong(offset) : 0)
                .putLong(hasSecret ? shared.getImage().getLong(offset + Long.BYTES) : 0);
    }

    /** Returns whether keys belong to the names of tokens although the cluster checks none. */
    public static boolean hasFormerTokens(Segment shared) {
        return (getFlags(shared) & FORMER_TOKENS_FLAG) != 0;
    }

    public static void markFormerTokens(Segment shared, long logTime) {
        addFlag(shared, FORMER_TOKENS_FLAG, logTime);
    }

    static boolean isEmpty(Segment shared) {
        return getFlags(shared) == 0;
    }

    /** Returns the offset of the settings. */
    private static int addFlag(Segment shared, int flag, long logTime) {
        int offset = ResultStore.createRootIfAbsent(shared, logTime) + ResultStore.KEY_SETTINGS_OFFSET;
        shared.getImage().putInt(offset, getFlags(shared) | flag);
        return offset;
    }

    private static int getFlags(Segment shared) {
        int root = shared.getRoot();
        return root == Image.NULL ? 0 : shared.getImage().getInt(root + ResultStore.KEY_SETTINGS_OFFSET);
    }
}
