package io.cinnabar.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinnabar.client.SettingsFiles;
import io.cinnabar.cluster.ReplicaAddress;
import io.cinnabar.cluster.SiteLayout;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Properties;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SiteSettingsTests {
    private static final List<ReplicaAddress> ADDRESSES = Stream.of(7100, 7110, 7120)
            .map(port -> new ReplicaAddress("127.0.0.1", port))
            .toList();

    @TempDir
    Path root;

    @Test
    void successorKeepsItsSiteUnlessItMoves() throws IOException {
        format(new SiteLayout(List.of("east", " west", "north"), List.of("west", "east")));

        assertThat(readSettings(root.resolve("cluster/replica-2")))
                .containsEntry("site", "west")
                .containsEntry("preferred-sites", "west,east");
        assertThat(replaceSecondReplica(null, "first")).containsEntry("site", "west");
        assertThat(replaceSecondReplica("south", "second")).containsEntry("site", "south");
        assertThat(replaceSecondReplica(null, "third"))
                .containsEntry("site", "south")
                .containsEntry("preferred-sites", "west,east");
    }

    @Test
    void successorInAClusterWithoutSitesGetsNone() throws IOException {
        format(SiteLayout.NONE);

        assertThatThrownBy(() -> replaceSecondReplica("west", "first")).hasMessageContaining(SiteFile.NAME);
        assertThat(replaceSecondReplica(null, "first")).doesNotContainKeys("site", "preferred-sites");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "a,b|a|one site for each of 3 replicas",
                "a,b,c|d|must be among",
                "a,,c|a|site=''",
                "a,b=c,d|a|site='b=c'"
            })
    void invalidLayoutIsRefusedBeforeAnyFileIsWritten(String names, String preferredName, String expectedMessage) {
        assertThatThrownBy(() -> format(new SiteLayout(List.of(names.split(",", -1)), List.of(preferredName))))
                .hasMessageContaining(expectedMessage);
        assertThat(root).isEmptyDirectory();
    }

    private void format(SiteLayout layout) throws IOException {
        ClusterFormatter.format(root.resolve("cluster"), ADDRESSES, layout, false, null);
    }

    private Properties replaceSecondReplica(@Nullable String siteName, String directoryName) throws IOException {
        ReplicaReplacer.replace(root.resolve("cluster"), 2, ADDRESSES.get(1), siteName, root.resolve(directoryName));
        return readSettings(root.resolve(directoryName));
    }

    private static Properties readSettings(Path replicaDirectory) throws IOException {
        return SettingsFiles.readProperties(replicaDirectory.resolve(ClusterFormatter.CONFIGURATION_FILE));
    }
}
