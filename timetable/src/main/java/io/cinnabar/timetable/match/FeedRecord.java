package io.cinnabar.timetable.match;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.inventory.DepartureId;
import java.time.LocalDate;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * The facts that the cluster stores for one feed name.
 *
 * @param flags the values of the flags that every import needs, by name
 * @param mergingRows the rows of {@code --train-names} that have merged trips, each with the last date to which it applies
 * @param mergedKeys the hashes of the keys, trip ids and calls of those trips, each with the last date of its merge
 * @param coupledPairs the hashes of the overlap questions whose answer was {@code coupled}
 */
public record FeedRecord(
        Map<String, String> flags,
        Map<String, LocalDate> mergingRows,
        Map<Long, LocalDate> mergedKeys,
        Set<Long> coupledPairs,
        Set<IgnoredTrain> ignoredTrains) {
    public static final FeedRecord EMPTY = new FeedRecord(Map.of(), Map.of(), Map.of(), Set.of(), Set.of());

    private static final int VERSION = 1;

    /** While the feed has a train with {@code trainHash}, that is not loaded, and {@code departure} stays as it is. */
    public record IgnoredTrain(DepartureId departure, long trainHash) {}

    public static byte[] encodeAll(Map<String, FeedRecord> recordsByFeedName) {
        return new ByteWriter()
                .writeByte(VERSION)
                .writeList(
                        recordsByFeedName.entrySet(),
                        (entry, writer) -> entry.getValue().write(writer.writeString(entry.getKey())))
                .toByteArray();
    }

    public static Map<String, FeedRecord> decodeAll(byte[] encoded) {
        if (encoded.length == 0) {
            return Map.of();
        }
        ByteReader reader = new ByteReader(encoded);
        DepartureRecord.requireVersion(reader, VERSION);
        Supplier<LocalDate> readDate = () -> LocalDate.ofEpochDay(reader.readLong());
        return readMap(
                reader,
                reader::readString,
                () -> new FeedRecord(
                        readMap(reader, reader::readString, reader::readString),
                        readMap(reader, reader::readString, readDate),
                        readMap(reader, reader::readLong, readDate),
                        Set.copyOf(reader.readList(ByteReader::readLong)),
                        Set.copyOf(reader.readList(_ -> new IgnoredTrain(
                                new DepartureId(reader.readString(), readDate.get()), reader.readLong())))));
    }

    private void write(ByteWriter writer) {
        writer.writeList(
                        flags.entrySet(),
                        (flag, _) -> writer.writeString(flag.getKey()).writeString(flag.getValue()))
                .writeList(
                        mergingRows.entrySet(),
                        (row, _) -> writer.writeString(row.getKey())
                                .writeLong(row.getValue().toEpochDay()))
                .writeList(
                        mergedKeys.entrySet(),
                        (key, _) -> writer.writeLong(key.getKey())
                                .writeLong(key.getValue().toEpochDay()))
                .writeList(coupledPairs, (pair, _) -> writer.writeLong(pair))
                .writeList(ignoredTrains, (ignored, _) -> {
                    writer.writeString(ignored.departure().getTrain())
                            .writeLong(ignored.departure().getServiceDate().toEpochDay());
                    writer.writeLong(ignored.trainHash());
                });
    }

    private static <K, V> Map<K, V> readMap(ByteReader reader, Supplier<K> readKey, Supplier<V> readValue) {
        return reader.readList(_ -> Map.entry(readKey.get(), readValue.get())).stream()
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
    }
}
