package io.cinnabar.protocol.inventory;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.MalformedMessageException;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/** The encoding of a map from station codes to the names of their time zones, in requests and in the state. */
public final class TimeZones {
    /** The stations of one command. */
    public static final int MAX_CHANGE_COUNT = 4096;

    /** The encoded map of a cluster, which has room for about 80,000 stations. */
    public static final int MAX_STORED_BYTES = 2 * 1024 * 1024;

    private TimeZones() {}

    public static byte[] encode(Map<String, String> zonesByCode) {
        ByteWriter writer = new ByteWriter();
        new TreeMap<>(zonesByCode).forEach((code, zone) -> {
            DefinitionCodec.writeText(writer, code);
            DefinitionCodec.writeText(writer, zone);
        });
        return writer.finish();
    }

    /** Reads to the end of {@code reader}, and returns a modifiable map. */
    public static Map<String, String> decode(ByteReader reader) {
        Map<String, String> zonesByCode = new HashMap<>();
        try {
            while (reader.getRemaining() > 0) {
                String code = DefinitionCodec.readText(reader);
                String zone = DefinitionCodec.readText(reader);
                checkEntry(code, zone);
                zonesByCode.put(code, zone);
            }
        } catch (IllegalArgumentException e) {
            throw new MalformedMessageException("invalid time zones: " + e.getMessage());
        }
        return zonesByCode;
    }

    static void checkEntry(String code, String zone) {
        Limits.checkLabel("station code", code);
        Limits.checkText("time zone", zone, 0, Limits.MAX_LABEL_BYTES);
    }
}
