package io.cinnabar.transport.security;

import io.cinnabar.client.SettingsFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A value parsed from small text files. One thread reloads it; any thread reads it. */
public final class Reloadable<T> {
    private static final Logger LOGGER = LoggerFactory.getLogger(Reloadable.class);

    /** Receives the content of each file. */
    public interface Parser<T> {
        T parse(List<String> texts) throws IOException, GeneralSecurityException;
    }

    private final List<Path> files;
    private final Parser<T> parser;
    private volatile T value;
    private List<String> loadedTexts;
    private String lastError = "";

    public Reloadable(List<Path> files, Parser<T> parser) throws IOException {
        this.files = files;
        this.parser = parser;
        this.loadedTexts = readFiles(files);
        this.value = parseTexts(files, parser, loadedTexts);
    }

    public T getValue() {
        return value;
    }

    /** Compares contents, since a copy can keep the modification time. Invalid files leave the value as it is. */
    void reloadIfChanged() {
        try {
            List<String> texts = readFiles(files);
            if (!texts.equals(loadedTexts)) {
                value = parseTexts(files, parser, texts);
                loadedTexts = texts;
                LOGGER.info("reloaded files={}", files);
            }
            lastError = "";
        } catch (IOException failure) {
            if (!lastError.equals(failure.toString())) {
                lastError = failure.toString();
                LOGGER.error("keeping the previous credentials: {}", lastError);
            }
        }
    }

    private static List<String> readFiles(List<Path> files) throws IOException {
        List<String> texts = new ArrayList<>();
        for (Path file : files) {
            texts.add(SettingsFiles.readText(file));
        }
        return texts;
    }

    private static <T> T parseTexts(List<Path> files, Parser<T> parser, List<String> texts) throws IOException {
        try {
            return parser.parse(texts);
        } catch (GeneralSecurityException | RuntimeException invalid) {
            // An unchecked exception would end the reloading of every file, that of the tokens too.
            throw new IOException("cannot load files=%s: %s".formatted(files, invalid.getMessage()), invalid);
        }
    }
}
