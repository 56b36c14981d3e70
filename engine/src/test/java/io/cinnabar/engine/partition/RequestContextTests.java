package io.cinnabar.engine.partition;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinnabar.engine.FormatVersion;
import io.cinnabar.engine.details.DetailsAccess;
import io.cinnabar.engine.event.EventAccess;
import io.cinnabar.engine.image.Image;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Envelope;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** What a state machine may not do, since replicas that schedule differently would diverge. */
final class RequestContextTests {
    private static final long KEY = 42;
    private static final long OTHER_KEY = 43;

    private final State state = new State();
    private final List<String> detailsCalls = new ArrayList<>();
    private final RequestContext context = new RequestContext(state, new RecordingDetails(), EventAccess.NONE);

    @AfterEach
    void closeState() {
        state.close();
    }

    @ParameterizedTest
    @EnumSource
    void keyThatOnlyAnEarlierRequestDeclaredIsRefused(RequestContext.Kind kind) {
        beginRequest(kind, KEY, OTHER_KEY);
        assertThat(context.getSegment(1).getKey()).isEqualTo(OTHER_KEY);
        beginRequest(kind, KEY);
        for (int keyIndex : new int[] {-1, 1, Envelope.MAX_KEY_COUNT}) {
            assertThatThrownBy(() -> context.getSegment(keyIndex))
                    .isInstanceOf(IllegalStateException.class)
                    .hasMessageContaining("keyIndex=" + keyIndex);
        }
    }

    @Test
    void readCannotWriteAnyDeclaredImageButTheNextCommandCan() {
        beginRequest(RequestContext.Kind.COMMAND, KEY, OTHER_KEY);
        for (int keyIndex = 0; keyIndex < 2; keyIndex++) {
            Segment segment = context.getSegment(keyIndex);
            segment.setRoot(segment.getImage().allocate(Image.LINE_BYTES));
            segment.getImage().putLong(segment.getRoot(), 7);
        }

        beginRequest(RequestContext.Kind.READ, KEY, OTHER_KEY);
        for (int keyIndex = 0; keyIndex < 2; keyIndex++) {
            Segment segment = context.getSegment(keyIndex);
            Image image = segment.getImage();
            int root = segment.getRoot();
            List<Runnable> writes = List.of(
                    () -> image.putByte(root, (byte) 1),
                    () -> image.putChar(root, 'x'),
                    () -> image.putInt(root, 1),
                    () -> image.putLong(root, 1),
                    () -> image.addInt(root, 1),
                    () -> image.putLongBits(root, 1, -1, 1),
                    () -> image.putBytes(root, new byte[1], 0, 1),
                    () -> image.moveBytes(root + Long.BYTES, root, Long.BYTES),
                    () -> image.clearBytes(root, Long.BYTES),
                    () -> image.allocate(Image.LINE_BYTES),
                    () -> image.free(root, Image.LINE_BYTES),
                    () -> segment.setRoot(Image.NULL));
            assertThat(writes)
                    .allSatisfy(write -> assertThatThrownBy(write::run).hasMessageContaining("isWritable=false"));
            assertThat(image.getLong(root)).isEqualTo(7);
        }

        beginRequest(RequestContext.Kind.COMMAND, OTHER_KEY);
        Segment segment = context.getSegment(0);
        segment.getImage().addInt(segment.getRoot(), 1);
        assertThat(segment.getImage().getLong(segment.getRoot())).isEqualTo(8);
    }

    @Test
    void readCannotCreateASegment() {
        beginRequest(RequestContext.Kind.READ, KEY);
        assertThatThrownBy(() -> context.getSegment(0).getImage().allocate(1)).hasMessageContaining("isWritable=false");
        assertThatThrownBy(() -> context.getSharedSegment().getImage().allocate(1))
                .hasMessageContaining("isWritable=false");
        assertThat(context.getSegment(0).getImage().getLength()).isZero();
    }

    @Test
    void detailsAreStoredOnlyOnceByACommandAndReadOnlyByARead() {
        Runnable store = () -> context.storeDetails(0, 1);
        Runnable release = () -> context.releaseDetails(1, 1, true);
        Runnable read = () -> context.readDetails(1, 1, new ByteWriter());
        beginRequest(RequestContext.Kind.READ, KEY);
        assertRefused(store, release);
        beginRequest(RequestContext.Kind.SWEEP, KEY);
        assertRefused(store, read);
        beginRequest(RequestContext.Kind.COMMAND, KEY);
        store.run();
        assertRefused(store, read);
        assertThat(detailsCalls).containsExactly("store");
    }

    private static void assertRefused(Runnable... actions) {
        for (Runnable action : actions) {
            assertThatThrownBy(action::run)
                    .isInstanceOf(IllegalStateException.class)
                    .hasMessageContaining("details");
        }
    }

    private void beginRequest(RequestContext.Kind kind, long... keys) {
        context.begin(kind, new byte[1], 0, FormatVersion.CURRENT, 1);
        Arrays.stream(keys).forEach(context::declareKey);
    }

    private final class RecordingDetails implements DetailsAccess {
        @Override
        public void store(long id, byte[] array, int offset, int length, int checksum) {
            detailsCalls.add("store");
        }

        @Override
        public void release(long id, int garbageBytes, boolean isLastReference, long position) {
            detailsCalls.add("release");
        }

        @Override
        public void read(long id, int length, ByteWriter result) {
            detailsCalls.add("read");
        }
    }
}
