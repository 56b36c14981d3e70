package io.cinnabar.timetable.match;

import static java.util.Objects.requireNonNull;

import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.timetable.gtfs.AssignedNames;
import io.cinnabar.timetable.gtfs.Train;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Matches a feed with the departures, and applies the operator's answers until none fits an open question. */
public final class Resolution {
    private static final int MAX_PRINTED_CANDIDATES = 5;

    private final FeedScope scope;
    private final AssignedNames rows;
    private final List<LoadedDeparture> departures;
    private final List<Overlap> feedOverlaps;
    private final MergeHistory mergeHistory;
    private final Set<Long> coupledPairs;
    private final Set<FeedRecord.IgnoredTrain> ignoredTrains;
    private final Map<Train, LoadedDeparture> answeredMatches = new HashMap<>();

    /** The state in which each departure got its answer. A train that a later answer changes raises a new question. */
    private final Map<LoadedDeparture, Questions> answeredDepartures = new HashMap<>();

    /** The departures that an {@code ignore} answer keeps as they are, each with the latest time of its ignored trains. */
    private final Map<LoadedDeparture, Instant> frozenDepartures = new HashMap<>();

    private final Map<LoadedDeparture, Question> identityQuestions = new LinkedHashMap<>();
    private final List<Overlap> overlaps = new ArrayList<>();
    private final List<String> acceptedProposals = new ArrayList<>();
    private Map<LoadedDeparture, Proposal> proposals = Map.of();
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
        mergeHistory = new MergeHistory(scope.timetable(), record.mergedKeys());
        feedOverlaps = Stream.concat(
                        scope.timetable().listOverlaps().stream(), mergeHistory.listFormerlyMergedPairs().stream())
                .map(Overlap::createForTrains)
                .toList();
        coupledPairs = new HashSet<>(record.coupledPairs());
        coupledPairs.addAll(rows.listCoupledPairs());
        ignoredTrains = new HashSet<>(record.ignoredTrains());
        matching = new Matching(List.of(), List.of());
        do {
            freezeOwnersOfIgnoredTrains();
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
        return frozenDepartures.containsKey(departure);
    }

    /** An ignored train may be the departure's, so its bookings must outlast that too. */
    public DepartureRecord getRecordWithIgnoredTimes(LoadedDeparture departure) {
        return departure.getRecord().observeTime(frozenDepartures.getOrDefault(departure, Instant.EPOCH));
    }

    /** Returns what {@code --accept-plan} has declared. */
    public List<String> listAcceptedProposals() {
        return acceptedProposals;
    }

    public Set<Long> getCoupledPairs() {
        return coupledPairs;
    }

    public Set<FeedRecord.IgnoredTrain> getIgnoredTrains() {
        return ignoredTrains;
    }

    public Map<Long, LocalDate> getMergedKeys() {
        return mergeHistory.getMergedKeys();
    }

    /** A departure whose own train an answer about another has ignored stays too, unless that match is uncertain. */
    private void freezeOwnersOfIgnoredTrains() {
        Set<Long> hashes =
                ignoredTrains.stream().map(FeedRecord.IgnoredTrain::trainHash).collect(Collectors.toSet());
        for (Matching.Match match : hashes.isEmpty() ? List.<Matching.Match>of() : matching.matches()) {
            LoadedDeparture owner = match.loaded();
            if (owner != null
                    && hashes.contains(TrainHashes.hashTrain(match.train()))
                    && !answeredDepartures.containsKey(owner)
                    && owner.alignRecordedCalls(match.train()).getMaxShiftSeconds() <= Matching.MAX_SHIFT_SECONDS) {
                ignoreTrain(owner, match.train());
            }
        }
    }

    private Matching matchTrains() {
        Map<Long, List<FeedRecord.IgnoredTrain>> ignoredByHash =
                ignoredTrains.stream().collect(Collectors.groupingBy(FeedRecord.IgnoredTrain::trainHash));
        Map<DepartureId, Instant> latestTimesById = new HashMap<>();
        List<Train> trains = new ArrayList<>();
        for (Train train : scope.timetable().trains()) {
            List<FeedRecord.IgnoredTrain> entries =
                    ignoredByHash.isEmpty() ? null : ignoredByHash.get(TrainHashes.hashTrain(train));
            if (entries == null) {
                trains.add(train);
            } else {
                Consumer<DepartureId> freeze = id -> latestTimesById.put(
                        id, train.getItinerary().findLatestTime(latestTimesById.getOrDefault(id, Instant.EPOCH)));
                entries.forEach(entry -> freeze.accept(entry.departure()));
                LoadedDeparture answered = answeredMatches.remove(train);
                if (answered != null) {
                    ignoreTrain(answered, train);
                    freeze.accept(answered.getId());
                }
            }
        }
        departures.stream()
                .filter(departure -> latestTimesById.containsKey(departure.getId()))
                .forEach(departure -> frozenDepartures.put(departure, latestTimesById.get(departure.getId())));
        return new MatchingRules(scope, trains, answeredMatches, answeredDepartures.keySet())
                .matchTrains(departures, frozenDepartures.keySet());
    }

    private void collectQuestions() {
        identityQuestions.clear();
        overlaps.clear();
        Set<Train> trains =
                matching.matches().stream().map(Matching.Match::train).collect(Collectors.toSet());
        feedOverlaps.stream()
                .filter(overlap -> trains.containsAll(overlap.trains()))
                .forEach(overlaps::add);
        Map<LoadedDeparture, Set<Train>> candidatesByDeparture = new LinkedHashMap<>();
        for (LoadedDeparture departure : departures) {
            if (!questions.needsIdentity(departure) && !(isFrozen(departure) && departure.canGainBookings())) {
                continue;
            }
            Set<Train> candidates = listCandidates(departure);
            if (!candidates.isEmpty()) {
                candidatesByDeparture.put(departure, candidates);
            } else if (!answeredDepartures.containsKey(departure)
                    || isFrozen(departure)
                    || questions.findTrain(departure) != null) {
                // The answer "none of these" has decided the overlaps too.
                questions
                        .streamOverlappingTrains(departure)
                        .forEach(train -> overlaps.add(Overlap.createForDeparture(train, departure, scope.feedName())));
            }
        }
        proposals = Proposal.computeAll(candidatesByDeparture, matching, scope);
        candidatesByDeparture.forEach(
                (departure, candidates) -> identityQuestions.put(departure, createQuestion(departure, candidates)));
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
        Proposal proposal = requireNonNull(proposals.get(departure));
        List<Train> printed = candidates.stream()
                .map(train -> Map.entry(train, train.equals(proposal.train()) ? -1 : departure.estimateDistance(train)))
                .sorted(Map.Entry.comparingByValue())
                .limit(MAX_PRINTED_CANDIDATES)
                .map(Map.Entry::getKey)
                .toList();
        Set<Proposal> answers = new LinkedHashSet<>(List.of(proposal));
        printed.forEach(train -> answers.add(new Proposal(null, train)));
        answers.add(Proposal.createAbsence(departure, scope));
        answers.add(new Proposal(AssignedNames.Status.IGNORE, null));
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
        return new Question(
                questionId,
                id.getTrain(),
                id.getServiceDate(),
                text,
                proposal.describe(departure),
                answers.stream()
                        .map(answer -> answer.formatRow(departure, questionId))
                        .toList());
    }

    private boolean applyRows() {
        boolean hasAnswer = false;
        for (Map.Entry<LoadedDeparture, Question> entry : identityQuestions.entrySet()) {
            Set<Train> candidates = listCandidates(entry.getKey());
            for (AssignedNames.Answer answer : rows.listAnswers(entry.getValue().questionId())) {
                hasAnswer = true;
                applyRow(entry.getKey(), answer, candidates);
            }
        }
        return hasAnswer;
    }

    private void applyRow(LoadedDeparture departure, AssignedNames.Answer answer, Set<Train> candidates) {
        List<Train> selected = candidates.stream().filter(answer::selectsTrain).toList();
        if (selected.isEmpty() || (answer.status() == null && selected.size() > 1)) {
            throw answer.location()
                    .createError(
                            "trip_id, date and start_time select %d of the question's candidates; to name any other trip, omit question_id"
                                    .formatted(selected.size()));
        }
        LoadedDeparture other = answeredMatches.get(selected.getFirst());
        if (answer.status() == null && other != null && !other.equals(departure)) {
            throw answer.location()
                    .createError(
                            "trip_id",
                            answer.tripId(),
                            "is departure=%s by another answer in --train-names; if it joins both departures, answer `ignore`"
                                    .formatted(other.getId()));
        }
        applyAnswer(departure, answer.status(), selected, !answer.tripId().isEmpty());
    }

    /** To ignore one trip says nothing about the other candidates, so they raise a new question. */
    private void applyAnswer(
            LoadedDeparture departure, AssignedNames.@Nullable Status status, List<Train> trains, boolean namesTrip) {
        answeredMatches.remove(questions.findTrain(departure), departure);
        if (status == AssignedNames.Status.IGNORE) {
            trains.forEach(train -> ignoreTrain(departure, train));
        } else if (status == null && departure.isRetired() && !scope.overwritesManual()) {
            // A retired departure cannot record its new train, so the feed record does.
            ignoreTrain(departure, trains.getFirst());
        } else if (status == null) {
            answeredMatches.put(trains.getFirst(), departure);
        }
        if (status == AssignedNames.Status.IGNORE && namesTrip) {
            answeredDepartures.remove(departure);
        } else {
            answeredDepartures.put(departure, questions);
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
        openQuestions.forEach(question -> acceptedProposals.add(question.proposal()));
        overlaps.forEach(overlap -> coupledPairs.add(overlap.hash()));
        for (LoadedDeparture departure : identityQuestions.keySet()) {
            Proposal proposal = requireNonNull(proposals.get(departure));
            applyAnswer(
                    departure,
                    proposal.status(),
                    Stream.ofNullable(proposal.train()).toList(),
                    true);
        }
        return true;
    }

    private void ignoreTrain(LoadedDeparture departure, Train train) {
        ignoredTrains.add(new FeedRecord.IgnoredTrain(departure.getId(), TrainHashes.hashTrain(train)));
    }
}
