package io.cinnabar.timetable.gtfs;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinnabar.protocol.Bytes;
import io.cinnabar.protocol.inventory.DepartureDefinition;
import io.cinnabar.protocol.inventory.Stop;
import io.cinnabar.timetable.csv.InputException;
import io.cinnabar.timetable.rollingstock.RollingStock;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class GtfsImportTests {
    private static final String MONDAY = "2026-02-16";

    @TempDir
    Path directory;

    private final FeedBuilder feed = new FeedBuilder();

    @Test
    void countsTimesFromNoonMinusTwelveHoursOnBothTransitionDays() throws IOException {
        feed.putStopTimes("t1,0:30:00,0:30:00,a,1", "t1,110:00:00,110:00:00,b,2");
        assertThat(listArrivals(read("2026-03-07", "2026-03-07")))
                .containsExactly("2026-03-07T05:30:00Z", "2026-03-11T19:00:00Z");
        assertThat(listArrivals(read("2026-03-08", "2026-03-08")))
                .containsExactly("2026-03-08T04:30:00Z", "2026-03-12T18:00:00Z");
        assertThat(listArrivals(read("2026-11-01", "2026-11-01"))).first().isEqualTo("2026-11-01T05:30:00Z");
    }

    @Test
    void sortsStopsNumericallyAndKeepsUntimedAndRestrictedStops() throws IOException {
        feed.putStopTimes("t1,10:00:00,,c,100,1,", "t1,,,b,20,3,1", "t1,,08:00,a,3,,", "t1,,08:00,a,3,,");
        Instant start = Instant.parse("2026-02-16T13:00:00Z");
        Instant end = Instant.parse("2026-02-16T15:00:00Z");
        assertThat(read(MONDAY, MONDAY).listDepartures().getFirst().stops())
                .containsExactly(
                        new Stop("A", "Alpha", start, start, true, true),
                        new Stop("B", "Bêta", null, null, true, false),
                        new Stop("C", "Gamma", end, end, false, true));
    }

    @Test
    void appliesWeekdaysInclusiveEndDateAndExceptions() throws IOException {
        feed.put("calendar.txt", FeedBuilder.CALENDAR_HEADER + "daily,1,1,0,0,1,0,0,20260210,20260220")
                .put("calendar_dates.txt", "service_id,date,exception_type\ndaily,20260216,2\ndaily,20260222,1");
        assertThat(listIds(read("2026-02-09", "2026-02-28")))
                .containsExactly("10@2026-02-10", "10@2026-02-13", "10@2026-02-17", "10@2026-02-20", "10@2026-02-22");
        feed.remove("calendar.txt");
        assertThat(listIds(read("2026-02-09", "2026-02-28"))).containsExactly("10@2026-02-22");
    }

    @Test
    void suggestsDatesFromTodayInTheAgencysTimeZone() throws IOException {
        try (Feed opened = Feed.open(feed.writeDirectory(directory), UTF_8)) {
            assertThat(GtfsImport.suggestDates(opened, Instant.parse("2026-02-17T02:00:00Z"), 28)
                            .first())
                    .hasToString(MONDAY);
        }
    }

    @Test
    void readsTheColumnsAfterAQuotedNameWithADelimiter() throws IOException {
        feed.put("trips.txt", "route_id,service_id,trip_id,\"note, long\",trip_short_name,x\nrail,daily,t1,,10,99");
        assertThat(listTrains()).containsExactly("10");
    }

    @Test
    void refusesARowAboveTheHeader() {
        assertError(
                feed.put("calendar_dates.txt", "daily,20260216,2\nservice_id,date,exception_type"),
                "is above the header in line 2");
    }

    @Test
    void refusesARespelledServiceId() {
        feed.put("calendar.txt", FeedBuilder.CALENDAR_HEADER + "007,1,1,1,1,1,1,1,20260101,20261231");
        assertError(feed.putTrips("rail,007.0,t1,10"), "which spells it '007'");
        feed.putTrips("rail,007,t1,10");
        assertError(
                feed.put("calendar_dates.txt", "service_id,date,exception_type\n7,20260216,1"),
                "which spells it '007'");
        assertError(
                feed.put("calendar_dates.txt", "service_id,date,exception_type\n1.23457E+13,20260216,2"), "rounded");
    }

    @Test
    void importsOnlyRailAndNamesATripWithoutNumberByItsId() throws IOException {
        putTwoStopTrips("rail,daily,t1,10", "a", "08", "night,daily,t2,", "a", "09");
        assertThat(listTrains()).containsExactly("10", "t2");
        putTwoStopTrips("rail,daily,t1,10", "a", "08", "bus,daily,t2,11", "a", "09");
        assertThat(listTrains()).containsExactly("10");
    }

    @Test
    void separatesTripsWithOneNumberOnOneDateAndMergesIdenticalOnes() throws IOException {
        putTwoStopTrips("rail,daily,t1,10", "a", "08", "rail,daily,t2,10", "b", "09");
        assertError(feed, "under way at one time with one number");
        putTwoStopTrips("rail,daily,t1,10", "a", "08", "rail,daily,t2,10", "b", "13");
        assertThat(listTrains()).containsExactly("10-A", "10-B");
        putTwoStopTrips("rail,daily,t1,10", "a", "08", "rail,daily,t2,10", "a", "13");
        assertThat(listTrains()).containsExactly("10-0800", "10-1300");
        putTwoStopTrips("rail,daily,t1,10", "a", "08", "rail,daily,t2,10", "a", "08");
        assertThat(listTrains()).containsExactly("10");
    }

    @Test
    void normalizesTrainNumbersAndRefusesRoundedOnes() throws IOException {
        for (String number : List.of("4.8E+01", "４８", "٤٨", "48.0")) {
            feed.putTrips("rail,daily,t1," + number);
            assertThat(listTrains()).containsExactly("48");
        }
        feed.putTrips("rail,daily,t1,1E05");
        assertThat(listTrains()).containsExactly("1E05");
        assertError(feed.putTrips("rail,daily,t1,1.23E+04"), "trip_short_name='1.23E+04' may be a number");
        assertError(feed.putTrips("rail,daily,t1,#REF!"), "is a spreadsheet's error value");
        feed.putTrips("rail,daily,t1,\"1,200\"");
        assertThat(listTrains()).containsExactly("1200");
    }

    @Test
    void readsOptionalColumnsWhoseWordsAreSeparatedDifferently() throws IOException {
        feed.put("trips.txt", "route_id,service_id,trip_id,trip_shortname\nrail,daily,t1,10")
                .put(
                        "stop_times.txt",
                        "trip_id,arrival_time,stop_id,stop_sequence,dropoff_type\nt1,8:00,a,1\nt1,9:00,b,2,1\nt1,9:30,c,3");
        assertThat(listTrains()).containsExactly("10");
        assertThat(read(MONDAY, MONDAY).listDepartures().getFirst().stops())
                .extracting(Stop::dropOffAllowed)
                .containsExactly(true, false, true);
    }

    @Test
    void expandsOnlyExactFrequenciesAndExcludesTheEndTime() throws IOException {
        feed.put(
                "frequencies.txt",
                "trip_id,start_time,end_time,headway_secs,exact_times\nt1,06:00:00,07:00:00,1800,1\nt1,09:00:00,12:00:00,600,0");
        Timetable timetable = read(MONDAY, MONDAY);
        assertThat(listTrains()).containsExactly("10-0600", "10-0630");
        assertThat(timetable.listDepartures().getLast().stops().get(1).departureTime())
                .isEqualTo("2026-02-16T12:35:00Z");
        assertThat(timetable.summary().warnings()).singleElement().asString().startsWith("frequencies.txt line 3");
    }

    @Test
    void usesParentStationsAndIdsInPlaceOfAmbiguousCodes() throws IOException {
        feed.put(
                "stops.txt",
                "stop_id,stop_code,stop_name,parent_station\na,1,Platform 1,p\np,P,Central,\nb,X,East,\nc,X,West,");
        assertThat(read(MONDAY, MONDAY).listDepartures().getFirst().stops())
                .extracting(stop -> stop.code() + " " + stop.name())
                .containsExactly("P Central", "b East", "c West");
    }

    @Test
    void rejectsAnUnknownParentStation() {
        feed.put("stops.txt", "stop_id,parent_station\n8501008,\na,\"8,501,008\"\nb,\nc,");
        assertThatThrownBy(() -> read(MONDAY, MONDAY))
                .hasMessageContainingAll("stops.txt line 3", "parent_station='8,501,008'");
    }

    @Test
    void keepsOverlongNumbersDistinct() throws IOException {
        putTwoStopTrips(
                "rail,daily,t1," + "é".repeat(40) + 1, "a", "08", "rail,daily,t2," + "é".repeat(40) + 2, "a", "09");
        assertThat(listTrains())
                .hasSize(2)
                .doesNotHaveDuplicates()
                .allMatch(train -> train.matches("é{19}~[0-9a-f]{8}"));
    }

    @Test
    void readsClockTimesThatRestartAtMidnight() throws IOException {
        feed.putStopTimes("t1,23:00:00,23:00:00,a,1", "t1,23:58:00,00:03:00,b,2", "t1,01:00:00,01:00:00,c,3");
        Timetable timetable = read(MONDAY, MONDAY);
        assertThat(listArrivals(timetable)).last().isEqualTo("2026-02-17T06:00:00Z");
        assertThat(timetable.summary().warnings()).singleElement().asString().contains("after midnight");
    }

    @Test
    void schedulesCloseFromTheLastPickupAndRetirementFromTheArrival() throws IOException {
        DepartureDefinition definition = read(feed.writeDirectory(directory), MONDAY, MONDAY, Duration.ofMinutes(5))
                .listDepartures()
                .getFirst();
        assertThat(definition.salesCloseTime()).isEqualTo("2026-02-16T14:00:00Z");
        assertThat(definition.retireTime()).isEqualTo("2026-02-16T15:05:00Z");
    }

    @Test
    void schedulesNoRetirementBeforeTheDepartureTimeOfTheLastStop() throws IOException {
        feed.putStopTimes("t1,8:00:00,8:00:00,a,1", "t1,9:00:00,10:30:00,b,2");
        DepartureDefinition definition = read(feed.writeDirectory(directory), MONDAY, MONDAY, Duration.ofHours(1))
                .listDepartures()
                .getFirst();
        assertThat(definition.retireTime()).isEqualTo("2026-02-16T16:30:00Z");
    }

    @Test
    void warnsOfWhatMayHideOrInventADeparture() throws IOException {
        feed.put("calendar_dates.txt", "service_id,date,exception_type\nformer,20260216,2")
                .putTrips("rail,daily,t1,10", "rail,dayly,t2,11");
        assertThat(String.join("\n", read(MONDAY, MONDAY).summary().warnings()))
                .contains("calendar_dates.txt line 2: service_id='former'", "trips.txt line 3: service_id='dayly'");
    }

    @Test
    void namesASpreadsheetAsTheCauseOfAStopIdWithDecimals() {
        assertError(
                feed.put("stops.txt", "stop_id,stop_name\n119.0,Alpha\nb,Beta")
                        .putStopTimes("t1,8:00:00,8:00:00,119,1", "t1,9:00:00,9:00:00,b,2"),
                "stop_id='119' is not in stops.txt, which spells it '119.0'; a spreadsheet may have changed");
    }

    @Test
    void refusesWhatWouldSellACancelledTrain() {
        assertError(new FeedBuilder().put("calendar_dates.txt", ""), "calendar_dates.txt is empty");
        for (String serviceId : List.of("7a", "499.0", "0499")) {
            assertError(
                    new FeedBuilder()
                            .put(
                                    "calendar.txt",
                                    FeedBuilder.CALENDAR_HEADER
                                            + "499,1,1,1,1,1,1,1,20260101,20261231\n7A,1,1,1,1,1,1,1,20260101,20261231")
                            .put("calendar_dates.txt", "service_id,date,exception_type\n" + serviceId + ",20260216,2"),
                    "calendar_dates.txt line 2: service_id='%s' is not in calendar.txt, which spells"
                            .formatted(serviceId));
        }
    }

    @Test
    void refusesACalendarRowWithARespelledServiceId() {
        assertError(
                new FeedBuilder()
                        .put(
                                "calendar.txt",
                                FeedBuilder.CALENDAR_HEADER
                                        + "daily,1,0,0,0,0,0,0,20260101,20261231\nDaily,1,1,1,1,1,1,1,20260101,20261231"),
                "calendar.txt line 3: service_id='Daily' is not in trips.txt, which spells");
    }

    @Test
    void errorsNameFileLineAndValue() {
        assertError(new FeedBuilder().putStopTimes("t1,8h,8h,a,1"), "stop_times.txt line 2: arrival_time='8h'");
        assertError(new FeedBuilder().putStopTimes("", "t1,,,zz,1"), "stop_times.txt line 3: stop_id='zz'");
        assertError(
                new FeedBuilder().putStopTimes("t1,9:00:00,,a,1", "t1,8:00:00,,b,2"),
                "stop_times.txt line 3: arrival_time='08:00:00'");
        assertError(
                new FeedBuilder().putStopTimes("t1,8:00:00,,a,1", "t1,9:00:00,,b,1"),
                "stop_times.txt line 3: stop_sequence='1'");
        assertError(
                new FeedBuilder().putStopTimes("t1,8:00:00,,a,1", "t1,,,b,2"), "stop_times.txt line 3: trip_id='t1'");
        assertError(new FeedBuilder().putTrips("tram,daily,t1,10"), "trips.txt line 2: route_id='tram'");
        assertError(
                new FeedBuilder().putTrips("rail,daily,t1,10", "rail,daily,t1,11"), "trips.txt line 3: trip_id='t1'");
        assertError(
                new FeedBuilder().put("agency.txt", "agency_timezone\nMars/Olympus"),
                "agency.txt line 2: agency_timezone='Mars/Olympus'");
        assertError(
                new FeedBuilder()
                        .put("calendar.txt", FeedBuilder.CALENDAR_HEADER + "daily,1,1,1,1,1,1,1,01/02/2026,20261231"),
                "calendar.txt line 2: start_date='01/02/2026'");
        assertError(new FeedBuilder().remove("stops.txt"), "has no stops.txt");
        assertError(new FeedBuilder().putTrips("bus,daily,t1,10"), "no departure from=2026-02-16");
    }

    @Test
    void refusesInputBeyondLimits() {
        assertError(
                new FeedBuilder()
                        .putStopTimes(IntStream.range(0, 129)
                                .mapToObj(index -> "t1,8:00:00,,a," + index)
                                .toArray(String[]::new)),
                "trips.txt line 2: trip_id='t1' has 129 stops");
        assertError(
                new FeedBuilder()
                        .put(
                                "frequencies.txt",
                                "trip_id,start_time,end_time,headway_secs,exact_times\nt1,0:00:00,999:00:00,1,1"),
                "frequencies.txt line 2: headway_secs='1'");
    }

    @Test
    void readsAZipWithOrWithoutASubdirectory() throws IOException {
        List<DepartureDefinition> expected = read(MONDAY, MONDAY).listDepartures();
        assertThat(read(feed.writeZip(directory, ""), MONDAY, MONDAY, null).listDepartures())
                .isEqualTo(expected);
        assertThat(read(feed.writeZip(directory, "gtfs/", "__MACOSX/gtfs/._"), MONDAY, MONDAY, null)
                        .listDepartures())
                .isEqualTo(expected);
        assertThatThrownBy(() -> read(feed.writeZip(directory, "one/", "two/"), MONDAY, MONDAY, null))
                .hasMessageContaining("several feeds");
    }

    @Test
    @ExpectedToFail(value = "the JDK's ZipFile does not support Deflate64", withExceptions = AssertionError.class)
    void readsAZipWithADeflate64Entry() throws IOException {
        Path zipFile = feed.writeZip(directory, "");
        byte[] bytes = Files.readAllBytes(zipFile);
        String text = new String(bytes, StandardCharsets.ISO_8859_1);
        // Deflate without a match of 258 bytes is valid Deflate64. The method field is 22 bytes before the name in the
        // local header, and 36 in the central directory.
        byte deflate64Method = 9;
        bytes[text.indexOf("trips.txt") - 22] = deflate64Method;
        bytes[text.lastIndexOf("trips.txt") - 36] = deflate64Method;
        Files.write(zipFile, bytes);

        assertThatCode(() -> read(zipFile, MONDAY, MONDAY, null)).doesNotThrowAnyException();
    }

    @Test
    void refusesAZipBombEvenIfItUnderstatesItsSize() throws IOException {
        Path zipFile = feed.put("trips.txt", FeedBuilder.TRIPS_HEADER + "\n".repeat(20 << 20))
                .writeZip(directory, "");
        assertThatThrownBy(() -> read(zipFile, MONDAY, MONDAY, null)).hasMessageContaining("more than 100 times");

        // trips.txt has the last central directory header, whose size field is 22 bytes before its name.
        byte[] bytes = Files.readAllBytes(zipFile);
        Bytes.putInt(bytes, new String(bytes, StandardCharsets.ISO_8859_1).lastIndexOf("trips.txt") - 22, 1000);
        Files.write(zipFile, bytes);
        assertThatThrownBy(() -> read(zipFile, MONDAY, MONDAY, null)).hasMessageContaining("declared size");
    }

    @Test
    void stationHasItsOwnTimeZoneOrElseTheAgencys() throws IOException {
        feed.put(
                "stops.txt",
                "stop_id,stop_code,stop_name,parent_station,stop_timezone\na,A,Alpha,,\nb,,Platform,p,Europe/Paris\np,B,Beta,,America/Winnipeg\nc,C,Gamma,,Central\n");
        Timetable timetable = read(MONDAY, MONDAY);

        assertThat(timetable.timeZonesByCode()).isEqualTo(Map.of("A", "America/Toronto", "B", "America/Winnipeg"));
        assertThat(timetable.summary().warnings()).singleElement().asString().contains("stop_timezone", "Central");
    }

    private void putTwoStopTrips(
            String firstRow,
            String firstStop,
            String firstHour,
            String secondRow,
            String secondStop,
            String secondHour) {
        feed.putTrips(firstRow, secondRow)
                .putStopTimes(
                        "t1,%s:00:00,,%s,1".formatted(firstHour, firstStop),
                        "t1,%d:00:00,,c,2".formatted(Integer.parseInt(firstHour) + 4),
                        "t2,%s:00:00,,%s,1".formatted(secondHour, secondStop),
                        "t2,%d:00:00,,c,2".formatted(Integer.parseInt(secondHour) + 4));
    }

    private void assertError(FeedBuilder invalidFeed, String expectedMessage) {
        assertThatThrownBy(() -> read(invalidFeed.writeDirectory(directory), MONDAY, MONDAY, null))
                .isInstanceOf(InputException.class)
                .hasMessageContaining(expectedMessage);
    }

    private Timetable read(String from, String to) throws IOException {
        return read(feed.writeDirectory(directory), from, to, null);
    }

    private static Timetable read(Path path, String from, String to, Duration scheduleOffset) {
        try (Feed opened = Feed.open(path, UTF_8)) {
            return GtfsImport.readTimetable(
                    opened,
                    new ImportSettings(
                            new DateRange(LocalDate.parse(from), LocalDate.parse(to)),
                            RollingStock.load(null, null, UTF_8),
                            ImportSettings.RAIL_ROUTE_TYPES,
                            null,
                            AssignedNames.NONE,
                            scheduleOffset,
                            scheduleOffset));
        }
    }

    private List<String> listTrains() throws IOException {
        return read(MONDAY, MONDAY).listDepartures().stream()
                .map(definition -> definition.id().getTrain())
                .toList();
    }

    private static List<String> listIds(Timetable timetable) {
        return timetable.listDepartures().stream()
                .map(definition -> definition.id().toString())
                .toList();
    }

    private static List<String> listArrivals(Timetable timetable) {
        return timetable.listDepartures().getFirst().stops().stream()
                .map(stop -> String.valueOf(stop.arrivalTime()))
                .toList();
    }
}
