package io.cinnabar.timetable.match;

import static java.util.Objects.requireNonNull;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.inventory.DepartureDefinition;
import io.cinnabar.protocol.inventory.DepartureState;
import io.cinnabar.protocol.inventory.Limits;
import io.cinnabar.timetable.gtfs.Train;
import io.cinnabar.timetable.itinerary.Call;
import io.cinnabar.timetable.itinerary.Itinerary;
import io.cinnabar.timetable.itinerary.Station;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The facts that an import stores with a departure.
 *
 * @param keys the hash of its train's key; several for a departure of which only the name is known
 * @param assignedName the name that a row gave its train, or empty
 * @param calls the feed's last calls, with hashes in place of codes and names
 * @param stationHashes of every code and name that it has had; empty if those exceed {@link #MAX_STATION_HASH_COUNT}
 * @param latestStopTime the latest time that a feed or an operator has given it; it never decreases
 */
public record DepartureRecord(
        String feedName,
        String number,
        List<Long> keys,
        long tripHash,
        String assignedName,
        Itinerary calls,
        Set<Integer> stationHashes,
        Instant latestStopTime,
        Map<Field, Ownership> owners) {
    private static final int VERSION = 2;

    /** With 128 calls, this keeps a record below {@link Limits#MAX_DEPARTURE_RECORD_BYTES}. */
    private static final int MAX_STATION_HASH_COUNT = 384;

    /** Returns the record of a departure that {@code train} creates, or replaces after {@code previous}. */
    public static DepartureRecord create(
            String feedName, Train train, @Nullable DepartureRecord previous, Map<Field, Ownership> owners) {
        return new DepartureRecord(
                        feedName,
                        train.getNumber(),
                        List.of(TrainHashes.hashKey(train)),
                        TrainHashes.hashTripId(train.getTripId()),
                        train.getAssignedName() == null ? "" : train.getName(),
                        hashStations(train.getItinerary()),
                        previous == null ? listStationHashes(train.getItinerary()) : previous.stationHashes,
                        previous == null ? Instant.EPOCH : previous.latestStopTime,
                        owners)
                .observeStops(train.getItinerary(), owners);
    }

    /**
     * Returns the record of a departure that has only a {@link V1Record} or none. Without either, its stops and schedule
     * count as the feed's, and its coaches as an operator's, because restoring a removed seat sells one that does not exist.
     */
    static DepartureRecord convert(
            DepartureState state, DepartureDefinition definition, @Nullable Duration retireAfter, Field.Hasher hasher) {
        V1Record former = V1Record.parse(state);
        Map<Field, Ownership> owners = new EnumMap<>(Field.class);
        for (Field field : Field.values()) {
            long hash = hasher.computeHash(field, definition);
            boolean isManual = former == null
                    ? state.origin() == DepartureState.Origin.OPERATOR || field == Field.COACHES
                    : former.getHash(field) != field.computeV1Hash(definition);
            long formerHash = former == null ? Ownership.UNKNOWN_HASH : former.getHash(field);
            owners.put(field, new Ownership(isManual, isManual ? formerHash : hash, hash));
        }
        String name = definition.id().getTrain();
        long tripHash = former == null ? TrainHashes.hashTripId(name) : former.tripHash();
        List<Long> keys =
                new ArrayList<>(List.of(TrainHashes.hashKey(former == null ? "" : former.number(), tripHash)));
        // A name is a number or a trip id, which may have a suffix.
        for (int end = name.length(); former == null && end > 0; end = name.lastIndexOf('-', end - 2)) {
            keys.add(TrainHashes.hashKey(name.substring(0, end), tripHash));
        }
        Itinerary itinerary = Itinerary.fromStops(definition.stops());
        Instant retireTime = definition.retireTime();
        return new DepartureRecord(
                former == null ? "" : former.feedName(),
                former == null ? name : former.number(),
                keys,
                tripHash,
                "",
                hashStations(itinerary),
                listStationHashes(itinerary),
                // The times that it has had are unknown, so its retire time must not advance.
                retireTime == null || retireAfter == null ? Instant.EPOCH : retireTime.minus(retireAfter),
                owners);
    }

    public Ownership getOwnership(Field field) {
        return requireNonNull(owners.get(field));
    }

    /** Adds what an operator has changed since the last import. */
    DepartureRecord observeDefinition(DepartureDefinition definition, Itinerary itinerary, Field.Hasher hasher) {
        Map<Field, Ownership> newOwners = new EnumMap<>(owners);
        newOwners.replaceAll((field, ownership) -> ownership.observeValue(hasher.computeHash(field, definition)));
        return observeStops(itinerary, newOwners);
    }

    DepartureRecord observeTime(Instant time) {
        return time.isAfter(latestStopTime)
                ? new DepartureRecord(
                        feedName, number, keys, tripHash, assignedName, calls, stationHashes, time, owners)
                : this;
    }

    /** Returns this after an import has set a retire time that has {@code hash}. */
    public DepartureRecord withImportedRetireTime(long hash) {
        Map<Field, Ownership> newOwners = new EnumMap<>(owners);
        newOwners.put(Field.RETIRE_TIME, new Ownership(false, hash, hash));
        return new DepartureRecord(
                feedName, number, keys, tripHash, assignedName, calls, stationHashes, latestStopTime, newOwners);
    }

    /** Returns an equal record that takes little memory, because the dates of a train have equal calls and stations. */
    DepartureRecord shareValues(
            Map<List<Call>, List<Call>> sharedCalls, Map<Set<Integer>, Set<Integer>> sharedStations) {
        return new DepartureRecord(
                feedName,
                number,
                keys,
                tripHash,
                assignedName,
                new Itinerary(calls.originSeconds(), sharedCalls.computeIfAbsent(calls.calls(), key -> key)),
                sharedStations.computeIfAbsent(stationHashes, key -> key),
                latestStopTime,
                owners);
    }

    boolean hasHadStationOf(Itinerary itinerary) {
        return stationHashes.isEmpty() || !Collections.disjoint(stationHashes, listStationHashes(itinerary));
    }

    /** Returns the import source, which lists show to operators. */
    public String formatSource() {
        return "v%d feed=%s train=%s".formatted(VERSION, feedName, number);
    }

    public byte[] encode() {
        return new ByteWriter()
                .writeByte(VERSION)
                .writeString(feedName)
                .writeString(number)
                .writeList(keys, (key, writer) -> writer.writeLong(key))
                .writeLong(tripHash)
                .writeString(assignedName)
                .writeLong(calls.originSeconds())
                .writeList(
                        calls.calls(),
                        (call, writer) -> writer.writeInt(
                                        Integer.parseInt(call.station().code()))
                                .writeInt(
                                        call.station().name().isEmpty()
                                                ? 0
                                                : Integer.parseInt(
                                                        call.station().name()))
                                .writeInt(call.arrivalSeconds())
                                .writeInt(call.departureSeconds()))
                .writeList(new TreeSet<>(stationHashes), (hash, writer) -> writer.writeInt(hash))
                .writeLong(latestStopTime.toEpochMilli())
                .writeList(owners.values(), Ownership::write)
                .toByteArray();
    }

    public static DepartureRecord decode(byte[] encoded) {
        ByteReader reader = new ByteReader(encoded);
        requireVersion(reader, VERSION);
        return new DepartureRecord(
                reader.readString(),
                reader.readString(),
                reader.readList(ByteReader::readLong),
                reader.readLong(),
                reader.readString(),
                new Itinerary(
                        reader.readLong(),
                        reader.readList(_ -> new Call(
                                createStation(reader.readInt(), reader.readInt()),
                                reader.readInt(),
                                reader.readInt(),
                                true,
                                true))),
                Set.copyOf(reader.readList(ByteReader::readInt)),
                Instant.ofEpochMilli(reader.readLong()),
                readOwners(reader));
    }

    static void requireVersion(ByteReader reader, int expectedVersion) {
        int version = reader.readUnsignedByte();
        if (version != expectedVersion) {
            throw new IllegalStateException(
                    "an import record has version=%d, which needs the importer of a later release".formatted(version));
        }
    }

    /** Returns {@code itinerary} in the form of {@link #calls}. */
    static Itinerary hashStations(Itinerary itinerary) {
        return new Itinerary(
                itinerary.originSeconds(),
                itinerary.calls().stream()
                        .map(call -> new Call(
                                createStation(
                                        hashLabel(call.station().code()),
                                        hashLabel(call.station().name())),
                                call.arrivalSeconds(),
                                call.departureSeconds(),
                                true,
                                true))
                        .toList());
    }

    private DepartureRecord observeStops(Itinerary itinerary, Map<Field, Ownership> newOwners) {
        Set<Integer> hashes = listStationHashes(itinerary);
        hashes.addAll(stationHashes);
        return new DepartureRecord(
                feedName,
                number,
                keys,
                tripHash,
                assignedName,
                calls,
                stationHashes.isEmpty() || hashes.size() > MAX_STATION_HASH_COUNT ? Set.of() : hashes,
                itinerary.findLatestTime(latestStopTime),
                newOwners);
    }

    private static Map<Field, Ownership> readOwners(ByteReader reader) {
        Iterator<Ownership> values = reader.readList(Ownership::read).iterator();
        Map<Field, Ownership> owners = new EnumMap<>(Field.class);
        EnumSet.allOf(Field.class).forEach(field -> owners.put(field, values.next()));
        return owners;
    }

    private static Set<Integer> listStationHashes(Itinerary itinerary) {
        Set<Integer> hashes = new HashSet<>();
        for (Call call : itinerary.calls()) {
            hashes.add(hashLabel(call.station().code()));
            hashes.add(hashLabel(call.station().name()));
        }
        hashes.remove(0);
        return hashes;
    }

    private static int hashLabel(String label) {
        return label.isEmpty() ? 0 : (int) TrainHashes.hashText(label);
    }

    private static Station createStation(int codeHash, int nameHash) {
        return new Station(Integer.toString(codeHash), nameHash == 0 ? "" : Integer.toString(nameHash));
    }
}
