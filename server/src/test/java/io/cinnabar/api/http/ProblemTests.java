package io.cinnabar.api.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.api.endpoint.OpenApiDocument;
import io.cinnabar.protocol.Refusal;
import io.cinnabar.protocol.admin.SalesState;
import io.cinnabar.protocol.inventory.Rejection;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ProblemTests {
    @Test
    void theDocumentListsEveryTypeWithItsStatusAndTitle() {
        Map<String, String> expected = new HashMap<>();
        for (ProblemType type : ProblemType.values()) {
            expected.put(Problem.formatType(type), type.getStatus() + ": " + type.getTitle());
        }
        for (Rejection.Cause cause : Rejection.Cause.values()) {
            expected.put(Problem.formatType(cause), Problem.getStatus(cause) + ": " + cause.getDescription());
        }
        assertThat(expected).hasSize(ProblemType.values().length + Rejection.Cause.values().length);
        assertThat(OpenApiDocument.listProblemTypes()).containsExactlyInAnyOrderEntriesOf(expected);
    }

    @Test
    void everyRefusalOfAnUnavailableReplicaPrecedesTheLookupOfTheKey() {
        for (SalesState sales : EnumSet.complementOf(EnumSet.of(SalesState.RUNNING, SalesState.MEMORY_FULL))) {
            assertThat(new ProblemException(ProblemType.from(sales)).precedesLookup())
                    .as(sales.name())
                    .isTrue();
        }
        assertThat(new ProblemException(ProblemType.READ_ONLY).precedesLookup()).isTrue();
        assertThat(new ProblemException(ProblemType.MEMORY_FULL).precedesLookup())
                .isFalse();
        assertThat(new ProblemException(ProblemType.RESULT_STORE_FULL).precedesLookup())
                .isFalse();
    }

    @Test
    void aRefusalKeepsItsOutcome() {
        for (Refusal refusal : Refusal.values()) {
            assertThat(Problem.create(ProblemType.from(refusal), "").outcome())
                    .isEqualTo(refusal.isNotApplied() ? Problem.Outcome.NOT_APPLIED : Problem.Outcome.UNKNOWN);
        }
    }
}
