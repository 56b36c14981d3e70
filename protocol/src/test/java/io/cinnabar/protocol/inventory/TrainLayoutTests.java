package io.cinnabar.protocol.inventory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TrainLayoutTests {
    private static final List<String> PROPERTIES = IntStream.range(0, Limits.MAX_SEAT_PROPERTIES)
            .mapToObj(index -> "P" + index)
            .toList();

    /** Counts the reads of itself and of its clones. */
    @SuppressWarnings("serial")
    private static final class CountingBitSet extends BitSet {
        final long[] readCount = {0};

        @Override
        public boolean get(int index) {
            readCount[0]++;
            return super.get(index);
        }

        @Override
        public int nextSetBit(int index) {
            readCount[0]++;
            return super.nextSetBit(index);
        }
    }

    @Test
    void aSearchReadsEachSeatAFewTimesWhateverItPrefers() {
        Random random = new Random(1);
        TrainLayout layout = TrainLayout.from(IntStream.range(0, Limits.MAX_COACHES)
                .mapToObj(index -> createCoach(random, index, Limits.MAX_SEATS_PER_COACH, 0))
                .toList());
        CountingBitSet freeSeats = new CountingBitSet();
        freeSeats.set(0, Limits.MAX_SEATS_PER_DEPARTURE);

        int[] seats = layout.chooseSeats(
                freeSeats,
                new BitSet(),
                Limits.MAX_BOOKED_SEATS_PER_DEPARTURE,
                new SeatCriteria(List.of(), PROPERTIES, false, null));

        assertThat(seats).hasSize(Limits.MAX_BOOKED_SEATS_PER_DEPARTURE);
        assertThat(freeSeats.readCount[0]).isBetween(1L, 4L * Limits.MAX_SEATS_PER_DEPARTURE);
    }

    @Test
    void choosesTheSeatsOfAnExhaustiveSearch() {
        Random random = new Random(2);
        for (int round = 0; round < 3000; round++) {
            List<Coach> coaches = IntStream.range(0, 1 + random.nextInt(3))
                    .mapToObj(index -> createCoach(random, index, 1 + random.nextInt(30), random.nextInt(3)))
                    .toList();
            TrainLayout layout = TrainLayout.from(coaches);
            int totalCount = coaches.stream()
                    .mapToInt(coach -> coach.seatLabels().size())
                    .sum();
            BitSet freeSeats = new BitSet();
            double freeShare = random.nextDouble();
            IntStream.range(0, totalCount)
                    .filter(unused -> random.nextDouble() < freeShare)
                    .forEach(freeSeats::set);
            List<String> preferred = new ArrayList<>(PROPERTIES.subList(0, random.nextInt(9)));
            preferred.add("ABSENT");
            int seatCount = 1 + random.nextInt(6);

            assertThat(layout.chooseSeats(
                            freeSeats, new BitSet(), seatCount, new SeatCriteria(List.of(), preferred, false, null)))
                    .as("round=%d", round)
                    .containsExactly(searchExhaustively(coaches, layout, freeSeats, seatCount, preferred));
        }
    }

    /** Tries compartments and adjacent open seats, then coaches, then the train. */
    private static int[] searchExhaustively(
            List<Coach> coaches, TrainLayout layout, BitSet freeSeats, int seatCount, List<String> preferred) {
        List<Long> scores = new ArrayList<>();
        List<int[]> adjacentRanges = new ArrayList<>();
        List<int[]> coachRanges = new ArrayList<>();
        for (Coach coach : coaches) {
            int end = scores.size() + coach.seatLabels().size();
            coachRanges.add(new int[] {scores.size(), end});
            for (String label : coach.seatLabels()) {
                int number = scores.size();
                scores.add(coach.listProperties(label).stream()
                        .filter(preferred::contains)
                        .count());
                if (layout.findCompartment(number) == number) {
                    adjacentRanges.add(new int[] {number, layout.getCompartmentEnd(number)});
                } else if (number + seatCount <= end
                        && IntStream.range(number, number + seatCount)
                                .allMatch(seat -> layout.findCompartment(seat) < 0)) {
                    adjacentRanges.add(new int[] {number, number + seatCount});
                }
            }
        }
        for (List<int[]> ranges : List.of(adjacentRanges, coachRanges, List.of(new int[] {0, scores.size()}))) {
            List<Integer> best = List.of();
            long bestScore = -1;
            for (int[] range : ranges) {
                List<Integer> seats = IntStream.range(range[0], range[1])
                        .filter(freeSeats::get)
                        .boxed()
                        .sorted(Comparator.comparing(seat -> -scores.get(seat)))
                        .limit(seatCount)
                        .toList();
                long score = seats.stream().mapToLong(scores::get).sum();
                if (seats.size() == seatCount && score > bestScore) {
                    best = seats;
                    bestScore = score;
                }
            }
            if (!best.isEmpty()) {
                return best.stream().mapToInt(seat -> seat).sorted().toArray();
            }
        }
        return new int[0];
    }

    private static Coach createCoach(Random random, int index, int seatCount, int compartmentCount) {
        List<String> labels = Coach.createNumbered("1", "standard", seatCount).seatLabels();
        Map<String, List<String>> properties = new HashMap<>();
        PROPERTIES.forEach(property -> properties.put(
                property, labels.stream().filter(unused -> random.nextBoolean()).toList()));
        List<List<String>> compartments = new ArrayList<>();
        for (int start = random.nextInt(4); compartments.size() < compartmentCount && start < seatCount; ) {
            int end = Math.min(seatCount, start + 1 + random.nextInt(6));
            compartments.add(labels.subList(start, end));
            start = end + random.nextInt(4);
        }
        return new Coach("C" + index, "standard", Coach.Kind.SEATS, labels, properties, compartments);
    }
}
