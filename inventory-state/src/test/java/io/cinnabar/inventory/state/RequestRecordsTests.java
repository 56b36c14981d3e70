package io.cinnabar.inventory.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.engine.FormatVersion;
import io.cinnabar.engine.deduplication.IdOrigin;
import io.cinnabar.protocol.inventory.Limits;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RequestRecordsTests extends StoredDepartureTestBase {
    @Test
    void fullRingOfVersionSevenOverwritesItsOldestRecordsAndNoBookingId() {
        departure.rules = Rules.forVersion(FormatVersion.V7);
        int evictedCount = Limits.MAX_USED_IDS + 1000;
        int addedCount = evictedCount + Limits.MAX_USED_IDS;
        departure.usedIds.add(0, 0, 0);
        departure.buildIndexes();

        IntStream.range(0, addedCount).forEach(id -> departure.requests.addRecord(0, id, IdOrigin.CHOSEN, id, true));

        assertThat(IntStream.range(0, addedCount)
                        .filter(id -> departure.requests.findUse(0, id, IdOrigin.CHOSEN, id)
                                != (id < evictedCount ? KeyUse.NONE : KeyUse.SAME_REQUEST))
                        .limit(10))
                .isEmpty();
        assertThat(departure.usedIds.findOtherKeyCount(0, 0)).isZero();
        assertThat(departure.usedIds.findOtherKeyCount(0, evictedCount)).isEqualTo(UsedIds.NOT_FOUND);
    }

    @Test
    void fullRingGrowsFromVersionEight() {
        int formerCount = Limits.MAX_USED_IDS + 1001;
        departure.rules = Rules.forVersion(FormatVersion.V7);
        IntStream.range(0, formerCount).forEach(id -> departure.requests.addRecord(0, id, IdOrigin.UNKNOWN, id, true));
        departure.rules = Rules.forVersion(FormatVersion.V8);

        IntStream.range(formerCount, formerCount + 1000)
                .forEach(id -> departure.requests.addRecord(0, id, IdOrigin.CHOSEN, id, true));

        assertThat(IntStream.range(1001, formerCount + 1000)
                        .filter(id -> departure.requests.findUse(0, id, IdOrigin.CHOSEN, id) != KeyUse.SAME_REQUEST)
                        .limit(10))
                .isEmpty();
    }

    @Test
    void anotherFingerprintShowsWhetherTheRecordIsASale() {
        departure.requests.addRecord(0, 1, IdOrigin.CHOSEN, 7, true);
        departure.requests.addRecord(0, 2, IdOrigin.CHOSEN, 7, false);

        assertThat(List.of(1, 2, 3))
                .map(id -> departure.requests.findUse(0, id, IdOrigin.CHOSEN, 8))
                .containsExactly(KeyUse.OTHER_SALE, KeyUse.OTHER_REQUEST, KeyUse.NONE);
    }

    @Test
    void recordsAreDiscardedWithTheUsedIds() {
        int emptyBytes = departure.image.getUsedBytes();
        IntStream.range(0, 1000).forEach(id -> departure.requests.addRecord(0, id, IdOrigin.CHOSEN, id, false));

        departure.usedIds.clear();
        departure.forwards.discardRetirementForwards();

        assertThat(departure.image.getUsedBytes()).isEqualTo(emptyBytes);
        assertThat(departure.requests.findUse(0, 1, IdOrigin.CHOSEN, 1)).isEqualTo(KeyUse.NONE);
    }
}
