package io.cinnabar.protocol.inventory;

import static java.util.Objects.requireNonNullElse;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * The properties and compartments of a train's seats, as sets of seat numbers, which count across its coaches. It decides
 * which seats a line may have, for the state machine and for an operator's plan. Immutable.
 */
public final class TrainLayout {

    /** Also has the number after the last seat. */
    private final BitSet coachStarts;

    private final BitSet compartmentStarts;
    private final BitSet compartmentSeats;
    private final Map<String, BitSet> seatsByProperty;

    private TrainLayout(
            BitSet coachStarts,
            BitSet compartmentStarts,
            BitSet compartmentSeats,
            Map<String, BitSet> seatsByProperty) {
        this.coachStarts = coachStarts;
        this.compartmentStarts = compartmentStarts;
        this.compartmentSeats = compartmentSeats;
        this.seatsByProperty = seatsByProperty;
    }

    public static TrainLayout from(List<Coach> coaches) {
        TrainLayout layout = new TrainLayout(new BitSet(), new BitSet(), new BitSet(), new TreeMap<>());
        layout.coachStarts.set(0);
        coaches.forEach(layout::addCoach);
        return layout;
    }

    public static TrainLayout read(ByteReader reader) {
        TrainLayout layout = new TrainLayout(readSeats(reader), readSeats(reader), readSeats(reader), new TreeMap<>());
        for (int count = reader.readUnsignedByte(); count > 0; count--) {
            layout.seatsByProperty.put(DefinitionCodec.readText(reader), readSeats(reader));
        }
        return layout;
    }

    public void write(ByteWriter writer) {
        List.of(coachStarts, compartmentStarts, compartmentSeats)
                .forEach(seats -> writer.writeSizedBytes(seats.toByteArray()));
        writer.writeByte(seatsByProperty.size());
        seatsByProperty.forEach((property, seats) -> {
            DefinitionCodec.writeText(writer, property);
            writer.writeSizedBytes(seats.toByteArray());
        });
    }

    public int toNumber(Seat seat) {
        int firstNumber = 0;
        for (int index = 0; index < seat.coachIndex(); index++) {
            firstNumber = coachStarts.nextSetBit(firstNumber + 1);
        }
        return firstNumber + seat.seatIndex();
    }

    public Seat toSeat(int number) {
        return new Seat(coachStarts.get(1, number + 1).cardinality(), number - coachStarts.previousSetBit(number));
    }

    /** Returns the number of the first seat of a seat's compartment, or -1 if it is in none. */
    public int findCompartment(int number) {
        return compartmentSeats.get(number) ? compartmentStarts.previousSetBit(number) : -1;
    }

    public int getCompartmentEnd(int firstNumber) {
        int end = firstNumber + 1;
        while (compartmentSeats.get(end) && !compartmentStarts.get(end)) {
            end++;
        }
        return end;
    }

    /** Returns the seats that have a restricted property, but none that is in {@code required}. */
    public BitSet listRestrictedSeats(List<String> required) {
        BitSet restricted = new BitSet();
        seatsByProperty.forEach((property, seats) -> {
            if (Coach.isRestricted(property)) {
                restricted.or(seats);
            }
        });
        required.stream().filter(Coach::isRestricted).forEach(property -> restricted.andNot(getSeats(property)));
        return restricted;
    }

    /** Returns those of {@code freeSeats} that a line may have, unless it asks for a whole compartment.
     *
     * @param incompatible the seats that a line with another gender has on a leg of the range; no gender counts as one
     */
    public BitSet selectEligibleSeats(BitSet freeSeats, BitSet incompatible, SeatCriteria criteria) {
        BitSet eligible = (BitSet) freeSeats.clone();
        eligible.andNot(listRestrictedSeats(criteria.required()));
        criteria.required().forEach(property -> eligible.and(getSeats(property)));
        if (criteria.gender() != null) {
            eligible.and(compartmentSeats);
        }
        for (int number = incompatible.nextSetBit(0); number >= 0; ) {
            int firstNumber = findCompartment(number);
            int end = firstNumber >= 0 ? getCompartmentEnd(firstNumber) : number + 1;
            if (firstNumber >= 0) {
                eligible.clear(firstNumber, end);
            }
            number = incompatible.nextSetBit(end);
        }
        return eligible;
    }

    /** Returns the numbers of the best available seats in ascending order, or none. {@code freeSeats} are of one class. */
    public int[] chooseSeats(BitSet freeSeats, BitSet incompatible, int seatCount, SeatCriteria criteria) {
        SeatScores scores = new SeatScores(criteria.preferred().stream()
                .map(this::getSeats)
                .filter(seats -> !seats.isEmpty())
                .toList());
        if (criteria.wholeCompartment()) {
            return chooseCompartment(freeSeats, seatCount, criteria.required(), scores);
        }
        BitSet eligible = selectEligibleSeats(freeSeats, incompatible, criteria);
        SeatSelection selection = new SeatSelection(eligible, seatCount, scores);
        for (int number = eligible.nextSetBit(0); number >= 0 && !selection.isOptimal(); ) {
            int firstNumber = findCompartment(number);
            int end = firstNumber >= 0 ? getCompartmentEnd(firstNumber) : findOpenRunEnd(eligible, number);
            if (firstNumber >= 0) {
                selection.considerRange(firstNumber, end);
            } else {
                selection.considerRun(number, end);
            }
            number = eligible.nextSetBit(end);
        }
        int endNumber = coachStarts.length() - 1;
        if (selection.isEmpty()) {
            for (int start = 0; start < endNumber; start = coachStarts.nextSetBit(start + 1)) {
                selection.considerRange(start, coachStarts.nextSetBit(start + 1));
            }
        }
        if (selection.isEmpty()) {
            selection.considerRange(0, endNumber);
        }
        return selection.getSeats();
    }

    /** Returns the end of the adjacent eligible seats from {@code start} that are in its coach, and outside compartments. */
    private int findOpenRunEnd(BitSet eligible, int start) {
        int end = start + 1;
        while (eligible.get(end) && !coachStarts.get(end) && !compartmentSeats.get(end)) {
            end++;
        }
        return end;
    }

    private int[] chooseCompartment(BitSet freeSeats, int seatCount, List<String> required, SeatScores scores) {
        BitSet eligible = (BitSet) freeSeats.clone();
        eligible.andNot(listRestrictedSeats(required));
        List<BitSet> requiredSeats = required.stream().map(this::getSeats).toList();
        int[] best = {};
        int bestScore = 0;
        for (int start : compartmentStarts.stream().toArray()) {
            int end = getCompartmentEnd(start);
            if (end - start >= seatCount
                    && countSeats(eligible, start, end) == end - start
                    && hasSeatOfEach(requiredSeats, start, end)) {
                int score = scores.sumScores(start, end);
                if (best.length == 0
                        || end - start < best.length
                        || (end - start == best.length && score > bestScore)) {
                    best = IntStream.range(start, end).toArray();
                    bestScore = score;
                }
            }
        }
        return best;
    }

    private static boolean hasSeatOfEach(List<BitSet> seatSets, int start, int end) {
        for (BitSet seats : seatSets) {
            if (countSeats(seats, start, end) == 0) {
                return false;
            }
        }
        return true;
    }

    private static int countSeats(BitSet seats, int start, int end) {
        int count = 0;
        for (int number = start; number < end; number++) {
            count += seats.get(number) ? 1 : 0;
        }
        return count;
    }

    private BitSet getSeats(String property) {
        return seatsByProperty.getOrDefault(property, new BitSet(0));
    }

    private void addCoach(Coach coach) {
        int firstNumber = coachStarts.length() - 1;
        List<String> labels = coach.seatLabels();
        coachStarts.set(firstNumber + labels.size());
        if (coach.seatProperties() != null) {
            coach.seatProperties()
                    .forEach((property, selected) -> SeatSubset.getIndexes(selected).stream()
                            .forEach(index -> seatsByProperty
                                    .computeIfAbsent(property, unused -> new BitSet())
                                    .set(firstNumber + index)));
        }
        for (List<String> compartment : requireNonNullElse(coach.compartments(), List.<List<String>>of())) {
            int start = firstNumber + labels.indexOf(compartment.get(0));
            compartmentStarts.set(start);
            compartmentSeats.set(start, start + compartment.size());
        }
    }

    private static BitSet readSeats(ByteReader reader) {
        return BitSet.valueOf(reader.readSizedBytes());
    }
}
