package io.cinnabar.benchmark.report;

import java.math.BigDecimal;
import java.math.MathContext;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import tools.jackson.databind.json.JsonMapper;

/** Named results, in the order in which they were first put. Not thread-safe. */
public final class Report {
    public static final String VERIFIED = "verified";
    public static final String VALID = "valid";

    private static final MathContext PRECISION = new MathContext(5);

    private final Map<String, Object> fields = new LinkedHashMap<>();

    public static Report copyOf(Map<String, Object> fields) {
        Report report = new Report();
        report.fields.putAll(fields);
        return report;
    }

    public Report put(String name, long value) {
        return putValue(name, value);
    }

    /** Rounds to five significant digits. */
    public Report put(String name, double value) {
        return putValue(name, BigDecimal.valueOf(value).round(PRECISION).doubleValue());
    }

    /** Puts {@code part / total}, or 0 if the total is 0. */
    public Report putShare(String name, long part, long total) {
        return put(name, total == 0 ? 0 : (double) part / total);
    }

    public Report putRows(String name, List<Report> rows) {
        return putValue(name, rows.stream().map(Report::getFields).toList());
    }

    /** Puts a boolean, a string, or a list or map of simple values. */
    public Report putValue(String name, Object value) {
        fields.put(name, value);
        return this;
    }

    public Report putAll(Report other) {
        fields.putAll(other.fields);
        return this;
    }

    public Map<String, Object> getFields() {
        return Collections.unmodifiableMap(fields);
    }

    public double getNumber(String name) {
        if (fields.get(name) instanceof Number number) {
            return number.doubleValue();
        }
        throw new IllegalArgumentException("name=%s is not a number in fields=%s".formatted(name, fields.keySet()));
    }

    public Report getRow(String name, int index) {
        if (fields.get(name) instanceof List<?> rows
                && index < rows.size()
                && rows.get(index) instanceof Map<?, ?> row) {
            Report report = new Report();
            row.forEach((key, value) -> report.putValue(key.toString(), value));
            return report;
        }
        throw new IllegalArgumentException("name=%s has no row with index=%d".formatted(name, index));
    }

    public boolean isTrue(String name) {
        return Boolean.TRUE.equals(fields.get(name));
    }

    public boolean isSuccessful() {
        return isTrue(VERIFIED) && isTrue(VALID);
    }

    public String formatJson() {
        return JsonMapper.shared().writeValueAsString(fields);
    }

    public String formatText() {
        return fields.entrySet().stream()
                .map(field -> "%-30s %s".formatted(field.getKey(), formatValue(field.getValue())))
                .collect(Collectors.joining("\n"));
    }

    private static String formatValue(Object value) {
        if (value instanceof List<?> rows && !rows.isEmpty() && rows.getFirst() instanceof Map) {
            return rows.stream().map(row -> "\n  " + row).collect(Collectors.joining());
        }
        return value.toString();
    }
}
