package io.cinnabar.server.named;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinnabar.client.named.NamedLine;
import io.cinnabar.client.named.NamedLineRequest;
import io.cinnabar.client.named.NamedReceipt;
import io.cinnabar.client.named.ReaccommodationReport;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.Quota;
import io.cinnabar.protocol.inventory.QuotaChange;
import io.cinnabar.protocol.inventory.Rejection.Cause;
import io.cinnabar.protocol.inventory.SaleOptions;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class QuotaTests extends NamedInventoryTestBase {
    private static final NamedLineRequest SAVER =
            createLine("1", "second", 2).withOptions(new SaleOptions("saver", false));
    private static final NamedLineRequest BICYCLE =
            createLine("1", null, 1).withOptions(new SaleOptions("bicycle", true));
    private static final DepartureId SOURCE = new DepartureId("1", DATE);

    @BeforeEach
    void loadTrains() {
        for (String train : List.of("1", "2")) {
            load(train);
            operate(new Command.SetQuotas(
                    new DepartureId(train, DATE),
                    new QuotaChange(
                            List.of(
                                    new Quota("saver", 2, "second", false),
                                    new Quota("bicycle", train.equals("1") ? 2 : 1, null, true)),
                            List.of())));
        }
    }

    @Test
    void expiredHoldReturnsItsTicketsBeforeAnyCommandRuns() {
        first.hold(List.of(SAVER, BICYCLE), 1000, UUID.randomUUID()).join().requireValue();
        assertThat(listUsedCounts(SOURCE)).containsExactly(1, 2);

        logTime += 1000;

        assertThat(listUsedCounts(SOURCE)).containsExactly(0, 0);
    }

    @Test
    void expiredHoldInTheSlotOfAReleasedOneReturnsItsTicketsOnce() {
        List<NamedReceipt> holds = Stream.generate(() -> first.hold(List.of(createLine("1")), 1000, UUID.randomUUID())
                        .join()
                        .requireValue())
                .limit(10)
                .toList();
        first.update(new Command.Release(parseReference(holds.getFirst())), null)
                .join()
                .requireValue();
        first.hold(List.of(SAVER), 1000, UUID.randomUUID()).join().requireValue();

        logTime += 1000;

        assertThat(listUsedCounts(SOURCE)).containsExactly(0, 0);
    }

    @Test
    void swapOfCoachesKeepsTheQuotasAndTheirTickets() {
        buy(SAVER, BICYCLE);

        assertThat(first.getDisruptions()
                        .swapCoaches(SOURCE, List.of(createCoach("C", "second", 100)), false)
                        .join()
                        .requireValue()
                        .applied())
                .isTrue();

        assertThat(listUsedCounts(SOURCE)).containsExactly(1, 2);
        assertThat(buy(first, UUID.randomUUID(), SAVER).rejection().cause()).isEqualTo(Cause.QUOTA_EXHAUSTED);
    }

    @Test
    void movedSeatsTakeNoQuotaAndTicketsWithoutASeatNeedRoomInTheirs() {
        buy(SAVER, BICYCLE);
        buy(BICYCLE);
        operate(new Command.SetCancelled(SOURCE, true));
        DepartureId target = new DepartureId("2", DATE);

        for (boolean isDryRun : List.of(true, false)) {
            ReaccommodationReport report = first.getDisruptions()
                    .movePassengers(SOURCE, List.of(target), null, isDryRun)
                    .join()
                    .requireValue();
            assertThat(report.moved().getFirst().linesAfter())
                    .map(NamedLine::quota)
                    .containsExactly(null, "bicycle");
            assertThat(report.unplaced())
                    .flatMap(ReaccommodationReport.Unplaced::causes)
                    .containsExactly(Cause.QUOTA_EXHAUSTED);
        }
        assertThat(listUsedCounts(SOURCE)).containsExactly(1, 0);
        assertThat(listUsedCounts(target)).containsExactly(1, 0);
    }

    @Test
    void requestIdIsNotReusableWithAnotherQuota() {
        UUID key = UUID.randomUUID();
        buy(first, key, SAVER).requireValue();

        assertThatThrownBy(() -> buy(first, key, SAVER.withOptions(SaleOptions.NONE)))
                .hasMessageContaining("REQUEST_ID_REUSED");
    }

    private List<Integer> listUsedCounts(DepartureId departure) {
        return second.getQuotas(departure).join().requireValue().quotas().stream()
                .map(usage -> usage.usedCounts().getFirst())
                .toList();
    }
}
