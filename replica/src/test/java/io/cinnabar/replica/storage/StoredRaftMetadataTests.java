package io.cinnabar.replica.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.consensus.RaftMetadata;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;

class StoredRaftMetadataTests {
    @Test
    void intactMetadataOfVersion1KeepsItsFields() {
        assertThat(convertWithDiskState("00")).isEqualTo(RaftMetadata.createFormatted(3));
    }

    @Test
    void forceOfVersion1BecomesStaleAndCanBeRepeated() {
        byte[] metadata = convertWithDiskState("03");

        assertThat(RaftMetadata.isForced(metadata, 3)).isFalse();
        assertThat(RaftMetadata.isMarkedStale(metadata, 3)).isTrue();
        assertThat(RaftMetadata.isForced(RaftMetadata.forceVoting(metadata, 3, 1), 3))
                .isTrue();
    }

    private static byte[] convertWithDiskState(String diskState) {
        return StoredRaftMetadata.convertVersion1(
                HexFormat.of().parseHex("0103" + "00".repeat(9) + diskState + "00".repeat(32)));
    }
}
