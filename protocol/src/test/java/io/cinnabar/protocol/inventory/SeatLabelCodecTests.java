package io.cinnabar.protocol.inventory;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class SeatLabelCodecTests {
    private static final List<String> FORMATS = List.of("%d", "%03d", "%dA", "%dB", "C7-%d", "é%02dx", "window");

    @Test
    void eachLabelDecodesAloneAsInTheWholeList() {
        SplittableRandom random = new SplittableRandom(1);
        for (int trial = 0; trial < 300; trial++) {
            List<String> labels = drawLabels(random);
            ByteWriter writer = new ByteWriter().writeByte(0);
            SeatLabelCodec.write(writer, labels);
            byte[] encoded = writer.finish();

            assertThat(SeatLabelCodec.read(new ByteReader(encoded, 1, encoded.length - 1)))
                    .isEqualTo(labels);
            for (int seatIndex = 0; seatIndex < labels.size(); seatIndex++) {
                assertThat(SeatLabelCodec.readLabel(encoded, 1, seatIndex)).isEqualTo(labels.get(seatIndex));
            }
            ByteReader reader = new ByteReader(encoded, 1, encoded.length - 1);
            SeatLabelCodec.skip(reader);
            assertThat(reader.getRemaining()).isZero();
        }
    }

    /** Returns blocks of rows, each with consecutive numbers in several formats. */
    private static List<String> drawLabels(SplittableRandom random) {
        List<String> labels = new ArrayList<>();
        while (labels.size() < Limits.MAX_SEATS_PER_COACH) {
            int firstFormat = random.nextInt(FORMATS.size());
            List<String> formats = FORMATS.subList(firstFormat, random.nextInt(firstFormat, FORMATS.size()) + 1);
            int firstNumber = random.nextBoolean() ? random.nextInt(12) : random.nextInt(900, 1000);
            for (int row = 0, rowCount = 1 + random.nextInt(150); row < rowCount; row++) {
                for (String format : formats) {
                    labels.add(String.format(Locale.ROOT, format, firstNumber + row));
                }
            }
        }
        return labels.subList(0, 1 + random.nextInt(Limits.MAX_SEATS_PER_COACH));
    }
}
