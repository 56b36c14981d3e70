package io.cinnabar.timetable.load;

import io.cinnabar.client.named.OperationSubmitter;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.Query;
import io.cinnabar.protocol.inventory.TimeZones;
import io.cinnabar.timetable.gtfs.Timetable;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;

/** Stores the time zones of a feed's stations. */
public final class TimeZoneLoader {
    private TimeZoneLoader() {}

    /** Sends only those that differ from the cluster's. Returns false if the cluster has no room for them. */
    public static boolean storeTimeZones(OperationSubmitter submitter, Timetable timetable) {
        Map<String, String> stored =
                submitter.submit(new Query.GetTimeZones(), null).join().getValue();
        return timetable.timeZonesByCode().entrySet().stream()
                .filter(entry -> !entry.getValue().equals(stored.get(entry.getKey())))
                .gather(Gatherers.windowFixed(TimeZones.MAX_CHANGE_COUNT))
                .map(entries -> new Command.SetTimeZones(
                        entries.stream().collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue))))
                .allMatch(command -> submitter.submit(command, null).join().isAccepted());
    }
}
