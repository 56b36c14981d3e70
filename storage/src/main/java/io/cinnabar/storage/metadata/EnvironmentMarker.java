package io.cinnabar.storage.metadata;

import io.cinnabar.storage.file.DiskFullException;
import io.cinnabar.storage.file.FileSystem;
import java.util.List;
import java.util.Optional;
import org.slf4j.LoggerFactory;

/** The name of an empty file, which has an id from the environment that last wrote the metadata, such as its machine's. */
final class EnvironmentMarker {
    private final FileSystem fileSystem;
    private final String prefix;

    /** The marker of this environment, or none if its id is unknown. */
    private final List<String> expectedNames;

    private final List<String> openedNames;
    private boolean isCurrent;

    EnvironmentMarker(FileSystem fileSystem, String prefix, Optional<String> id) {
        this.fileSystem = fileSystem;
        this.prefix = prefix;
        expectedNames = id.map(prefix::concat).stream().toList();
        openedNames = listMarkers();
        isCurrent = openedNames.equals(expectedNames);
    }

    /** Returns whether the directory had the id of another environment when it was opened. */
    boolean hadOtherId() {
        return !expectedNames.isEmpty() && !expectedNames.containsAll(openedNames);
    }

    /** Returns whether the directory had the id of this environment when it was opened. */
    boolean hadSameId() {
        return expectedNames.stream().anyMatch(openedNames::contains);
    }

    /** Follows a durable write of the metadata, which for a copy marks the replica as stale. */
    void recordId() {
        if (isCurrent) {
            return;
        }
        try {
            listMarkers().forEach(fileSystem::delete);
            expectedNames.forEach(name -> fileSystem.create(name).close());
            fileSystem.syncDirectory();
            isCurrent = true;
        } catch (DiskFullException e) {
            LoggerFactory.getLogger(EnvironmentMarker.class)
                    .debug("the next write of the metadata creates files={}", expectedNames, e);
        }
    }

    private List<String> listMarkers() {
        return fileSystem.listFiles().stream()
                .filter(name -> name.startsWith(prefix))
                .toList();
    }
}
