package io.cinnabar.recovery.message;

import io.cinnabar.engine.image.Image;
import io.cinnabar.engine.image.ImageVersion;
import io.cinnabar.engine.partition.Partition;
import io.cinnabar.engine.snapshot.Digests;
import io.cinnabar.engine.snapshot.Snapshot;
import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.MalformedMessageException;
import java.util.ArrayList;
import java.util.List;

/** The length and the hash of each non-empty image of a snapshot, by ascending partition. */
public record ImageList(List<Entry> entries) {
    public static final ImageList EMPTY = new ImageList(List.of());

    public record Entry(int partitionNumber, int length, long hash) {}

    public static ImageList describeSnapshot(Snapshot snapshot) {
        List<Entry> entries = new ArrayList<>();
        for (int partitionNumber = 0; partitionNumber < Partition.COUNT; partitionNumber++) {
            ImageVersion version = snapshot.getVersion(partitionNumber);
            if (version.getLength() > 0) {
                entries.add(new Entry(partitionNumber, version.getLength(), version.getHash()));
            }
        }
        return new ImageList(entries);
    }

    public long computeDigest() {
        long digest = 0;
        for (Entry entry : entries) {
            digest = Digests.addImage(digest, entry.partitionNumber(), entry.length(), entry.hash());
        }
        return digest;
    }

    static ImageList decode(ByteReader reader) {
        List<Entry> entries =
                reader.readList(source -> new Entry(source.readUnsignedByte(), source.readInt(), source.readLong()));
        int previousNumber = -1;
        for (Entry entry : entries) {
            if (entry.partitionNumber() <= previousNumber
                    || entry.length() < 1
                    || entry.length() > Image.MAX_LENGTH
                    || entry.length() % Image.LINE_BYTES != 0) {
                throw new MalformedMessageException(entry + " is out of order or has an invalid length");
            }
            previousNumber = entry.partitionNumber();
        }
        return new ImageList(entries);
    }

    void encode(ByteWriter writer) {
        writer.writeList(
                entries,
                (entry, target) -> target.writeByte(entry.partitionNumber())
                        .writeInt(entry.length())
                        .writeLong(entry.hash()));
    }
}
