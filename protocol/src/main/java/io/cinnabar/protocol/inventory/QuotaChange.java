package io.cinnabar.protocol.inventory;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.MalformedMessageException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** The quotas to create or replace, by name, and the names of those to remove. Others stay as they are. */
public record QuotaChange(List<Quota> quotas, List<String> removedNames) {
    public QuotaChange {
        Limits.checkRange("quota count", quotas.size(), removedNames.isEmpty() ? 1 : 0, Limits.MAX_QUOTAS);
        Limits.checkRange("removed quota count", removedNames.size(), 0, Limits.MAX_QUOTAS);
        quotas = List.copyOf(quotas);
        removedNames = List.copyOf(removedNames);
        Set<String> names = new HashSet<>();
        Stream.concat(quotas.stream().map(Quota::name), removedNames.stream()).forEach(name -> {
            Limits.checkLabel("quota name", name);
            if (!names.add(name)) {
                throw new IllegalArgumentException("quota=%s is named twice".formatted(name));
            }
        });
    }

    void write(ByteWriter writer) {
        writer.writeList(quotas, Quota::write)
                .writeList(removedNames, (name, target) -> DefinitionCodec.writeText(target, name));
    }

    public static QuotaChange read(ByteReader reader) {
        try {
            return new QuotaChange(reader.readList(Quota::read), reader.readList(DefinitionCodec::readText));
        } catch (IllegalArgumentException e) {
            throw new MalformedMessageException("invalid change of quotas: " + e.getMessage());
        }
    }
}
