package io.cinnabar.timetable.load;

import java.util.AbstractList;
import java.util.List;
import java.util.RandomAccess;

/** An immutable list without an object for each element, since a report can name every booking of a timetable. */
final class PackedStrings extends AbstractList<String> implements RandomAccess {
    private final String text;

    /** Of each element in {@link #text}, and then its length. */
    private final int[] offsets;

    private PackedStrings(List<String> strings) {
        text = String.join("", strings);
        offsets = new int[strings.size() + 1];
        int index = 0;
        for (String string : strings) {
            offsets[index + 1] = offsets[index] + string.length();
            index++;
        }
    }

    static List<String> copyOf(List<String> strings) {
        return strings instanceof PackedStrings ? strings : new PackedStrings(strings);
    }

    @Override
    public String get(int index) {
        return text.substring(offsets[index], offsets[index + 1]);
    }

    @Override
    public int size() {
        return offsets.length - 1;
    }
}
