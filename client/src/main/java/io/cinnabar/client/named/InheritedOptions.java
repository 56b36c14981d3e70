package io.cinnabar.client.named;

import io.cinnabar.protocol.inventory.BookedLine;
import io.cinnabar.protocol.inventory.Coach;
import io.cinnabar.protocol.inventory.SaleOptions;
import io.cinnabar.protocol.inventory.SeatCriteria;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The guarantees that a new line of an exchange takes from the lines that it replaces: a wheelchair space, a whole or single-gender
 * compartment, and the quota of a ticket without a seat. The quota of a seat is a fare, which the seller chooses for each train.
 */
final class InheritedOptions {
    private final List<SaleOptions> replacedOptions;
    private final List<NamedLineRequest> newLines;

    InheritedOptions(List<BookedLine> counterparts, List<NamedLineRequest> newLines, Definitions definitions) {
        this.replacedOptions = counterparts.stream()
                .flatMap(line -> {
                    List<Coach> coaches =
                            definitions.getResolver(line.departure()).getCoaches();
                    return SeatGroup.splitByRestriction(line, coaches).stream()
                            .map(part -> describeOptions(part, coaches));
                })
                .toList();
        this.newLines = newLines;
    }

    /** Returns the options of {@code line} with the inherited ones, or throws {@link IllegalArgumentException} if they are ambiguous. */
    SaleOptions completeOptions(NamedLineRequest line) {
        SaleOptions stated = line.toOptions();
        if (stated.withoutSeat()) {
            return stated;
        }
        SeatCriteria criteria = stated.criteria();
        if (line.seats() == null && line.travelClass() == null && criteria.equals(SeatCriteria.NONE)) {
            Optional<String> quota = findCommonValue(
                    "quotasWithoutSeat",
                    replacedOptions.stream().map(options -> Optional.ofNullable(options.quota())),
                    SaleOptions::withoutSeat);
            if (quota.isPresent() && (stated.quota() == null || stated.quota().equals(quota.get()))) {
                return new SaleOptions(quota.get(), true);
            }
        }
        List<String> required = hasRestrictedProperty(stated)
                ? List.of()
                : findCommonValue(
                                "wheelchairProperties",
                                streamCriteria()
                                        .map(old -> Optional.of(old.required()).filter(list -> !list.isEmpty())),
                                InheritedOptions::hasRestrictedProperty)
                        .orElse(List.of());
        boolean isWhole = criteria.wholeCompartment()
                || findCommonValue(
                                "wholeCompartment",
                                streamCriteria().map(old -> Optional.of(true).filter(unused -> old.wholeCompartment())),
                                options -> options.criteria().wholeCompartment())
                        .isPresent();
        if (isWhole && line.seats() != null) {
            throw new IllegalArgumentException(
                    "the replaced line has a whole compartment, so the new one cannot name seats; use amend to give it up");
        }
        return new SaleOptions(
                stated.quota(),
                false,
                new SeatCriteria(
                        Stream.concat(criteria.required().stream(), required.stream())
                                .toList(),
                        criteria.preferred(),
                        isWhole,
                        criteria.gender() != null
                                ? criteria.gender()
                                : findCommonValue(
                                                "genders",
                                                streamCriteria().map(old -> Optional.ofNullable(old.gender())),
                                                options -> options.criteria().gender() != null)
                                        .orElse(null)));
    }

    /** Of the replaced lines that have seats. */
    private Stream<SeatCriteria> streamCriteria() {
        return replacedOptions.stream()
                .filter(options -> !options.withoutSeat())
                .map(SaleOptions::criteria);
    }

    /** If {@code values} differ, nothing is inherited, and some new line must satisfy {@code isStated}. */
    private <T> Optional<T> findCommonValue(String field, Stream<Optional<T>> values, Predicate<SaleOptions> isStated) {
        List<Optional<T>> distinct = values.distinct().toList();
        if (distinct.size() > 1
                && newLines.stream().map(NamedLineRequest::toOptions).noneMatch(isStated)) {
            throw new IllegalArgumentException(
                    "the replaced lines have %s=%s; state that option on the new lines that need it, or use amend to give it up"
                            .formatted(
                                    field,
                                    distinct.stream()
                                            .map(value ->
                                                    value.map(Object::toString).orElse("none"))
                                            .toList()));
        }
        return distinct.size() == 1 ? distinct.get(0) : Optional.empty();
    }

    static boolean hasRestrictedProperty(SaleOptions options) {
        return options.criteria().required().stream().anyMatch(Coach::isRestricted);
    }

    private static SaleOptions describeOptions(BookedLine line, List<Coach> coaches) {
        return line.seats().isEmpty()
                ? new SaleOptions(line.terms().quota(), true)
                : new SaleOptions(SeatGroup.describeSeats(line.seats(), line.terms(), coaches)
                        .criteria());
    }
}
