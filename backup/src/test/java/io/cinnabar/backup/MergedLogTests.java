package io.cinnabar.backup;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinnabar.storage.EntryType;
import io.cinnabar.storage.LogEntry;
import io.cinnabar.storage.file.MemoryFileSystem;
import io.cinnabar.storage.log.Log;
import io.cinnabar.storage.log.LogSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Logs are separated by {@code /}, and list their entries' terms. After a term, {@code c} records the entry as committed,
 * {@code x} damages it, and {@code '} gives it another payload.
 */
class MergedLogTests {
    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiter = '|', textBlock = """
            damage in the last writes              | 1c 1 1x 1 / 1c 1 1         | 1 1 1 1
            each log covers the other              | 1 1x 1 1x 1 / 1 1 1x 1     | 1 1 1 1 1
            a higher term wins over a longer log   | 1c 1 1 1 / 1c 2            | 1 2
            a commit wins over a higher term       | 1 2 2c / 1 3               | 1 2 2
            the other log records the commit       | 1 1x 3 / 1 1c              | 1 1 3
            the logs share a later entry           | 1 1x 3 3 / 1 1 3           | 1 1 3 3
            no term lies between the neighbours    | 1 1x 2 / 1 1               | 1 1 2
            nothing follows an unproven entry      | 1 2x 3 3 / 1 1 1           | 1 1 lost
            no log has an entry                    | 1 1x 1 / 1 1x              | 1 lost
            the last entry is damaged              | 1 1 1x / 1 1               | 1 1 lost
            a peer has the damaged last entry      | 1 1 1x / 1 1 1             | 1 1 1
            """)
    void replayHasTheExpectedTermsInEitherOrder(String name, String logs, String expected) {
        List<MemoryFileSystem> disks = writeLogs(logs);

        assertThat(replayTerms(disks)).as(name).isEqualTo(expected);
        assertThat(replayTerms(disks.reversed())).as(name).isEqualTo(expected);
    }

    @Test
    void contradictingLogsAreRefused() {
        assertThatThrownBy(() -> replayTerms(writeLogs("1 1c / 1 2c"))).hasMessageContaining("different histories");
        assertThatThrownBy(() -> replayTerms(writeLogs("1 1 / 1 1'"))).hasMessageContaining("index=2 and term=1");
    }

    @Test
    void unreadableLogDoesNotPreventTheReplayOfAnother() {
        List<MemoryFileSystem> disks = writeLogs("1 1 / 1 1");
        disks.getFirst().setUnreadableFiles(_ -> true);

        assertThat(replayTerms(disks)).isEqualTo("1 1");
    }

    private static String replayTerms(List<MemoryFileSystem> disks) {
        List<String> words = new ArrayList<>();
        try (StoppedDirectories contents = new StoppedDirectories(disks)) {
            MergedLog log = new MergedLog(contents.getLogs(), List.of());
            if (log.replayEntries(0, entry -> words.add(Long.toString(entry.term()))) != null) {
                words.add("lost");
            }
        }
        return String.join(" ", words);
    }

    private static List<MemoryFileSystem> writeLogs(String logs) {
        return Stream.of(logs.split(" / "))
                .map(log -> writeLog(List.of(log.split(" "))))
                .toList();
    }

    private static MemoryFileSystem writeLog(List<String> words) {
        MemoryFileSystem disk = new MemoryFileSystem(1);
        Log.format(disk);
        try (Log log = Log.openWithoutCheckpoint(disk, LogSettings.DEFAULT).log()) {
            log.start(Runnable::run, Runnable::run, _ -> {});
            for (int index = 1, commitIndex = 0; index <= words.size(); index++) {
                String word = words.get(index - 1);
                boolean beginsTerm = index == 1 || words.get(index - 2).charAt(0) != word.charAt(0);
                EntryType type = beginsTerm ? EntryType.MEMBERSHIP : EntryType.TIME;
                String payload = word.contains("x") ? "damaged" : word.contains("'") ? "other" : "";
                commitIndex = word.contains("c") ? index : commitIndex;
                LogEntry entry =
                        new LogEntry(index, word.charAt(0) - (long) '0', 0, type, payload.getBytes(ISO_8859_1));
                log.append(index, List.of(entry), commitIndex);
            }
        }
        for (String name : Log.listFileNames(disk)) {
            String content = new String(disk.readFile(name), ISO_8859_1);
            disk.replaceFile(name, content.replace("damaged", "DAMAGED").getBytes(ISO_8859_1));
        }
        return disk;
    }
}
