package io.cinnabar.benchmark.verify;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.benchmark.workload.Violations;
import io.cinnabar.protocol.admin.StateDigest;
import java.util.List;
import org.junit.jupiter.api.Test;

class DigestVerifierTests {
    private static final StateDigest OLD = new StateDigest(5, 50, 1);
    private static final StateDigest NEW = new StateDigest(9, 90, 2);

    @Test
    void waitsForARecentIndexThatEveryReplicaHas() {
        List<StateDigest> ofThreeReplicas = List.of(OLD, NEW, OLD, NEW, OLD);
        assertThat(DigestVerifier.findCommonDigests(ofThreeReplicas, 3, 6)).isEmpty();
        assertThat(DigestVerifier.findCommonDigests(ofThreeReplicas, 3, 5)).hasValue(List.of(OLD, OLD, OLD));
    }

    @Test
    void detectsOneDifferentDigest() {
        Violations violations = new Violations();
        DigestVerifier.requireEqual(List.of(NEW, NEW, NEW), violations);
        assertThat(violations.getCount()).isZero();

        DigestVerifier.requireEqual(List.of(NEW, new StateDigest(9, 90, 3), NEW), violations);
        assertThat(violations.getCount()).isOne();
    }
}
