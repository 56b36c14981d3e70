package io.cinnabar.benchmark.workload;

import io.cinnabar.protocol.inventory.Coach;
import io.cinnabar.protocol.inventory.DepartureDefinition;
import java.util.List;

/** Numbers the seats of a composition class by class, so that each class is one range of positions. Immutable. */
final class SeatPlan {
    private final int[] classStarts;
    private final int[] coachStarts;
    private final short[] seatCodes;

    SeatPlan(DepartureDefinition definition) {
        List<Coach> coaches = definition.coaches();
        List<String> classes = definition.getClasses();
        classStarts = new int[classes.size() + 1];
        coachStarts = new int[coaches.size()];
        seatCodes = new short
                [coaches.stream().mapToInt(coach -> coach.seatLabels().size()).sum()];
        int position = 0;
        for (int classIndex = 0; classIndex < classes.size(); classIndex++) {
            for (int coachIndex = 0; coachIndex < coaches.size(); coachIndex++) {
                Coach coach = coaches.get(coachIndex);
                if (coach.travelClass().equals(classes.get(classIndex))) {
                    coachStarts[coachIndex] = position;
                    for (int seatIndex = 0; seatIndex < coach.seatLabels().size(); seatIndex++) {
                        seatCodes[position++] = (short) PackedLine.toSeatCode(coachIndex, seatIndex);
                    }
                }
            }
            classStarts[classIndex + 1] = position;
        }
    }

    int getSeatCount() {
        return seatCodes.length;
    }

    int findClassIndex(int position) {
        int classIndex = 0;
        while (position >= classStarts[classIndex + 1]) {
            classIndex++;
        }
        return classIndex;
    }

    int getClassStart(int classIndex) {
        return classStarts[classIndex];
    }

    int getSeatCode(int position) {
        return seatCodes[position];
    }

    int getPosition(int seatCode) {
        return coachStarts[PackedLine.toCoachIndex(seatCode)] + PackedLine.toSeatIndex(seatCode);
    }
}
