package io.cinnabar.replica.status;

import io.cinnabar.protocol.wire.ReaderList;
import java.util.List;
import java.util.Map;

/** What a replica tells its clients ({@code list}) and its monitors ({@code views}) of the readers. */
public record ReaderRoster(ReaderList list, List<ReaderView> views) {
    public static final ReaderRoster EMPTY = new ReaderRoster(ReaderList.EMPTY, List.of());

    public static ReaderRoster create(ReaderList list, Map<Integer, ReaderState> statesByReaderId) {
        return new ReaderRoster(
                list,
                list.readers().stream()
                        .map(reader -> new ReaderView(reader, statesByReaderId.get(reader.id())))
                        .toList());
    }
}
