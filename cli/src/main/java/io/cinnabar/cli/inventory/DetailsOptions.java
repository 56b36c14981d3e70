package io.cinnabar.cli.inventory;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cinnabar.protocol.inventory.Limits;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The opaque details of a purchase. */
final class DetailsOptions {
    @Option(
            names = "--details",
            paramLabel = "TEXT",
            description = "Passengers, barcodes and so on. Other local users can see arguments.")
    @Nullable
    String text;

    @Option(
            names = "--details-file",
            paramLabel = "FILE",
            description = "The same from a file, or from standard input for -.")
    @Nullable
    Path file;

    boolean isPresent() {
        return text != null || file != null;
    }

    byte[] readDetails() throws IOException {
        if (file == null) {
            return text == null ? new byte[0] : text.getBytes(UTF_8);
        }
        if (text != null) {
            throw new IllegalArgumentException("--details and --details-file exclude each other");
        }
        try (InputStream input = file.toString().equals("-") ? System.in : Files.newInputStream(file)) {
            byte[] details = input.readNBytes(Limits.MAX_DETAILS_BYTES + 1);
            if (details.length > Limits.MAX_DETAILS_BYTES) {
                throw new IllegalArgumentException(
                        "details-file=%s is larger than %d bytes".formatted(file, Limits.MAX_DETAILS_BYTES));
            }
            return details;
        }
    }
}
