package io.cinnabar.cli.bench;

import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Converters for flags that have a unit. */
public final class Quantities {
    private static final Pattern QUANTITY = Pattern.compile("(\\d+(?:\\.\\d+)?)([a-z]*)");
    private static final Map<String, Double> BYTE_UNITS =
            Map.of("", 1.0, "b", 1.0, "kb", 1e3, "mb", 1e6, "gb", 1e9, "kib", 0x1p10, "mib", 0x1p20, "gib", 0x1p30);
    private static final Map<String, Double> COUNT_UNITS = Map.of("", 1.0, "k", 1e3, "m", 1e6);
    private static final Map<String, Double> TIME_UNITS = Map.of("", 1e9, "ms", 1e6, "s", 1e9, "m", 60e9, "h", 3600e9);

    private Quantities() {}

    /** Parses a size such as {@code 500}, {@code 128KiB} or {@code 2GB}. */
    public static final class ByteSize implements ITypeConverter<Long> {
        @Override
        public Long convert(String text) {
            return parse(text, BYTE_UNITS);
        }
    }

    /** Parses a count such as {@code 500}, {@code 200k} or {@code 1.5M}. */
    static final class Count implements ITypeConverter<Long> {
        @Override
        public Long convert(String text) {
            return parse(text, COUNT_UNITS);
        }
    }

    /** Parses a duration such as {@code 50ms}, {@code 10s} or {@code 30m}; seconds if it has no unit. */
    static final class Time implements ITypeConverter<Duration> {
        @Override
        public Duration convert(String text) {
            return Duration.ofNanos(parse(text, TIME_UNITS));
        }
    }

    private static long parse(String text, Map<String, Double> units) {
        Matcher matcher = QUANTITY.matcher(text.toLowerCase(Locale.ROOT));
        Double unit = matcher.matches() ? units.get(matcher.group(2)) : null;
        if (unit == null) {
            throw new TypeConversionException("expected a number with an optional unit (%s), but got '%s'"
                    .formatted(String.join(" ", new TreeSet<>(units.keySet())).strip(), text));
        }
        return Math.round(Double.parseDouble(matcher.group(1)) * unit);
    }
}
