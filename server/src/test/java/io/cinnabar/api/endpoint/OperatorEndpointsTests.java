package io.cinnabar.api.endpoint;

import static io.cinnabar.api.endpoint.Statuses.createHealth;
import static io.cinnabar.api.endpoint.Statuses.createStatus;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinnabar.protocol.admin.ReplicaStatus;
import io.cinnabar.protocol.admin.SalesState;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OperatorEndpointsTests {
    @ParameterizedTest
    @CsvSource({
        "RUNNING,     true,  true,  false, RUNNING,",
        "RUNNING,     false, false, false, RUNNING,     recovering",
        "RUNNING,     true,  false, false, RUNNING,     recovering",
        "RUNNING,     false, false, true,  RUNNING,     disk-stalled",
        "STALLED,     true,  true,  false, STALLED,     stalled",
        "MEMORY_FULL, true,  true,  false, MEMORY_FULL,",
        "DISK_FULL,   true,  true,  false, DISK_FULL,",
        "DISK_FULL,   true,  true,  false, MEMORY_FULL, disk-full",
        "DISK_FULL,   true,  true,  false, RUNNING,     disk-full"
    })
    void readinessFollowsTheVerdict(
            SalesState sales,
            boolean isVoting,
            boolean isComplete,
            boolean isDiskStalled,
            SalesState clusterSales,
            String expectedProblem) {
        ReplicaStatus status = createStatus(1, isVoting, createHealth(sales, isComplete, isDiskStalled));
        if (expectedProblem == null) {
            assertThat(OperatorEndpoints.checkReadiness(status, clusterSales).status())
                    .isEqualTo(200);
        } else {
            assertThatThrownBy(() -> OperatorEndpoints.checkReadiness(status, clusterSales))
                    .hasMessage("urn:cinnabar:problem:" + expectedProblem);
        }
    }
}
