package io.cinnabar.protocol.inventory;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * Encodes a coach's seat labels as literals and runs. In a run, each label is the one {@code period} positions earlier
 * with its last number incremented: "1" to "64" is one literal and a run of period 1, and "1A" to "16D" is four
 * literals and a run of period 4.
 */
final class SeatLabelCodec {
    private static final int LITERAL = 0;
    private static final int MAX_PERIOD = 10;

    private SeatLabelCodec() {}

    static void write(ByteWriter writer, List<String> labels) {
        List<String> successors =
                labels.stream().map(SeatLabelCodec::incrementLastNumber).toList();
        writer.writeByte(labels.size() - 1);
        int index = 0;
        while (index < labels.size()) {
            int period = 1;
            int maxPeriod = Math.min(index, MAX_PERIOD);
            while (period <= maxPeriod && !successors.get(index - period).equals(labels.get(index))) {
                period++;
            }
            if (period > maxPeriod) {
                DefinitionCodec.writeText(writer.writeByte(LITERAL), labels.get(index++));
                continue;
            }
            int runStart = index;
            while (index < labels.size() && successors.get(index - period).equals(labels.get(index))) {
                index++;
            }
            writer.writeByte(period).writeByte(index - runStart);
        }
    }

    static List<String> read(ByteReader reader) {
        int labelCount = reader.readUnsignedByte() + 1;
        List<String> labels = new ArrayList<>(labelCount);
        while (labels.size() < labelCount) {
            int period = reader.readUnsignedByte();
            if (period == LITERAL) {
                labels.add(DefinitionCodec.readText(reader));
                continue;
            }
            int runLength = reader.readUnsignedByte();
            Limits.checkRange("seat label period", period, 1, labels.size());
            Limits.checkRange("seat label runLength", runLength, 1, labelCount - labels.size());
            for (int remaining = runLength; remaining > 0; remaining--) {
                labels.add(incrementLastNumber(labels.get(labels.size() - period)));
            }
        }
        return labels;
    }

    /** Advances past the labels of a valid definition, and returns their count. */
    static int skip(ByteReader reader) {
        int labelCount = reader.readUnsignedByte() + 1;
        for (int remaining = labelCount; remaining > 0; ) {
            boolean isLiteral = reader.readUnsignedByte() == LITERAL;
            int length = reader.readUnsignedByte();
            reader.skip(isLiteral ? length : 0);
            remaining -= isLiteral ? 1 : length;
        }
        return labelCount;
    }

    /** Decodes only the label at {@code seatIndex}, of the valid labels that start at {@code offset}. */
    static String readLabel(byte[] array, int offset, int seatIndex) {
        ByteReader reader = new ByteReader(array, offset + 1, array.length - offset - 1);
        for (int startIndex = 0; ; ) {
            int period = reader.readUnsignedByte();
            if (period == LITERAL && startIndex == seatIndex) {
                return DefinitionCodec.readText(reader);
            }
            int length = reader.readUnsignedByte();
            if (period == LITERAL) {
                reader.skip(length);
                startIndex++;
            } else if (seatIndex >= startIndex + length) {
                startIndex += length;
            } else {
                int stepCount = (seatIndex - startIndex) / period + 1;
                return addToLastNumber(readLabel(array, offset, seatIndex - stepCount * period), stepCount);
            }
        }
    }

    private static String incrementLastNumber(String label) {
        return addToLastNumber(label, 1);
    }

    /** Keeps leading zeros, and returns a label without digits unchanged. */
    private static String addToLastNumber(String label, int addend) {
        int index = label.length() - 1;
        while (index >= 0 && !isDigit(label.charAt(index))) {
            index--;
        }
        if (index < 0) {
            return label;
        }
        char[] characters = label.toCharArray();
        int carry = addend;
        for (; carry > 0 && index >= 0 && isDigit(characters[index]); index--) {
            int sum = characters[index] - '0' + carry;
            characters[index] = (char) ('0' + sum % 10);
            carry = sum / 10;
        }
        return carry == 0
                ? new String(characters)
                : new StringBuilder()
                        .append(characters)
                        .insert(index + 1, carry)
                        .toString();
    }

    private static boolean isDigit(char character) {
        return character >= '0' && character <= '9';
    }
}
