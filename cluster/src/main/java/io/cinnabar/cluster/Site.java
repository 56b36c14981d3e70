package io.cinnabar.cluster;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.MalformedMessageException;
import java.util.List;
import java.util.regex.Pattern;

/**
 * The data centre of one replica. Each replica announces its own, so replicas need not agree on a list.
 *
 * @param name empty for a replica without a site, which treats every peer as near
 * @param leaderRank the replicas with the lowest rank should lead
 */
public record Site(String name, int leaderRank) {
    public static final int LAST_RANK = 255;

    private static final Pattern NAME_PATTERN = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,31}");

    public static final Site NONE = new Site("", LAST_RANK);

    public Site {
        if (!name.isEmpty()) {
            requireValidName(name);
        }
    }

    /** Ranks the site.
     *
     * @param preferredNames the sites that should lead, the best first */
    public static Site create(String name, List<String> preferredNames) {
        preferredNames.forEach(Site::requireValidName);
        if (name.isEmpty() && !preferredNames.isEmpty()) {
            throw new IllegalArgumentException("preferred-sites=%s needs a site".formatted(preferredNames));
        }
        int index = preferredNames.indexOf(name);
        return new Site(name, index < 0 ? LAST_RANK : Math.min(index, LAST_RANK));
    }

    static void requireValidName(String name) {
        if (!NAME_PATTERN.matcher(name).matches()) {
            throw new IllegalArgumentException(
                    "site='%s' must have 1 to 32 ASCII letters, digits, '.', '_' or '-', and start with a letter or digit"
                            .formatted(name));
        }
    }

    public boolean isNamed() {
        return !name.isEmpty();
    }

    public ByteWriter encode(ByteWriter writer) {
        return writer.writeString(name).writeByte(leaderRank);
    }

    public static Site decode(ByteReader reader) {
        String name = reader.readString();
        if (!name.isEmpty() && !NAME_PATTERN.matcher(name).matches()) {
            throw new MalformedMessageException("the site name of length=%d is invalid".formatted(name.length()));
        }
        return new Site(name, reader.readUnsignedByte());
    }
}
