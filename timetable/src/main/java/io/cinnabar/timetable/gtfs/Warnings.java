package io.cinnabar.timetable.gtfs;

import io.cinnabar.timetable.csv.InputException;
import io.cinnabar.timetable.csv.Location;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Deviations that were accepted. Keeps the first of each kind and counts the rest, so that its size is bounded. */
final class Warnings {
    private final Map<String, String> firstByProblem = new LinkedHashMap<>();
    private final Map<String, Integer> countByProblem = new HashMap<>();

    /** {@code problem} is a constant, and identifies the kind. */
    void add(Location location, String column, String value, String problem) {
        firstByProblem.computeIfAbsent(
                problem, _ -> "%s: %s=%s %s".formatted(location, column, InputException.quote(value), problem));
        countByProblem.merge(problem, 1, Integer::sum);
    }

    List<String> listMessages() {
        List<String> messages = new ArrayList<>();
        firstByProblem.forEach((problem, message) -> {
            int otherCount = countByProblem.getOrDefault(problem, 1) - 1;
            messages.add(otherCount == 0 ? message : "%s (and %d more)".formatted(message, otherCount));
        });
        return messages;
    }
}
