package io.cinnabar.timetable.gtfs;

import io.cinnabar.timetable.csv.NumberDigits;
import io.cinnabar.timetable.csv.TrainNumbers;
import io.cinnabar.timetable.itinerary.Alignment;
import io.cinnabar.timetable.itinerary.Itinerary;
import io.cinnabar.timetable.itinerary.ItineraryIndex;
import io.cinnabar.timetable.itinerary.OverlapIndex;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Predicate;

/** Finds the pairs among the merged trains of a feed that are not evidently two trains. */
public final class PossibleDuplicates {
    /** Two trains without evidently different numbers that are closer than this are more likely one train, rounded differently. */
    static final int MIN_HEADWAY_SECONDS = 90;

    /** The same for a number that names one train, and not a line. */
    static final int MIN_NUMBER_REUSE_SECONDS = 30 * 60;

    private PossibleDuplicates() {}

    /** {@code hasTrainNumber} accepts a train whose number names one train, and not a line. */
    static void findPairs(List<Train> trains, Predicate<Train> hasTrainNumber, BiConsumer<Train, Train> consumer) {
        findSimultaneousNumbers(trains.stream().filter(hasTrainNumber).toList(), consumer);
        // The merge has compared the others, which have all times and all plain numbers or none.
        boolean hasNumbers =
                trains.stream().anyMatch(train -> !train.getNumberKey().isEmpty());
        List<Train> suspects = trains.stream()
                .filter(train -> !train.getItinerary().hasAllTimes()
                        || (hasNumbers && !train.getDigits().isPlain()))
                .toList();
        if (suspects.isEmpty()) {
            return;
        }
        ItineraryIndex<Train> index =
                new ItineraryIndex<>(trains, train -> train.getItinerary().withTimeBounds());
        OverlapIndex<Train> overlapIndex = new OverlapIndex<>(
                trains.stream().filter(hasTrainNumber).toList(),
                train -> train.getDigits().listTrainNumbers(),
                Train::getItinerary);
        for (Train suspect : suspects) {
            if (hasTrainNumber.test(suspect)) {
                for (Train train :
                        overlapIndex.findOverlapping(suspect.getDigits().listTrainNumbers(), suspect.getItinerary())) {
                    if (!areDistinguished(suspect, train) && suspect.getDigits().sharesWholeNumber(train.getDigits())) {
                        consumer.accept(train, suspect);
                    }
                }
            }
            Itinerary itinerary = suspect.getItinerary().withTimeBounds();
            for (Train train : index.findNear(itinerary, MIN_NUMBER_REUSE_SECONDS)) {
                if (mayBeOneTrain(suspect, train, hasTrainNumber)) {
                    consumer.accept(train, suspect);
                }
            }
        }
    }

    /** Returns whether {@code train} runs together with a departure that is not in the feed, or may be a listing of it. */
    public static boolean mayBeListingOf(Train train, String number, Itinerary itinerary) {
        Alignment alignment = new Alignment(train.getItinerary(), itinerary);
        NumberDigits digits = new NumberDigits(number);
        if (train.getDigits().isEvidentlyDifferent(digits)) {
            return alignment.hasEqualTimeOnSection();
        }
        return alignment.hasEqualTimeOnSection()
                || (alignment.hasCommonLeg() && alignment.mayBeCloserThan(MIN_HEADWAY_SECONDS))
                || (train.mayHaveNumber(number) && train.getItinerary().runsDuring(itinerary))
                || (train.getDigits().sharesWholeNumber(digits)
                        && (areTooClose(alignment, true) || alignment.overlapsInTime()));
    }

    /** Different stations are no evidence of different trains: each listing may omit stops, or name other platforms. */
    private static void findSimultaneousNumbers(List<Train> trains, BiConsumer<Train, Train> consumer) {
        Map<String, List<Train>> runningTrainsByNumber = new HashMap<>();
        Comparator<Train> byStart =
                Comparator.comparingLong(train -> train.getItinerary().getStartSeconds());
        for (Train train : trains.stream().sorted(byStart).toList()) {
            Set<String> numbers = new LinkedHashSet<>(train.getDigits().listTrainNumbers());
            numbers.add(train.getNumberKey());
            for (String number : numbers) {
                List<Train> running = runningTrainsByNumber.computeIfAbsent(number, _ -> new ArrayList<>());
                running.removeIf(other -> other.getItinerary().getEndSeconds()
                        < train.getItinerary().getStartSeconds());
                for (Train other : running) {
                    if (!areDistinguished(train, other)
                            && train.mayHaveNumber(other.getNumber())
                            && train.getItinerary().runsDuring(other.getItinerary())) {
                        consumer.accept(other, train);
                    }
                }
                running.add(train);
            }
        }
    }

    private static boolean areDistinguished(Train first, Train second) {
        return first.getTripId().equals(second.getTripId())
                || first.isAssignedApartFrom(second)
                || first.getDigits().isEvidentlyDifferent(second.getDigits());
    }

    private static boolean mayBeOneTrain(Train first, Train second, Predicate<Train> hasTrainNumber) {
        if (areDistinguished(first, second)) {
            return false;
        }
        Alignment alignment = new Alignment(first.getItinerary(), second.getItinerary());
        // Only two lines, such as S1 and RE1, may run together without evidently different numbers.
        return alignment.mayBeSimultaneous()
                || (alignment.hasCommonLeg()
                        && alignment.mayBeCloserThan(MIN_HEADWAY_SECONDS)
                        && (hasTrainNumber.test(first) || hasTrainNumber.test(second)))
                || mayBeShiftedListing(first, second, alignment, hasTrainNumber);
    }

    /** Returns whether the numbers or routes are so similar that a larger difference in time is no evidence either. */
    private static boolean mayBeShiftedListing(
            Train first, Train second, Alignment alignment, Predicate<Train> hasTrainNumber) {
        // The shorter number is the one without a category, or none.
        boolean isFirstShorter =
                first.getNumberKey().length() <= second.getNumberKey().length();
        Train shorter = isFirstShorter ? first : second;
        Train longer = isFirstShorter ? second : first;
        String key = shorter.getNumberKey();
        boolean sharesNumber = first.getDigits().sharesWholeNumber(second.getDigits());
        // An unnumbered trip of another route usually is another train.
        boolean hasSameLine = key.isEmpty()
                ? shorter.getRun().routeId().equals(longer.getRun().routeId())
                : TrainNumbers.mayHaveOneCategory(key, longer.getNumberKey())
                        && (sharesNumber || !TrainNumbers.hasDigits(key));
        boolean isLine = !hasTrainNumber.test(longer);
        boolean isContained = key.isEmpty()
                && alignment.countCommonCalls()
                        == shorter.getItinerary().calls().size();
        // A train may change its category, as from RJ 412 to EC 412, but the lines S1 and RE1 are unrelated.
        boolean mayHaveChangedCategory = sharesNumber && (!isLine || hasTrainNumber.test(shorter));
        return (mayHaveChangedCategory && areTooClose(alignment, !isLine && hasTrainNumber.test(shorter)))
                || (isContained && !isLine && alignment.mayBeCloserThan(Alignment.MIN_MAIN_LINE_HEADWAY_SECONDS))
                || (hasSameLine && areTooClose(alignment, !isLine));
    }

    /** Compares two trips of one number, or without one. A line may have branches, but a train has only one route. */
    static boolean areTooClose(Alignment alignment, boolean hasOneTrainNumber) {
        return hasOneTrainNumber
                ? alignment.hasCommonSection() && alignment.mayBeCloserThan(MIN_NUMBER_REUSE_SECONDS)
                : alignment.hasCommonLeg()
                        && (alignment.isCloserThan(MIN_HEADWAY_SECONDS)
                                || alignment.getMinHeadwaySeconds() < MIN_HEADWAY_SECONDS);
    }
}
