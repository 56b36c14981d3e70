package io.cinnabar.timetable.load;

import io.cinnabar.client.named.OperationSubmitter;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.Query;
import io.cinnabar.timetable.gtfs.ImportSettings;
import io.cinnabar.timetable.match.DepartureRecord;
import io.cinnabar.timetable.match.FeedRecord;
import io.cinnabar.timetable.match.V1Record;
import java.util.List;

/** Reads the flags with which a departure's feed was imported, for commands other than the import. */
public final class ImportedFlags {
    private ImportedFlags() {}

    /** Returns false for a departure that no import has loaded. Blocks the thread. */
    public static boolean hasLayoutsFlag(OperationSubmitter submitter, DepartureId id) {
        DepartureReader reader = new DepartureReader(submitter);
        byte[] departureRecord = reader.readRecord(id).join();
        if (departureRecord.length == 0) {
            return submitter.submit(new Query.GetSummaries(List.of(id)), null).join().getValue().stream()
                    .map(summary -> V1Record.parse(summary.state()))
                    .anyMatch(former -> former != null && former.flags().contains(ImportSettings.LAYOUTS_FLAG));
        }
        return FeedRecord.decodeAll(reader.readRecord(null).join())
                .getOrDefault(DepartureRecord.decode(departureRecord).feedName(), FeedRecord.EMPTY)
                .flags()
                .containsKey(ImportSettings.LAYOUTS_FLAG);
    }
}
