package io.cinnabar.server.named;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.client.named.NamedLineRequest;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.Precondition;
import io.cinnabar.protocol.inventory.Rejection.Cause;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A name that does not resolve has the precedence of the index that it stands for. */
class RejectionPrecedenceTests extends NamedInventoryTestBase {
    private static final DepartureId DEPARTURE = new DepartureId("1", DATE);

    @BeforeEach
    void loadTrain() {
        load("1");
    }

    @Test
    void cancelledStopAffectsOnlyTheLinesThatUseIt() {
        cancelStop("BN");

        assertThat(findCause("ZH", "OL")).isEqualTo(Cause.CLASS_NOT_FOUND);
        assertThat(findCause("ZH", "unknown")).isEqualTo(Cause.STOP_NOT_FOUND);
        assertThat(findCause("unknown", "OL")).isEqualTo(Cause.STOP_NOT_FOUND);
        assertThat(findCause("ZH", "BN")).isEqualTo(Cause.STOP_CANCELLED);
        cancelStop("OL");
        assertThat(findCause("unknown", "ZH")).isEqualTo(Cause.STOP_NOT_FOUND);
        assertThat(findCause("OL", "unknown")).isEqualTo(Cause.STOP_NOT_FOUND);
        assertThat(countBookings("1")).isZero();
    }

    @Test
    void cancellationPrecedesClosedSales() {
        cancelStop("BN");
        operate(new Command.SetSalesOpen(DEPARTURE, false));
        assertThat(findCause("ZH", "OL")).isEqualTo(Cause.SALES_CLOSED);
        assertThat(findCause("ZH", "unknown")).isEqualTo(Cause.SALES_CLOSED);

        operate(new Command.SetCancelled(DEPARTURE, true));
        assertThat(findCause("ZH", "OL")).isEqualTo(Cause.DEPARTURE_CANCELLED);
        assertThat(findCause("unknown", "OL")).isEqualTo(Cause.DEPARTURE_CANCELLED);
    }

    private void cancelStop(String code) {
        first.getDisruptions()
                .setCancelled(DEPARTURE, List.of(code), true, Precondition.NONE, null)
                .join()
                .requireValue();
    }

    private Cause findCause(String from, String to) {
        return buy(first, UUID.randomUUID(), new NamedLineRequest("1", DATE, from, to, null, "unknown", 1))
                .rejection()
                .cause();
    }
}
