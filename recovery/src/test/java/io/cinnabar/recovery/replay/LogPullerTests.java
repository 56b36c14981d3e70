package io.cinnabar.recovery.replay;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.cluster.Site;
import io.cinnabar.cluster.Topology;
import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.recovery.RecoveryContext;
import io.cinnabar.recovery.RecoverySettings;
import io.cinnabar.recovery.RouteChoice;
import io.cinnabar.recovery.fetch.Fetch;
import io.cinnabar.recovery.fetch.SourceSet;
import io.cinnabar.recovery.message.Message.StatusResponse;
import io.cinnabar.recovery.message.Query.LogQuery;
import io.cinnabar.storage.EntryType;
import io.cinnabar.storage.LogEntry;
import java.util.List;
import org.junit.jupiter.api.Test;

class LogPullerTests {
    private static final int CHUNK_BYTES = 32 << 10;
    private static final int LAST_INDEX = 2000;

    private final RecoverySettings settings = RecoverySettings.create(RouteChoice.REPLAY, CHUNK_BYTES);
    private final SourceSet sources = new SourceSet(new Topology(1, 3, Site.NONE));
    private final LogPuller puller = new LogPuller(
            new RecoveryContext(
                    new Topology(1, 3, Site.NONE), settings, null, null, null, null, null, null, () -> 0, 0, () -> 0),
            sources);

    /** The reported mean entry size is that of a quiet period, so each stripe is cut short many times. */
    @Test
    void remaindersOfOversizedStripesStayWithinTheBuffer() {
        sources.setStatus(2, new StatusResponse(0, 1, 1, LAST_INDEX, 0, LAST_INDEX, 0, true, true, true), 0);
        long receivedCount = 0;
        for (long nextIndex = 1; nextIndex <= LAST_INDEX; ) {
            puller.setRange(nextIndex, LAST_INDEX);
            for (Fetch fetch; (fetch = puller.pollFetch(sources.get(2))) != null; receivedCount++) {
                answerWithOneEntry(fetch);
            }
            assertThat((receivedCount - nextIndex) * CHUNK_BYTES).isLessThanOrEqualTo(settings.getPullBufferBytes());
            List<LogEntry> entries = puller.getEntries(nextIndex);
            assertThat(entries).isNotEmpty();
            nextIndex += entries.size();
        }
    }

    private static void answerWithOneEntry(Fetch fetch) {
        long index = ((LogQuery) fetch.getQuery()).firstIndex();
        ByteWriter body = new ByteWriter();
        new LogEntry(index, 1, 0, EntryType.COMMANDS, new byte[CHUNK_BYTES]).encode(body);
        fetch.process(new ByteReader(body.toByteArray())).run();
    }
}
