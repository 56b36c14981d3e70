package io.cinnabar.server.runtime;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Reads the limits of this process's control groups. The JDK ignores those of a parent group, and {@code memory.high}. */
final class ControlGroups {
    /** Of cgroup v2 and v1. Above {@code memory.high}, the kernel throttles a process whose memory it cannot reclaim. */
    private static final List<String> LIMIT_NAMES = List.of("memory.max", "memory.high", "memory.limit_in_bytes");

    private ControlGroups() {}

    /**
     * Returns the lowest limit of the group and its visible ancestors, or {@link Long#MAX_VALUE}.
     *
     * @param processDirectory such as {@code /proc/self}
     */
    static long readMemoryLimitBytes(Path processDirectory) throws IOException {
        long limitBytes = Long.MAX_VALUE;
        List<String> mounts = readLines(processDirectory.resolve("mountinfo"));
        for (String membership : readLines(processDirectory.resolve("cgroup"))) {
            // hierarchy-ID:controller-list:cgroup-path
            String[] fields = membership.split(":", 3);
            for (String mount : mounts) {
                if (isMemoryHierarchy(mount, fields[1])) {
                    limitBytes = Math.min(limitBytes, readHierarchyLimitBytes(mount, fields[2]));
                }
            }
        }
        return limitBytes;
    }

    private static boolean isMemoryHierarchy(String mount, String controllers) {
        return controllers.isEmpty()
                ? mount.contains(" - cgroup2 ")
                : controllers.contains("memory") && mount.matches(".* - cgroup .*\\bmemory\\b.*");
    }

    private static long readHierarchyLimitBytes(String mount, String groupName) throws IOException {
        String[] fields = mount.split(" ", -1);
        Path mountedGroup = Path.of(fields[3]);
        Path mountPoint = Path.of(fields[4]);
        long limitBytes = Long.MAX_VALUE;
        for (Path group = Path.of(groupName);
                group != null && group.startsWith(mountedGroup);
                group = group.getParent()) {
            for (String name : LIMIT_NAMES) {
                for (String value : readLines(
                        mountPoint.resolve(mountedGroup.relativize(group)).resolve(name))) {
                    limitBytes = value.equals("max") ? limitBytes : Math.min(limitBytes, Long.parseLong(value));
                }
            }
        }
        return limitBytes;
    }

    private static List<String> readLines(Path file) throws IOException {
        return Files.isReadable(file) ? Files.readAllLines(file, ISO_8859_1) : List.of();
    }
}
