package io.cinnabar.api.endpoint;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinnabar.api.http.ProblemException;
import io.cinnabar.api.http.ProblemType;
import java.util.concurrent.CompletionException;
import org.junit.jupiter.api.Test;

/** Which failures of one departure in a batch are that item's result. */
class ResultsTests {
    @Test
    void aLastingRefusalIsTheItemsProblem() {
        assertThat(Results.toRefusedItem(new CompletionException(new ProblemException(ProblemType.MEMORY_FULL)))
                        .problem()
                        .type())
                .endsWith("memory-full");
        assertThat(Results.toRefusedItem(new IllegalArgumentException("label"))
                        .problem()
                        .status())
                .isEqualTo(400);
    }

    @Test
    void aTransientFailureFailsTheRequestWithItsCause() {
        ProblemException noLeader = new ProblemException(ProblemType.NO_LEADER);
        assertThatThrownBy(() -> Results.toRefusedItem(noLeader)).cause().isSameAs(noLeader);
    }
}
