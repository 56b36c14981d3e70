package io.cinnabar.storage.metadata;

import io.cinnabar.storage.file.DiskFullException;
import io.cinnabar.storage.file.FileSystem;
import java.util.List;
import org.slf4j.LoggerFactory;

/**
 * The name of an empty file, which identifies the machine that last wrote the metadata. On another machine the directory
 * may be a block-level image of one that still runs, which inodes and birth times do not show.
 */
final class MachineMarker {
    private static final String PREFIX = "machine-";

    private final FileSystem fileSystem;

    /** The marker of this machine, or none if its identity is unknown. */
    private final List<String> expectedNames;

    private final boolean isFromOtherMachine;
    private boolean isCurrent;

    MachineMarker(FileSystem fileSystem) {
        this.fileSystem = fileSystem;
        expectedNames =
                fileSystem.getMachineId().map(id -> PREFIX + id).stream().toList();
        List<String> names = listMarkers();
        isFromOtherMachine = !expectedNames.isEmpty() && !expectedNames.containsAll(names);
        isCurrent = names.equals(expectedNames);
    }

    /** As of the construction. */
    boolean isFromOtherMachine() {
        return isFromOtherMachine;
    }

    /** Follows a durable write of the metadata, which for a copy marks the replica as stale. */
    void recordMachine() {
        if (isCurrent) {
            return;
        }
        try {
            listMarkers().forEach(fileSystem::delete);
            expectedNames.forEach(name -> fileSystem.create(name).close());
            fileSystem.syncDirectory();
            isCurrent = true;
        } catch (DiskFullException e) {
            LoggerFactory.getLogger(MachineMarker.class).debug("the next write of the metadata records the machine", e);
        }
    }

    private List<String> listMarkers() {
        return fileSystem.listFiles().stream()
                .filter(name -> name.startsWith(PREFIX))
                .toList();
    }
}
