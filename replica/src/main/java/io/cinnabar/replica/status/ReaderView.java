package io.cinnabar.replica.status;

import io.cinnabar.protocol.wire.ReaderList;
import org.jspecify.annotations.Nullable;

/**
 * One reader, as another member sees it.
 *
 * @param state null while the reader is silent
 */
public record ReaderView(ReaderList.Reader reader, @Nullable ReaderState state) {
    public boolean isServing() {
        return state != null && state.isServing();
    }
}
