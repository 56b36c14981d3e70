package io.cinnabar.server.http.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinnabar.server.http.ProblemException;
import org.junit.jupiter.api.Test;

class OperatorEndpointsTests {
    @Test
    void servingReplicaIsReadyOnlyOnceItVotes() {
        assertThatThrownBy(() -> OperatorEndpoints.checkReadiness(null, false)).isInstanceOf(ProblemException.class);
        assertThat(OperatorEndpoints.checkReadiness(null, true).status()).isEqualTo(200);
    }
}
