package io.cinnabar.replica.state;

import io.cinnabar.storage.file.FileSystem;
import io.cinnabar.storage.file.StorageException;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The empty files {@code checkpoint.copy-INDEX-ID}. Each says that the checkpoints from that index on continue a state
 * that was copied from the execution of that replica, and that no other execution has confirmed. Thread-safe.
 */
final class CopyMarkers {
    static final int NO_ORIGIN = 0;

    private static final Logger LOGGER = LoggerFactory.getLogger(CopyMarkers.class);
    private static final Pattern NAME_PATTERN = Pattern.compile("checkpoint\\.copy-(\\d{1,18})-(\\d{1,3})");

    private record Marker(long index, int originId) {
        String formatName() {
            return "checkpoint.copy-" + index + "-" + originId;
        }
    }

    private final FileSystem fileSystem;
    private final Executor background;
    private final Set<Marker> markers = ConcurrentHashMap.newKeySet();

    /** Lists the directory, with blocking I/O. */
    CopyMarkers(FileSystem fileSystem, Executor background) {
        this.fileSystem = fileSystem;
        this.background = background;
        for (String name : fileSystem.listFiles()) {
            Matcher matcher = NAME_PATTERN.matcher(name);
            if (matcher.matches()) {
                markers.add(new Marker(Long.parseLong(matcher.group(1)), Integer.parseInt(matcher.group(2))));
            }
        }
    }

    /** Durably marks the checkpoint that is about to be stored at {@code index}. Blocks. */
    synchronized void addMarker(long index, int originId) {
        Marker marker = new Marker(index, originId);
        fileSystem.create(marker.formatName()).close();
        fileSystem.syncDirectory();
        markers.add(marker);
    }

    /** Returns the origin of the stored checkpoint, or {@link #NO_ORIGIN}, and removes the markers of other states. */
    int selectOrigin(long checkpointIndex) {
        Marker selected = markers.stream()
                .filter(marker -> marker.index() <= checkpointIndex)
                .max(Comparator.comparingLong(Marker::index).thenComparingInt(Marker::originId))
                .orElse(null);
        removeMarkers(marker -> !marker.equals(selected));
        return selected == null ? NO_ORIGIN : selected.originId();
    }

    /** Removes the markers that apply to the state at {@code index}. */
    void removeMarkersThrough(long index) {
        removeMarkers(marker -> marker.index() <= index);
    }

    private void removeMarkers(Predicate<Marker> condition) {
        List<Marker> removed = markers.stream().filter(condition).toList();
        if (!removed.isEmpty()) {
            removed.forEach(markers::remove);
            background.execute(() -> deleteFiles(removed));
        }
    }

    /** A file that remains only makes the next process wait for another confirmation. */
    private synchronized void deleteFiles(List<Marker> removed) {
        try {
            removed.stream()
                    .filter(marker -> !markers.contains(marker))
                    .forEach(marker -> fileSystem.delete(marker.formatName()));
            fileSystem.syncDirectory();
        } catch (StorageException e) {
            LOGGER.warn("cannot delete the marker of a copied state: {}", e.getMessage());
        }
    }
}
