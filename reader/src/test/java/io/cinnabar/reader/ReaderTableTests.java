package io.cinnabar.reader;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.wire.ReaderIds;
import io.cinnabar.protocol.wire.ReaderList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class ReaderTableTests {
    @Test
    @ExpectedToFail(value = "only the readers' clocks order registrations", withExceptions = AssertionError.class)
    void readerMovesToAMachineWhoseClockIsBehind() {
        int readerId = ReaderIds.toMemberId(1);
        ReaderList.Reader moved = new ReaderList.Reader(readerId, "new:1", "");

        ReaderTable table = ReaderTable.EMPTY
                .withReader(new ReaderTable.Registration(new ReaderList.Reader(readerId, "old:1", ""), 2_000))
                .withReader(new ReaderTable.Registration(moved, 1_000));

        assertThat(table.getList().readers()).containsExactly(moved);
    }

    @Test
    void tablesConvergeInAnyOrderAndNoRemovalIsUndone() {
        Random random = new Random(1);
        for (int trial = 0; trial < 200; trial++) {
            List<ReaderTable> changes = new ArrayList<>();
            Set<Integer> removedIds = new HashSet<>();
            for (int index = 0; index < 12; index++) {
                int readerId = ReaderIds.toMemberId(1 + random.nextInt(5));
                if (random.nextInt(5) == 0) {
                    removedIds.add(readerId);
                    changes.add(ReaderTable.EMPTY.withoutReader(readerId));
                } else {
                    changes.add(ReaderTable.EMPTY.withReader(new ReaderTable.Registration(
                            new ReaderList.Reader(readerId, "host:" + (1 + random.nextInt(3)), ""),
                            random.nextInt(2))));
                }
            }
            ReaderTable first = changes.stream().reduce(ReaderTable::merge).orElseThrow();
            Collections.shuffle(changes, random);
            ReaderTable second = changes.stream().reduce(ReaderTable::merge).orElseThrow();

            assertThat(ReaderTable.decode(new ByteReader(
                                    second.encode(new ByteWriter()).finish()))
                            .getList())
                    .isEqualTo(first.getList());
            assertThat(first.merge(second)).isSameAs(first);
            assertThat(removedIds).allMatch(first::isRemoved);
            assertThat(first.getList().readers()).noneMatch(reader -> removedIds.contains(reader.id()));
        }
    }
}
