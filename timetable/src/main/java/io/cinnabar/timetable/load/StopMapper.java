package io.cinnabar.timetable.load;

import io.cinnabar.timetable.itinerary.Call;
import io.cinnabar.timetable.itinerary.Itinerary;
import io.cinnabar.timetable.itinerary.Station;
import io.cinnabar.timetable.itinerary.StopMapping;
import io.cinnabar.timetable.match.LoadedDeparture;
import io.cinnabar.timetable.match.Matching;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Maps the stops of departures to those of one edition. */
final class StopMapper {
    private final String feedName;
    private final Set<Station> stations = new HashSet<>();
    private final Set<String> names;
    private final boolean areCodesReused;

    StopMapper(String feedName, Matching matching) {
        this.feedName = feedName;
        matching.matches()
                .forEach(match -> match.train().getItinerary().calls().forEach(call -> stations.add(call.station())));
        names = stations.stream().map(Station::name).collect(Collectors.toSet());
        Set<String> codes = stations.stream().map(Station::code).collect(Collectors.toSet());
        areCodesReused = matching.matches().stream()
                .flatMap(match -> Stream.ofNullable(match.loaded()))
                .flatMap(departure -> departure.getItinerary().calls().stream())
                .map(Call::station)
                .anyMatch(station -> !stations.contains(station)
                        && names.contains(station.name())
                        && codes.contains(station.code())
                        && !station.name().isEmpty());
    }

    /** A code identifies a renamed station only within one feed, and only if the edition keeps its codes. */
    StopMapping mapStops(LoadedDeparture departure, Itinerary itinerary) {
        return new StopMapping(
                departure.getItinerary(),
                itinerary,
                name -> areCodesReused || departure.belongsToOtherFeed(feedName) || names.contains(name),
                stations);
    }
}
