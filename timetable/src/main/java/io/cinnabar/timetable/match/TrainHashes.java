package io.cinnabar.timetable.match;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.cinnabar.timetable.csv.TrainNumbers;
import io.cinnabar.timetable.gtfs.Train;
import io.cinnabar.timetable.itinerary.Call;
import io.cinnabar.timetable.itinerary.Itinerary;
import java.util.UUID;

/** The hashes by which records and questions refer to trains. Changing one invalidates stored records. */
public final class TrainHashes {
    private TrainHashes() {}

    static long hashText(String text) {
        return Hashing.komihash5_0().hashCharsToLong(text);
    }

    public static long hashTripId(String tripId) {
        return UUID.nameUUIDFromBytes(tripId.getBytes(UTF_8)).getMostSignificantBits();
    }

    /** A train's key is its number, or else its trip id. */
    static long hashKey(String number, long tripHash) {
        return number.isEmpty() ? tripHash : hashText(TrainNumbers.toKey(number));
    }

    static long hashKey(Train train) {
        return train.getNumber().isEmpty() ? hashTripId(train.getTripId()) : hashText(train.getNumberKey());
    }

    /** Hashes stations and absolute times. A name outranks a code, because feeds renumber their stops. */
    static long hashCalls(Itinerary itinerary) {
        HashStream64 stream = Hashing.komihash5_0().hashStream();
        for (Call call : itinerary.calls()) {
            stream.putString(getStationLabel(call))
                    .putLong(call.hasTime() ? itinerary.originSeconds() + call.arrivalSeconds() : 0)
                    .putLong(call.hasTime() ? itinerary.originSeconds() + call.departureSeconds() : 0);
        }
        return stream.getAsLong();
    }

    static long hashStationSequence(Itinerary itinerary) {
        HashStream64 stream = Hashing.komihash5_0().hashStream();
        itinerary.calls().forEach(call -> stream.putString(getStationLabel(call)));
        return stream.getAsLong();
    }

    private static String getStationLabel(Call call) {
        return call.station().name().isEmpty()
                ? call.station().code()
                : call.station().name();
    }

    static long hashRun(long key, Itinerary itinerary) {
        return combineHashes(key, hashCalls(itinerary));
    }

    /** Changes with the train's key, calls, times or assigned name. */
    static long hashTrain(Train train) {
        return combineHashes(
                hashRun(hashKey(train), train.getItinerary()),
                hashText(requireNonNullElse(train.getAssignedName(), "")));
    }

    static long combineHashes(long first, long second) {
        return Hashing.komihash5_0().hashLongLongToLong(first, second);
    }
}
