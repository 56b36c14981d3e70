package io.cinnabar.cli.inventory;

import io.cinnabar.client.named.NamedLineRequest;
import io.cinnabar.client.named.NamedSeat;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.Gender;
import io.cinnabar.protocol.inventory.SaleOptions;
import io.cinnabar.protocol.inventory.SeatCriteria;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The flags that describe a line. Each applies to the TRAIN@DATE before it, so one command can name a whole journey. */
final class LineOptions {
    static final String DEPARTURES_DESCRIPTION =
            "Starts a line; options such as --from, --to, --seats and --class after it apply to it.";

    @Option(
            names = "--from",
            paramLabel = "STOP",
            description = "A stop's code or name. Default: the first stop; in an exchange, that of the replaced line.")
    List<String> fromStops;

    @Option(
            names = "--to",
            paramLabel = "STOP",
            description = "A stop's code or name. Default: the last stop; in an exchange, that of the replaced line.")
    List<String> toStops;

    @Option(
            names = "--seats",
            paramLabel = "COACH/SEAT,...",
            description = "Exactly these seats. Default: the best available.")
    List<String> seatLists;

    @Option(
            names = "--class",
            paramLabel = "CLASS",
            description =
                    "Of the best available seats. Default: the class with the most seats; in an exchange, that of the replaced lines.")
    List<String> classes;

    @Option(
            names = "--count",
            paramLabel = "N",
            description = "Of the best available seats. Default: 1; in an exchange, that of the replaced lines.")
    List<Integer> seatCounts;

    @Option(names = "--quota", paramLabel = "NAME", description = "Also takes a ticket of this quota for each seat.")
    List<String> quotas;

    @Option(
            names = "--without-seat",
            description = "Takes only --count tickets of the --quota. An exchange then requires --count.")
    List<Boolean> withoutSeatFlags;

    @Option(names = "--require", paramLabel = "PROPERTY,...", description = "Seat properties, such as wheelchair.")
    List<String> requiredProperties;

    @Option(
            names = "--prefer",
            paramLabel = "PROPERTY,...",
            description = "Seat properties to get if possible, such as window.")
    List<String> preferredProperties;

    @Option(names = "--whole-compartment", description = "Takes every seat of a compartment with at least --count.")
    List<Boolean> wholeCompartmentFlags;

    @Option(names = "--gender", paramLabel = "ladies|men", description = "Seats in a single-gender compartment.")
    List<Gender> genders;

    @Spec
    CommandSpec ownSpec;

    @Spec(Spec.Target.MIXEE)
    CommandSpec commandSpec;

    /** {@code departures} are the values of the command's last positional parameter. It must have arity 1, so that picocli reports each as a match of its own. */
    List<NamedLineRequest> createLines(List<DepartureId> departures) {
        return createLines(departures, "1");
    }

    /** As {@link #createLines}, but {@code --without-seat} requires {@code --count}: a default of 1 would drop replaced tickets. */
    List<NamedLineRequest> createExchangeLines(List<DepartureId> departures) {
        return createLines(departures, null);
    }

    private List<NamedLineRequest> createLines(List<DepartureId> departures, @Nullable String defaultWithoutSeatCount) {
        List<Map<String, String>> flagsByLine = groupFlags();
        if (departures.isEmpty()) {
            if (!flagsByLine.getFirst().isEmpty()) {
                throw new ParameterException(
                        commandSpec.commandLine(),
                        "%s needs a TRAIN@DATE".formatted(flagsByLine.getFirst().keySet()));
            }
            return List.of();
        }
        if (flagsByLine.size() != departures.size()) {
            throw new IllegalStateException(
                    "flags of lineCount=%d for departures=%s".formatted(flagsByLine.size(), departures));
        }
        List<NamedLineRequest> lines = new ArrayList<>();
        for (DepartureId departure : departures) {
            Map<String, String> flags = flagsByLine.get(lines.size());
            String seats = flags.get("--seats");
            boolean isWithoutSeat = Boolean.parseBoolean(flags.get("--without-seat"));
            String count = flags.getOrDefault("--count", isWithoutSeat ? defaultWithoutSeatCount : null);
            try {
                lines.add(new NamedLineRequest(
                                departure.getTrain(),
                                departure.getServiceDate(),
                                flags.get("--from"),
                                flags.get("--to"),
                                seats == null
                                        ? null
                                        : Stream.of(seats.split(","))
                                                .map(String::strip)
                                                .map(NamedSeat::parse)
                                                .toList(),
                                flags.get("--class"),
                                count == null ? null : Integer.valueOf(count))
                        .withOptions(new SaleOptions(flags.get("--quota"), isWithoutSeat, createCriteria(flags))));
            } catch (IllegalArgumentException e) {
                throw new ParameterException(commandSpec.commandLine(), departure + ": " + e.getMessage());
            }
        }
        return lines;
    }

    private static SeatCriteria createCriteria(Map<String, String> flags) {
        String gender = flags.get("--gender");
        return new SeatCriteria(
                parseProperties(flags.get("--require")),
                parseProperties(flags.get("--prefer")),
                Boolean.parseBoolean(flags.get("--whole-compartment")),
                gender == null ? null : Gender.valueOf(gender));
    }

    private static List<String> parseProperties(@Nullable String text) {
        return text == null
                ? List.of()
                : Stream.of(text.toUpperCase(Locale.ROOT).split(","))
                        .map(String::strip)
                        .toList();
    }

    /** Follows the order of the arguments. Flags before the first departure belong to it. */
    private List<Map<String, String>> groupFlags() {
        List<Map<String, String>> flagsByLine = new ArrayList<>(List.of(new HashMap<>()));
        Map<ArgSpec, Iterator<?>> remainingValues = new HashMap<>();
        boolean hasDeparture = false;
        for (ArgSpec argument : commandSpec.commandLine().getParseResult().matchedArgs()) {
            if (argument == commandSpec.positionalParameters().getLast()) {
                if (hasDeparture) {
                    flagsByLine.add(new HashMap<>());
                }
                hasDeparture = true;
            } else if (argument instanceof OptionSpec option
                    && ownSpec.findOption(option.longestName()) != null
                    && option.isMultiValue()) {
                String value = remainingValues
                        .computeIfAbsent(option, _ -> option.<List<?>>getValue().iterator())
                        .next()
                        .toString();
                if (flagsByLine.getLast().put(option.longestName(), value) != null) {
                    throw new ParameterException(
                            commandSpec.commandLine(),
                            "%s appears twice for one TRAIN@DATE".formatted(option.longestName()));
                }
            }
        }
        return flagsByLine;
    }
}
