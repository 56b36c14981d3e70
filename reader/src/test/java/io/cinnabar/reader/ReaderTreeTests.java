package io.cinnabar.reader;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.reader.ReaderMessage.Demand;
import io.cinnabar.reader.ReaderMessage.Denial;
import io.cinnabar.reader.ReaderMessage.Entries;
import io.cinnabar.reader.ReaderMessage.IndexRequest;
import io.cinnabar.reader.ReaderMessage.IndexResponse;
import io.cinnabar.storage.EntryType;
import io.cinnabar.storage.LogEntry;
import io.cinnabar.storage.SkipPoint;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Two followers and 32 readers, on a log that commits an entry at each step. */
class ReaderTreeTests {
    private static final int FOLLOWER_COUNT = 2;
    private static final int MEMBER_COUNT = FOLLOWER_COUNT + 32;
    private static final int STEP_MILLIS = 5;
    private static final int TAIL_ENTRY_COUNT = 400;
    private static final int WINDOW_ENTRY_COUNT = 50;

    private record Event(long step, Runnable action) {}

    private final Random random = new Random(0);
    private final PriorityQueue<Event> events = new PriorityQueue<>(Comparator.comparingLong(Event::step));
    private final List<Member> members = new ArrayList<>();
    private double faultRate;
    private long commitIndex;

    static IntStream listSeeds() {
        return IntStream.range(0, Integer.getInteger("cinnabar.readerSeedCount", 10));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void noReadIndexIsStaleAndEveryReaderRecovers(int seed) {
        random.setSeed(seed);
        startMembers();
        faultRate = 0.05;
        for (int faultIndex = 0; faultIndex < 40; faultIndex++) {
            Member member = members.get(random.nextInt(random.nextBoolean() ? 5 : MEMBER_COUNT));
            if (random.nextBoolean()) {
                member.isIsolated = !member.isIsolated;
            } else {
                members.set(member.id, new Member(member.id, member.lastIndex));
            }
            runSteps(random.nextInt(150));
        }

        faultRate = 0;
        members.forEach(member -> member.isIsolated = false);
        runSteps(2000);

        assertReadersAreCurrent();
    }

    @Test
    void noLinkCarriesACopyForEachReader() {
        startMembers();
        runSteps(1000);
        members.forEach(member -> member.sentEntryCount = 0);

        runSteps(1000);

        assertReadersAreCurrent();
        assertThat(members).allMatch(member -> member.sentEntryCount <= 1010L * LogPublisher.MAX_SUBSCRIBER_COUNT);
    }

    @Test
    void readerThatAcknowledgesNothingIsSentOneWindow() {
        members.add(new Member(0, 0));
        Member follower = members.getFirst();

        for (int step = 0; step < 2 * TAIL_ENTRY_COUNT; step++) {
            follower.publisher.handleDemand(MEMBER_COUNT, new Demand(1, 1), getNanos());
            runSteps(1);
        }

        assertThat(follower.sentEntryCount).isEqualTo(WINDOW_ENTRY_COUNT);
    }

    @Test
    @ExpectedToFail(value = "a reader keeps any publisher that sends entries", withExceptions = AssertionError.class)
    void readersReturnToAFollowerThatWasCutOff() {
        startMembers();
        runSteps(1000);
        List<Member> readers = members.subList(FOLLOWER_COUNT, MEMBER_COUNT);
        members.getFirst().isIsolated = true;
        runSteps(1000);

        members.getFirst().isIsolated = false;
        runSteps(4000);

        assertThat(readers).anyMatch(reader -> reader.subscriber.getPublisherId() == 0);
    }

    private void assertReadersAreCurrent() {
        assertThat(members.subList(FOLLOWER_COUNT, MEMBER_COUNT)).allSatisfy(reader -> {
            assertThat(commitIndex - reader.lastIndex).isLessThan(50);
            assertThat(commitIndex - reader.lastReadIndex).isLessThan(100);
        });
    }

    private void startMembers() {
        IntStream.range(0, MEMBER_COUNT).forEach(id -> members.add(new Member(id, 0)));
    }

    private void runSteps(int stepCount) {
        for (int step = 0; step < stepCount; step++) {
            commitIndex++;
            while (!events.isEmpty() && events.element().step() <= commitIndex) {
                events.remove().action().run();
            }
            members.forEach(Member::runStep);
        }
    }

    private long getNanos() {
        return TimeUnit.MILLISECONDS.toNanos(STEP_MILLIS * commitIndex);
    }

    private void schedule(Runnable action) {
        events.add(new Event(commitIndex + 1 + (random.nextDouble() < faultRate ? random.nextInt(200) : 0), action));
    }

    private final class Member implements LogPublisher.Tail, LogSubscriber.Listener {
        final int id;
        final LogPublisher publisher;
        final @Nullable LogSubscriber subscriber;

        /** The commit index at each own read. Its id is negative, and that of the publisher's rounds positive. */
        final Map<Long, Long> minIndexesByReadId = new HashMap<>();

        long lastIndex;
        long lastReadIndex;
        long sentEntryCount;
        boolean isIsolated;

        Member(int id, long lastIndex) {
            this.id = id;
            this.lastIndex = lastIndex;
            subscriber =
                    id < FOLLOWER_COUNT ? null : new LogSubscriber(random.nextLong(), this::send, this, getNanos());
            publisher = new LogPublisher(
                    this,
                    subscriber == null ? this::askLeader : subscriber,
                    this::send,
                    (long) WINDOW_ENTRY_COUNT * LogEntry.HEADER_BYTES);
        }

        void runStep() {
            lastIndex = subscriber == null && !isIsolated ? commitIndex : lastIndex;
            publisher.flush(getNanos());
            if (subscriber != null) {
                if (random.nextInt(4) == 0) {
                    minIndexesByReadId.put(-commitIndex, commitIndex);
                    subscriber.requestReadIndex(-commitIndex);
                }
                subscriber.flush(getNanos());
            }
        }

        /** The lowest index that Raft may return, and late. */
        private void askLeader(long roundId) {
            long index = commitIndex;
            schedule(
                    isIsolated
                            ? () -> publisher.onReadIndexFailed(roundId)
                            : () -> publisher.onReadIndex(roundId, index));
        }

        private void send(int memberId, ReaderMessage message) {
            sentEntryCount +=
                    message instanceof Entries entries ? entries.entries().size() : 0;
            while (memberId < members.size() && !isIsolated && random.nextDouble() >= faultRate) {
                schedule(() -> members.get(memberId).receive(id, message));
                if (random.nextDouble() >= faultRate) {
                    return;
                }
            }
        }

        private void receive(int senderId, ReaderMessage message) {
            if (isIsolated) {
                return;
            }
            switch (message) {
                case Demand demand -> publisher.handleDemand(senderId, demand, getNanos());
                case IndexRequest request -> publisher.handleIndexRequest(senderId, request);
                case Entries entries -> subscriber.handleEntries(entries);
                case Denial denial -> subscriber.handleDenial(denial);
                case IndexResponse response -> subscriber.handleIndexResponse(response);
                case ReaderMessage.Eviction eviction -> subscriber.handleEviction(eviction);
                default -> throw new AssertionError("unexpected message=" + message);
            }
        }

        @Override
        public long getLastIndex() {
            return lastIndex;
        }

        @Override
        public @Nullable LogEntry getEntry(long index) {
            return index > lastIndex - TAIL_ENTRY_COUNT ? new LogEntry(index, 1, 0, EntryType.TIME, new byte[0]) : null;
        }

        @Override
        public List<Integer> listPublishers() {
            return IntStream.range(0, id).boxed().toList();
        }

        @Override
        public boolean hasCapacity() {
            return true;
        }

        @Override
        public long getNextIndex() {
            return lastIndex + 1;
        }

        @Override
        public void onEntry(LogEntry entry) {
            assertThat(entry.index()).isEqualTo(++lastIndex);
        }

        /** Stands for a transfer. */
        @Override
        public void onEviction(SkipPoint lastPoint) {
            lastIndex = commitIndex;
        }

        @Override
        public void onReadIndex(long readId, long index) {
            if (readId > 0) {
                publisher.onReadIndex(readId, index);
            } else {
                assertThat(index).isGreaterThanOrEqualTo(minIndexesByReadId.remove(readId));
                lastReadIndex = index;
            }
        }

        @Override
        public void onReadIndexFailed(long readId) {
            minIndexesByReadId.remove(readId);
            publisher.onReadIndexFailed(readId);
        }
    }
}
