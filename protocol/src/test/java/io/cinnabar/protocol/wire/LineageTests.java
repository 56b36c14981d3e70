package io.cinnabar.protocol.wire;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.VersionRange;
import io.cinnabar.protocol.wire.Lineage.Point;
import io.cinnabar.protocol.wire.Lineage.TermStart;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class LineageTests {
    /** All entries have the same log time, so only the terms and their ids tell the logs apart. */
    private record Entry(long term, long termId) {}

    /** The list index of the one term of the long log whose leader had just started. */
    private static final int RESTART_INDEX = 3;

    private final Random random = new Random(1);

    @Test
    void lineagesContradictExactlyIfNeitherLogIsAPrefix() {
        for (int round = 0; round < 5000; round++) {
            List<Entry> common = extendLog(List.of(), /* mayContinueTerm= */ false);
            List<Entry> first = extendLog(common, /* mayContinueTerm= */ true);
            List<Entry> second = extendLog(common, /* mayContinueTerm= */ false);
            boolean isFork = first.size() > common.size() && second.size() > common.size();

            assertThat(describeLog(first).conflictsWith(describeLog(second))).isEqualTo(isFork);
            assertThat(describeLog(second).conflictsWith(describeLog(first))).isEqualTo(isFork);
        }
    }

    @Test
    void partsOfOneHistoryMergeWithoutAConflict() {
        for (int round = 0; round < 5000; round++) {
            List<Entry> prefix = extendLog(List.of(), /* mayContinueTerm= */ false);
            Lineage whole = describeLog(extendLog(prefix, /* mayContinueTerm= */ true));
            Lineage part = describeLog(prefix).limitTerms(random.nextInt(3));

            assertThat(part.conflictsWith(whole.limitTerms(random.nextInt(3)))).isFalse();
            assertThat(part.merge(whole)).isEqualTo(whole);
            assertThat(whole.merge(part).starts()).isSameAs(whole.starts());
        }
    }

    @Test
    void prunedLineageAcceptsEveryPrefixAndStillShowsAnOldFork() {
        List<Entry> log = createLongLog();
        Lineage pruned = describeLog(log);
        List<Entry> abandoned = new ArrayList<>(log.subList(0, RESTART_INDEX));
        abandoned.add(new Entry(RESTART_INDEX + 1, random.nextLong()));

        assertThat(pruned.starts()).hasSize(Lineage.MAX_TERM_COUNT);
        for (int length = 0; length < 20; length++) {
            Lineage prefix = describeLog(log.subList(0, length));
            assertThat(pruned.conflictsWith(prefix)).isFalse();
            assertThat(prefix.conflictsWith(pruned)).isFalse();
            assertThat(prefix.merge(pruned)).isEqualTo(pruned);
            assertThat(pruned.merge(prefix).starts()).isSameAs(pruned.starts());
        }
        assertThat(pruned.conflictsWith(describeLog(abandoned))).isTrue();
        assertThat(Lineage.decode(new ByteReader(pruned.encode(new ByteWriter()).finish())))
                .isEqualTo(pruned);
    }

    @Test
    void helloWithTheLongestLineageFitsTheLimitOfItsVersion() {
        HistoryReport report = new HistoryReport(describeLog(createLongLog()), HistoryReport.State.COMMITTING);
        List<Member> members = List.of(new Member(0, "host:1"));
        PeerHello old = new PeerHello(new UUID(1, 2), 1, 2, 0, 3, members, new VersionRange(7, 8), report);
        PeerHello finalized = new PeerHello(new UUID(1, 2), 1, 2, 0, 3, members, new VersionRange(8, 8), report);

        assertThat(old.encode().length).isLessThan(Frame.MAX_HANDSHAKE_BYTES / 4);
        assertThat(finalized.encode().length).isLessThan(PeerHello.MAX_BYTES);
        assertThat(PeerHello.decode(finalized.encode())).isEqualTo(finalized);
    }

    private List<Entry> createLongLog() {
        List<Entry> log = new ArrayList<>();
        while (log.size() < Lineage.MAX_TERM_COUNT + 10) {
            log.add(new Entry(log.size() + 1, TermStart.createId(random.nextLong(), log.size() != RESTART_INDEX)));
        }
        return log;
    }

    private List<Entry> extendLog(List<Entry> prefix, boolean mayContinueTerm) {
        List<Entry> log = new ArrayList<>(prefix);
        for (int count = random.nextInt(6); count > 0; count--) {
            Entry last = log.isEmpty() ? new Entry(0, 0) : log.get(log.size() - 1);
            boolean isSameTerm =
                    !log.isEmpty() && (mayContinueTerm || log.size() > prefix.size()) && random.nextBoolean();
            log.add(isSameTerm ? last : new Entry(last.term() + 1 + random.nextInt(2), random.nextLong()));
        }
        return log;
    }

    private static Lineage describeLog(List<Entry> log) {
        Lineage lineage = Lineage.EMPTY;
        for (int index = 1; index <= log.size(); index++) {
            Entry entry = log.get(index - 1);
            long previousTerm = lineage.end().term();
            Point point = new Point(index, entry.term(), /* logTime= */ 1);
            lineage = lineage.merge(
                    entry.term() == previousTerm
                            ? Lineage.fromPoint(point)
                            : Lineage.fromStart(new TermStart(point, previousTerm, entry.termId())));
        }
        return lineage;
    }
}
