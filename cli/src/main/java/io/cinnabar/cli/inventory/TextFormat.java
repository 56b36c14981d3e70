package io.cinnabar.cli.inventory;

import static java.util.Objects.requireNonNullElse;

import io.cinnabar.cli.support.Table;
import io.cinnabar.client.named.NamedAvailability;
import io.cinnabar.client.named.NamedBooking;
import io.cinnabar.client.named.NamedDeparture;
import io.cinnabar.client.named.NamedLine;
import io.cinnabar.client.named.NamedQuotas;
import io.cinnabar.client.named.NamedReceipt;
import io.cinnabar.client.named.NamedResult;
import io.cinnabar.client.named.NamedSeatMap;
import io.cinnabar.client.named.NamedStop;
import io.cinnabar.protocol.inventory.BookingStatus;
import io.cinnabar.protocol.inventory.Gender;
import io.cinnabar.protocol.inventory.Quota;
import io.cinnabar.protocol.inventory.SeatMap;
import java.io.PrintWriter;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Prints results for people. Times are in UTC. */
final class TextFormat {
    private static final int SEATS_PER_ROW = 12;

    private TextFormat() {}

    static void printReceipt(NamedReceipt receipt, PrintWriter out) {
        printHeading(receipt.reference(), receipt.id(), receipt.status(), receipt.version(), receipt.expiryTime(), out);
        printLines(receipt.addedLines(), out);
    }

    static void printBooking(NamedBooking booking, PrintWriter out) {
        printHeading(booking.reference(), booking.id(), booking.status(), booking.version(), booking.expiryTime(), out);
        if (booking.saleTime() != null) {
            out.println("Sold       " + booking.saleTime());
        }
        if (booking.seller() != null) {
            out.println("Seller     " + booking.seller());
        }
        if (booking.disruptedLineNumbers() != null) {
            out.println("Disrupted  lines " + booking.disruptedLineNumbers() + ": the train or a stop is cancelled");
        }
        if (booking.details().length > 0) {
            out.println("Details    " + formatDetails(booking));
        }
        printLines(booking.lines(), out);
    }

    static void printAvailability(List<NamedResult<NamedAvailability>> results, PrintWriter out) {
        Table table = new Table("DEPARTURE", "FROM", "DEPARTS", "TO", "ARRIVES", "SALES", "CLASS", "FREE", "SEATS");
        results.stream()
                .map(NamedResult::value)
                .filter(Objects::nonNull)
                .forEach(range -> range.classes()
                        .forEach(count -> table.addRow(
                                range.train() + "@" + range.date(),
                                formatStop(range.from()),
                                range.from().time(),
                                formatStop(range.to()),
                                range.to().time(),
                                range.salesOpen() ? "open" : "closed",
                                count.travelClass(),
                                count.freeSeatCount(),
                                count.seatCount())));
        table.print(out);
        for (NamedResult<NamedAvailability> result : results) {
            NamedAvailability range = result.value();
            if (range != null && range.quotas() != null) {
                out.println(Table.removeControlCharacters("Free in the quotas of %s@%s: %s"
                        .formatted(range.train(), range.date(), formatQuotaCounts(range.quotas()))));
            }
        }
        out.flush();
    }

    static void printQuotas(NamedQuotas quotas, PrintWriter out) {
        Table table = new Table("QUOTA", "CLASS", "LIMIT", "USED, BY FIRST STOP OF THE LEG");
        for (NamedQuotas.Usage usage : quotas.quotas()) {
            table.addRow(
                    usage.name(),
                    usage.withoutSeat() ? "no seat" : usage.travelClass(),
                    usage.limit(),
                    IntStream.range(0, usage.usedCounts().size())
                            .mapToObj(leg -> quotas.stops().get(leg) + " "
                                    + usage.usedCounts().get(leg))
                            .collect(Collectors.joining(", ")));
        }
        table.print(out);
    }

    /** Returns the free tickets of each quota, or null if there are no quotas. */
    static @Nullable String formatQuotaCounts(@Nullable List<Quota.Count> counts) {
        return counts == null
                ? null
                : counts.stream()
                        .map(count -> count.name() + " " + count.freeCount())
                        .collect(Collectors.joining(", "));
    }

    static void printSeatMap(NamedSeatMap seatMap, PrintWriter out) {
        StringBuilder text = new StringBuilder(
                Table.removeControlCharacters("%s@%s from %s to %s (. free, h held, X sold, # blocked)"
                        .formatted(
                                seatMap.train(),
                                seatMap.date(),
                                formatStop(seatMap.from()),
                                formatStop(seatMap.to()))));
        for (NamedSeatMap.CoachMap coach : seatMap.coaches()) {
            long freeCount = coach.seats().stream()
                    .filter(seat -> seat.state() == SeatMap.State.FREE)
                    .count();
            text.append("\n\n")
                    .append(Table.removeControlCharacters("Coach %s, %s: %d of %d %s free"
                            .formatted(
                                    coach.coach(),
                                    coach.travelClass(),
                                    freeCount,
                                    coach.seats().size(),
                                    Table.formatConstant(coach.kind()))));
            int width = coach.seats().stream()
                    .mapToInt(seat -> seat.seat().length())
                    .max()
                    .orElse(0);
            for (int index = 0; index < coach.seats().size(); index++) {
                NamedSeatMap.SeatState seat = coach.seats().get(index);
                text.append(index % SEATS_PER_ROW == 0 ? "\n" : "")
                        .repeat(' ', width - seat.seat().length() + 2)
                        .append(Table.removeControlCharacters(seat.seat()))
                        .append(
                                switch (seat.state()) {
                                    case FREE -> " .";
                                    case HELD -> " h";
                                    case SOLD -> " X";
                                    case BLOCKED -> " #";
                                });
            }
            appendSeatGroups(coach, text);
        }
        out.println(text);
    }

    /** Lists the seats of each compartment, property and gender. */
    private static void appendSeatGroups(NamedSeatMap.CoachMap coach, StringBuilder text) {
        Map<String, List<String>> labelsByGroup = new LinkedHashMap<>();
        for (NamedSeatMap.SeatState seat : coach.seats()) {
            List<String> groups = new ArrayList<>(
                    seat.compartment() == null ? List.of() : List.of("compartment " + seat.compartment()));
            groups.addAll(requireNonNullElse(seat.properties(), List.of()));
            requireNonNullElse(seat.genders(), List.<Gender>of())
                    .forEach(gender -> groups.add(Table.formatConstant(gender)));
            groups.forEach(group ->
                    labelsByGroup.computeIfAbsent(group, _ -> new ArrayList<>()).add(seat.seat()));
        }
        labelsByGroup.forEach((group, labels) ->
                text.append("\n  ").append(Table.removeControlCharacters(group + ": " + String.join(" ", labels))));
    }

    static void printDeparture(NamedDeparture departure, PrintWriter out) {
        out.printf(
                "%s@%s: sales are %s%s%s%nETag: %s%n%n",
                departure.train(),
                departure.date(),
                departure.salesOpen() ? "open" : "closed",
                departure.salesCloseTime() == null ? "" : "; scheduled close " + departure.salesCloseTime(),
                departure.retireTime() == null ? "" : "; retires " + departure.retireTime(),
                departure.etag());
        Table stops = new Table("STOP", "NAME", "ARRIVES", "DEPARTS", "PICKUP", "DROP-OFF");
        departure
                .stops()
                .forEach(stop -> stops.addRow(
                        stop.code(),
                        stop.name(),
                        stop.arrivalTime(),
                        stop.departureTime(),
                        stop.pickupAllowed() ? "yes" : "no",
                        stop.dropOffAllowed() ? "yes" : "no"));
        stops.print(out);
        out.println();
        Table coaches = new Table("COACH", "CLASS", "KIND", "COUNT", "LABELS");
        departure
                .coaches()
                .forEach(coach -> coaches.addRow(
                        coach.label(),
                        coach.travelClass(),
                        Table.formatConstant(coach.kind()),
                        coach.seatLabels().size(),
                        coach.seatLabels().getFirst() + ".."
                                + coach.seatLabels().getLast()));
        coaches.print(out);
    }

    static String formatSeats(NamedLine line) {
        String seats = line.seats().isEmpty()
                ? line.countTickets() + " without seat"
                : line.seats().stream()
                        .map(seat -> seat.coach() + "/" + seat.seat())
                        .collect(Collectors.joining(","));
        String terms = Stream.of(
                        line.quota(),
                        line.wholeCompartment() == null ? null : "whole compartment",
                        line.compartmentGender() == null ? null : Table.formatConstant(line.compartmentGender()))
                .filter(Objects::nonNull)
                .collect(Collectors.joining(", "));
        return terms.isEmpty() ? seats : "%s (%s)".formatted(seats, terms);
    }

    static String formatDetails(NamedBooking booking) {
        return booking.details().length == 0
                ? "-"
                : booking.decodeDetails()
                        .map(Table::removeControlCharacters)
                        .orElse("(%d bytes; --json prints them)".formatted(booking.details().length));
    }

    private static void printHeading(
            String reference,
            String id,
            BookingStatus status,
            int version,
            @Nullable Instant expiryTime,
            PrintWriter out) {
        out.printf(
                "Reference  %s%nId         %s%nStatus     %s%s%nVersion    %d%n",
                reference, id, Table.formatConstant(status), expiryTime == null ? "" : " until " + expiryTime, version);
    }

    private static void printLines(List<NamedLine> lines, PrintWriter out) {
        if (lines.isEmpty()) {
            return;
        }
        Table table = new Table("LINE", "DEPARTURE", "FROM", "DEPARTS", "TO", "ARRIVES", "CLASS", "SEATS");
        for (NamedLine line : lines) {
            table.addRow(
                    line.lineNumber(),
                    line.train() + "@" + line.date(),
                    formatStop(line.from()),
                    line.from().time(),
                    formatStop(line.to()),
                    line.to().time(),
                    line.seats().stream()
                            .map(NamedLine.BookedSeat::travelClass)
                            .distinct()
                            .collect(Collectors.joining(",")),
                    formatSeats(line));
        }
        out.println();
        table.print(out);
    }

    private static String formatStop(NamedStop stop) {
        return stop.name().isEmpty() ? stop.code() : stop.name() + " (" + stop.code() + ")";
    }
}
