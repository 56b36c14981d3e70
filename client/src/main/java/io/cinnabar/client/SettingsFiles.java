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
        properties.load(new StringReader(readText(file)));
        return properties;
    }
}
