package io.cinnabar.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.server.runtime.JavaHeapPrefaulter.AddressRange;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class JavaHeapPrefaulterTests {
    @Test
    void findsOnlyTheCommittedHeap() {
        List<String> mappings = List.of(
                "2e000000-2e400000 rw-p 00000000 00:00 0 ",
                "80000000-b0000000 rw-p 00000000 00:00 0 ",
                "b0000000-100000000 ---p 00000000 00:00 0 ",
                "7f0000000000-7f0040000000 rw-p 00000000 00:00 0 ");

        assertThat(JavaHeapPrefaulter.findHeapRanges(mappings))
                .containsExactly(new AddressRange(0x80000000L, 0xb0000000L));
    }

    /** Nothing is mapped at the lowest addresses. A write there crashes the JVM, or throws an {@link InternalError}. */
    @Test
    void skipsPagesThatAreNoLongerMapped() {
        AtomicLong untouchedEnd = new AtomicLong(0x3000);

        JavaHeapPrefaulter.touchPages(0x1000, untouchedEnd);

        assertThat(untouchedEnd).hasValueLessThanOrEqualTo(0x1000);
    }

    @Test
    void findsOnlyTheCommittedCodeCache() {
        List<String> mappings = List.of(
                "7f1000000000-7f1002000000 rwxp 00000000 00:00 0 ",
                "7f1002000000-7f1007000000 ---p 00000000 00:00 0 ",
                "7f2000000000-7f2001000000 r-xp 00000000 fe:00 7 libjvm.so");

        assertThat(JavaHeapPrefaulter.findCodeRanges(mappings))
                .containsExactly(new AddressRange(0x7f1000000000L, 0x7f1002000000L));
    }
}
