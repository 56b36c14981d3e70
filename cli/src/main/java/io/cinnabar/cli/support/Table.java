package io.cinnabar.cli.support;

import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Text in aligned columns. */
public final class Table {
    private static final Pattern CONTROL_CHARACTERS = Pattern.compile("\\p{Cc}");

    private final List<List<String>> rows = new ArrayList<>();
    private final int[] widths;

    public Table(String... header) {
        widths = new int[header.length];
        addRow((Object[]) header);
    }

    /** A null or missing cell is shown as a hyphen. */
    public void addRow(@Nullable Object... cells) {
        List<String> row = new ArrayList<>();
        for (int index = 0; index < widths.length; index++) {
            row.add(index < cells.length ? removeControlCharacters(Objects.toString(cells[index], "-")) : "-");
            widths[index] = Math.max(widths[index], row.getLast().length());
        }
        rows.add(row);
    }

    public void print(PrintWriter out) {
        StringBuilder text = new StringBuilder();
        for (List<String> row : rows) {
            for (int index = 0; index < widths.length - 1; index++) {
                text.append(row.get(index))
                        .repeat(' ', widths[index] - row.get(index).length() + 2);
            }
            text.append(row.getLast()).append('\n');
        }
        out.print(text);
    }

    /** Keeps stored text from sending escape sequences to a terminal. */
    public static String removeControlCharacters(String text) {
        return CONTROL_CHARACTERS.matcher(text).replaceAll(" ");
    }

    public static String formatConstant(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT);
    }
}
