package io.cinnabar.verification.simulation.check;

import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.Query;
import java.time.LocalDate;
import org.junit.jupiter.api.Test;

class TrackedReadTests {
    private static final DepartureId DEPARTURE = new DepartureId("1", LocalDate.of(2090, 1, 1));
    private static final byte[] SKIPPED = {};

    @Test
    void onlyAReadOfDetailsThatTheReplicaLacksMayBeSkipped() {
        TrackedRead withDetails = new TrackedRead(new Query.GetManifest(DEPARTURE, null, 10, true), 0);
        TrackedRead withoutDetails = new TrackedRead(new Query.GetManifest(DEPARTURE, null, 10, false), 0);

        assertThatNoException().isThrownBy(() -> withDetails.checkReply(1, SKIPPED, true));
        assertThatThrownBy(() -> withDetails.checkReply(1, SKIPPED, false)).isInstanceOf(Violation.class);
        assertThatThrownBy(() -> withoutDetails.checkReply(1, SKIPPED, true)).isInstanceOf(Violation.class);
    }
}
