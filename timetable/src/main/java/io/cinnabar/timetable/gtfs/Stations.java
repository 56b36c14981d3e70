package io.cinnabar.timetable.gtfs;

import static java.util.Objects.requireNonNull;

import io.cinnabar.timetable.csv.CsvRow;
import io.cinnabar.timetable.csv.Location;
import io.cinnabar.timetable.itinerary.Station;
import java.time.ZoneId;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The stations of {@code stops.txt}. A platform stands for its parent, so a change of platform moves no booking. */
final class Stations {
    /** A boarding area is in a platform, which is in a station. */
    private static final int MAX_PARENT_DEPTH = 2;

    private record Row(String id, String code, String name, String parentId) {}

    private final Map<String, Row> rows = new HashMap<>();
    private final Map<String, Integer> codeUseCounts = new HashMap<>();
    private final Map<String, Station> stationsByStopId = new HashMap<>();

    /** Has no entry for a stop without a {@code stop_timezone}, and an empty one for an invalid value. */
    private final Map<String, String> zonesById = new HashMap<>();

    Stations(Feed feed, Warnings warnings) {
        Set<String> knownZones = ZoneId.getAvailableZoneIds();
        Map<String, Location> firstLocationsByParentId = new LinkedHashMap<>();
        feed.readFile("stops.txt", List.of("stop_id"), csvRow -> {
            Row row = new Row(
                    csvRow.requireText("stop_id"),
                    csvRow.getText("stop_code"),
                    csvRow.getText("stop_name"),
                    csvRow.getText("parent_station"));
            Row earlier = rows.put(row.id(), row);
            if (earlier != null && !earlier.equals(row)) {
                throw csvRow.createError("stop_id", "has an earlier row with other values");
            }
            firstLocationsByParentId.putIfAbsent(row.parentId(), csvRow.getLocation());
            String zone = csvRow.getText("stop_timezone");
            if (knownZones.contains(zone)) {
                zonesById.putIfAbsent(row.id(), zone);
            } else if (!zone.isEmpty()) {
                zonesById.putIfAbsent(row.id(), "");
                warnings.add(
                        csvRow.getLocation(),
                        "stop_timezone",
                        zone,
                        "is not a time zone such as Europe/Paris, and is ignored");
            }
        });
        firstLocationsByParentId.forEach((parentId, location) -> {
            if (!parentId.isEmpty() && !rows.containsKey(parentId)) {
                throw location.createError("parent_station", parentId, "is no stop_id in stops.txt");
            }
        });
        for (Row row : rows.values()) {
            if (findRoot(row) == row) {
                codeUseCounts.merge(row.code(), 1, Integer::sum);
                if (!row.id().equals(row.code())) {
                    codeUseCounts.merge(row.id(), 1, Integer::sum);
                }
            }
        }
    }

    /**
     * Returns the station of the row's {@code stop_id}. Its code is the {@code stop_code} if no other station has that as
     * its code or id, else the {@code stop_id}.
     */
    Station getStation(CsvRow stopTime) {
        return stationsByStopId.computeIfAbsent(stopTime.requireText("stop_id"), stopId -> {
            Row stop = rows.get(stopId);
            if (stop == null) {
                new SimilarIds("stops.txt", rows.keySet()).requireNoSimilarId(stopTime, "stop_id");
                throw stopTime.createError("stop_id", "is not in stops.txt");
            }
            Row root = findRoot(stop);
            boolean hasUniqueCode = !root.code().isEmpty() && codeUseCounts.getOrDefault(root.code(), 0) == 1;
            return new Station(Labels.toLabel(hasUniqueCode ? root.code() : root.id()), Labels.toName(root.name()));
        });
    }

    /** Returns the time zones of the stations that {@link #getStation} has returned, by code. A platform has its station's. */
    Map<String, String> mapTimeZones(ZoneId agencyZone) {
        Map<String, String> zonesByCode = new HashMap<>();
        stationsByStopId.forEach((stopId, station) -> zonesByCode.put(
                station.code(),
                zonesById.getOrDefault(
                        findRoot(requireNonNull(rows.get(stopId))).id(), agencyZone.getId())));
        zonesByCode.values().removeIf(String::isEmpty);
        return zonesByCode;
    }

    private Row findRoot(Row stop) {
        Row root = stop;
        for (int depth = 0; depth < MAX_PARENT_DEPTH; depth++) {
            root = rows.getOrDefault(root.parentId(), root);
        }
        return root;
    }
}
