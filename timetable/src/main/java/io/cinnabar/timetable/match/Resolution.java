package io.cinnabar.timetable.match;

import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.timetable.gtfs.AssignedNames;
import io.cinnabar.timetable.gtfs.Train;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Matches a feed with the departures, and applies the operator's answers until none fits an open question. */
public final class Resolution {
    private static final int MAX_PRINTED_CANDIDATES = 5;

    private final FeedScope scope;
    private final AssignedNames rows;
    private final List<LoadedDeparture> departures;
    private final List<Overlap> feedOverlaps;
    private final Set<Long> coupledPairs;
    private final Set<FeedRecord.IgnoredTrain> ignoredTrains;
    private final Map<Train, LoadedDeparture> answeredMatches = new HashMap<>();

    /** The state in which each departure got its answer. A train that a later answer changes raises a new question. */
    private final Map<LoadedDeparture, Questions> answeredDepartures = new HashMap<>();

    private final Set<LoadedDeparture> frozenDepartures = new HashSet<>();
    private final Map<LoadedDeparture, Question> identityQuestions = new LinkedHashMap<>();
    private final List<Overlap> overlaps = new ArrayList<>();
    private Matching matching;
    private Questions questions;

    /**
     * @param acceptedPlans the values of {@code --accept-plan}
     * @param listCalendarOverlaps returns the overlapping trains of later dates; called only if there is an overlap question
     */
    public Resolution(
            FeedScope scope,
            List<LoadedDeparture> departures,
            FeedRecord record,
            Set<String> acceptedPlans,
            Supplier<List<List<Train>>> listCalendarOverlaps) {
        this.scope = scope;
        this.departures = departures;
        rows = scope.timetable().settings().assignedNames();
        feedOverlaps = scope.timetable().listOverlaps().stream()
                .map(Overlap::createForTrains)
                .toList();
        coupledPairs = new HashSet<>(record.coupledPairs());
        coupledPairs.addAll(rows.listCoupledPairs());
        ignoredTrains = new HashSet<>(record.ignoredTrains());
        do {
            matching = matchTrains();
            questions = new Questions(scope, matching, departures);
            collectQuestions();
        } while (applyRows() || applyPlan(acceptedPlans, listCalendarOverlaps));
    }

    public Matching getMatching() {
        return matching;
    }

    public Map<LoadedDeparture, Question> getIdentityQuestions() {
        return identityQuestions;
    }

    public List<Question> listOverlapQuestions() {
        Set<Long> hashes = new HashSet<>();
        return overlaps.stream()
                .filter(overlap -> hashes.add(overlap.hash()))
                .map(Overlap::toQuestion)
                .toList();
    }

    public List<Question> listQuestions() {
        return Stream.concat(identityQuestions.values().stream(), listOverlapQuestions().stream())
                .toList();
    }

    /** Returns the trains that an overlap question keeps from being loaded. */
    public Set<Train> listOverlappingTrains() {
        return overlaps.stream().flatMap(overlap -> overlap.trains().stream()).collect(Collectors.toSet());
    }

    /** Returns whether {@code departure} would get no question, whatever its bookings. */
    public boolean isEvident(LoadedDeparture departure) {
        return !answeredDepartures.containsKey(departure)
                && questions.streamCandidates(departure).findAny().isEmpty();
    }

    /** Returns whether an {@code ignore} answer keeps {@code departure} as it is. */
    public boolean isFrozen(LoadedDeparture departure) {
        return frozenDepartures.contains(departure);
    }

    public Set<Long> getCoupledPairs() {
        return coupledPairs;
    }

    public Set<FeedRecord.IgnoredTrain> getIgnoredTrains() {
        return ignoredTrains;
    }

    private Matching matchTrains() {
        Map<Long, List<FeedRecord.IgnoredTrain>> ignoredByHash =
                ignoredTrains.stream().collect(Collectors.groupingBy(FeedRecord.IgnoredTrain::trainHash));
        Set<DepartureId> frozenIds = new HashSet<>();
        List<Train> trains = new ArrayList<>();
        for (Train train : scope.timetable().trains()) {
            List<FeedRecord.IgnoredTrain> entries =
                    ignoredByHash.isEmpty() ? null : ignoredByHash.get(TrainHashes.hashTrain(train));
            if (entries == null) {
                trains.add(train);
            } else {
                entries.forEach(entry -> frozenIds.add(entry.departure()));
                LoadedDeparture answered = answeredMatches.remove(train);
                if (answered != null) {
                    ignoreTrain(answered, train);
                    frozenIds.add(answered.getId());
                }
            }
        }
        departures.stream()
                .filter(departure -> frozenIds.contains(departure.getId()))
                .forEach(frozenDepartures::add);
        Set<LoadedDeparture> excluded = new HashSet<>(frozenDepartures);
        excluded.addAll(answeredDepartures.keySet());
        return new MatchingRules(scope, trains, answeredMatches, excluded).matchTrains(departures);
    }

    private void collectQuestions() {
        identityQuestions.clear();
        overlaps.clear();
        Set<Train> trains =
                matching.matches().stream().map(Matching.Match::train).collect(Collectors.toSet());
        feedOverlaps.stream()
                .filter(overlap -> trains.containsAll(overlap.trains()))
                .forEach(overlaps::add);
        for (LoadedDeparture departure : departures) {
            if (!questions.needsIdentity(departure) && !isFrozen(departure)) {
                continue;
            }
            Set<Train> candidates = listCandidates(departure);
            if (!candidates.isEmpty()) {
                identityQuestions.put(departure, createQuestion(departure, candidates));
            } else if (!answeredDepartures.containsKey(departure)
                    || isFrozen(departure)
                    || questions.findTrain(departure) != null) {
                // The answer "none of these" has decided the overlaps too.
                questions
                        .streamOverlappingTrains(departure)
                        .forEach(train -> overlaps.add(Overlap.createForDeparture(train, departure, scope.feedName())));
            }
        }
        overlaps.removeIf(overlap -> coupledPairs.contains(overlap.hash()));
    }

    /** Returns the candidates that no answer covers, and with them the departure's own train. */
    private Set<Train> listCandidates(LoadedDeparture departure) {
        Questions answered = answeredDepartures.get(departure);
        Train ownTrain = questions.findTrain(departure);
        Set<Train> candidates = questions
                .streamCandidates(departure)
                .filter(train -> answered == null
                        || (!train.equals(ownTrain)
                                && !answered.isChanged(train)
                                && !train.equals(answered.findTrain(departure))))
                .collect(Collectors.toCollection(LinkedHashSet::new));
        if (ownTrain != null && !candidates.isEmpty()) {
            candidates.add(ownTrain);
        }
        return candidates;
    }

    private Question createQuestion(LoadedDeparture departure, Set<Train> candidates) {
        DepartureId id = departure.getId();
        String questionId = Question.formatId(TrainHashes.combineHashes(
                TrainHashes.hashRun(id.getSegmentKey(), departure.getItinerary()),
                candidates.stream()
                        .mapToLong(train -> TrainHashes.combineHashes(
                                TrainHashes.hashTrain(train), TrainHashes.hashText(train.getTripId())))
                        .sum()));
        Train ownTrain = questions.findTrain(departure);
        List<Train> printed = candidates.stream()
                .map(train -> Map.entry(train, train.equals(ownTrain) ? -1 : departure.estimateDistance(train)))
                .sorted(Map.Entry.comparingByValue())
                .limit(MAX_PRINTED_CANDIDATES)
                .map(Map.Entry::getKey)
                .toList();
        List<String> answers = new ArrayList<>();
        printed.forEach(train -> answers.add(AssignedNames.formatRow(train, id, questionId)));
        AssignedNames.Status absence =
                scope.isExpected(departure) ? AssignedNames.Status.CANCELLED : AssignedNames.Status.SEPARATE;
        answers.add(ownTrain == null ? 0 : answers.size(), AssignedNames.formatRow(id, absence, questionId));
        answers.add(AssignedNames.formatRow(id, AssignedNames.Status.IGNORE, questionId));
        String text = "it is unclear whether %s is %s%s"
                .formatted(
                        departure,
                        printed.stream()
                                .map(train -> train
                                        + (train.getAssignedName() == null
                                                ? ""
                                                : ", which a row gives train=" + train.getAssignedName()))
                                .collect(Collectors.joining(" or ")),
                        candidates.size() > printed.size()
                                ? " or one of %d other trains".formatted(candidates.size() - printed.size())
                                : "");
        return new Question(questionId, id.getTrain(), id.getServiceDate(), text, answers);
    }

    private boolean applyRows() {
        boolean hasAnswer = false;
        for (Map.Entry<LoadedDeparture, Question> entry : identityQuestions.entrySet()) {
            for (AssignedNames.Answer answer : rows.listAnswers(entry.getValue().questionId())) {
                hasAnswer = true;
                applyAnswer(entry.getKey(), answer);
            }
        }
        identityQuestions.forEach((departure, question) -> {
            if (!rows.listAnswers(question.questionId()).isEmpty()) {
                answeredDepartures.put(departure, questions);
            }
        });
        return hasAnswer;
    }

    private void applyAnswer(LoadedDeparture departure, AssignedNames.Answer answer) {
        Set<Train> selected = listCandidates(departure);
        selected.removeIf(train -> !answer.selectsTrain(train));
        if (selected.isEmpty() || (answer.status() == null && selected.size() > 1)) {
            throw answer.location()
                    .createError(
                            "trip_id, date and start_time select %d of the question's candidates; to name any other trip, omit question_id"
                                    .formatted(selected.size()));
        }
        answeredMatches.remove(questions.findTrain(departure), departure);
        if (answer.status() == AssignedNames.Status.IGNORE) {
            selected.forEach(train -> ignoreTrain(departure, train));
            for (Matching.Match match : matching.matches()) {
                if (match.loaded() != null && selected.contains(match.train())) {
                    ignoreTrain(match.loaded(), match.train());
                }
            }
        } else if (answer.status() == null) {
            Train train = selected.iterator().next();
            LoadedDeparture other = answeredMatches.get(train);
            if (other != null) {
                throw answer.location()
                        .createError(
                                "trip_id",
                                train.getTripId(),
                                "is departure=%s by another answer in --train-names; if it joins both departures, answer `ignore`"
                                        .formatted(other.getId()));
            }
            assignTrain(departure, train);
        }
    }

    private boolean applyPlan(Set<String> acceptedPlans, Supplier<List<List<Train>>> listCalendarOverlaps) {
        if (overlaps.stream().anyMatch(overlap -> overlap.departure() == null)) {
            listCalendarOverlaps.get().stream()
                    .map(Overlap::createForTrains)
                    .filter(overlap -> !coupledPairs.contains(overlap.hash()))
                    .forEach(overlaps::add);
        }
        List<Question> openQuestions = listQuestions();
        if (openQuestions.isEmpty() || !acceptedPlans.contains(Question.computePlanHash(openQuestions))) {
            return false;
        }
        overlaps.forEach(overlap -> coupledPairs.add(overlap.hash()));
        for (LoadedDeparture departure : identityQuestions.keySet()) {
            Train train = questions.findTrain(departure);
            if (train != null) {
                assignTrain(departure, train);
            }
            answeredDepartures.put(departure, questions);
        }
        return true;
    }

    /** A retired departure cannot record its new train, so the feed record does. */
    private void assignTrain(LoadedDeparture departure, Train train) {
        if (departure.isRetired() && !scope.overwritesManual()) {
            ignoreTrain(departure, train);
        } else {
            answeredMatches.put(train, departure);
        }
    }

    private void ignoreTrain(LoadedDeparture departure, Train train) {
        ignoredTrains.add(new FeedRecord.IgnoredTrain(departure.getId(), TrainHashes.hashTrain(train)));
    }
}
