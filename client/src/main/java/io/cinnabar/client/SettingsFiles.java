package io.cinnabar.client;

import java.io.IOException;
import java.io.StringReader;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Properties;

/** Reads the text files that configure clients and replicas. They may hold secrets, so no error quotes their content. */
public final class SettingsFiles {
    private static final String BYTE_ORDER_MARK = "\uFEFF";

    /** Too short and too plain for a token. */
    private static final String KEY_PATTERN = "[A-Za-z][a-z_.-]{0,23}";

    private SettingsFiles() {}

    /** Returns the content of a UTF-8 file, without the byte order mark that Windows editors write. */
    public static String readText(Path file) throws IOException {
        try {
            String text = Files.readString(file);
            return text.startsWith(BYTE_ORDER_MARK) ? text.substring(1) : text;
        } catch (CharacterCodingException invalid) {
            throw new IOException("file=%s is not UTF-8 text; save it as UTF-8".formatted(file), invalid);
        }
    }

    public static Properties readProperties(Path file) throws IOException {
        Properties properties = new Properties();
        try {
            properties.load(new StringReader(readText(file)));
        } catch (IllegalArgumentException invalid) {
            throw new IllegalArgumentException(
                    "file=%s has a malformed \\u escape; write a backslash as \\\\".formatted(file), invalid);
        }
        return properties;
    }

    /** Names an unknown key of {@code file}. A mistyped line can turn a token into a key, so such a key is not quoted. */
    public static String describeUnknownKey(Path file, String key) throws IOException {
        long lineNumber = 1
                + readText(file)
                        .lines()
                        .takeWhile(line -> !line.stripLeading().startsWith(key))
                        .count();
        return key.matches(KEY_PATTERN)
                ? "unknown key='%s' on line %d".formatted(key, lineNumber)
                : "expected KEY=VALUE with a known key on line %d".formatted(lineNumber);
    }
}
