package io.cinnabar.timetable.gtfs;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;

/** A small valid feed whose files a test replaces. Trip t1 (train 10) runs daily in 2026, from A by B to C. */
final class FeedBuilder {
    static final String TRIPS_HEADER = "route_id,service_id,trip_id,trip_short_name\n";
    static final String STOP_TIMES_HEADER =
            "trip_id,arrival_time,departure_time,stop_id,stop_sequence,pickup_type,drop_off_type\n";
    static final String CALENDAR_HEADER =
            "service_id,monday,tuesday,wednesday,thursday,friday,saturday,sunday,start_date,end_date\n";

    private final Map<String, String> files = new TreeMap<>();

    FeedBuilder() {
        put("agency.txt", "agency_name,agency_timezone\nRail,America/Toronto\n");
        put("routes.txt", "route_id,route_type\nrail,2\nnight,105\nbus,3\n");
        put("stops.txt", "stop_id,stop_code,stop_name\na,A,Alpha\nb,B,Bêta\nc,C,Gamma\n");
        put("calendar.txt", CALENDAR_HEADER + "daily,1,1,1,1,1,1,1,20260101,20261231\n");
        putTrips("rail,daily,t1,10");
        putStopTimes("t1,08:00:00,08:00:00,a,1", "t1,09:00:00,09:05:00,b,2", "t1,10:00:00,10:00:00,c,3");
    }

    FeedBuilder put(String fileName, String content) {
        files.put(fileName, content);
        return this;
    }

    FeedBuilder remove(String fileName) {
        files.remove(fileName);
        return this;
    }

    FeedBuilder putTrips(String... rows) {
        return put("trips.txt", TRIPS_HEADER + String.join("\n", rows));
    }

    FeedBuilder putStopTimes(String... rows) {
        return put("stop_times.txt", STOP_TIMES_HEADER + String.join("\n", rows));
    }

    Path writeDirectory(Path parent) throws IOException {
        Path directory = Files.createTempDirectory(parent, "feed");
        for (Map.Entry<String, String> file : files.entrySet()) {
            Files.writeString(directory.resolve(file.getKey()), file.getValue());
        }
        return directory;
    }

    Path writeZip(Path parent, String... prefixes) throws IOException {
        Path zipFile = Files.createTempFile(parent, "feed", ".zip");
        try (ZipOutputStream zip = new ZipOutputStream(Files.newOutputStream(zipFile))) {
            for (String prefix : prefixes) {
                for (Map.Entry<String, String> file : files.entrySet()) {
                    zip.putNextEntry(new ZipEntry(prefix + file.getKey()));
                    zip.write(file.getValue().getBytes(UTF_8));
                }
            }
        }
        return zipFile;
    }
}
