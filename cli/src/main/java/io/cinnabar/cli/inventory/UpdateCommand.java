package io.cinnabar.cli.inventory;

import io.cinnabar.client.named.NamedBooking;
import io.cinnabar.client.named.NamedInventory;
import io.cinnabar.client.named.NamedLineRequest;
import io.cinnabar.client.named.NamedReceipt;
import io.cinnabar.client.named.NamedResult;
import io.cinnabar.protocol.inventory.BookingReference;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.LineSeat;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that change a booking. */
public abstract class UpdateCommand extends InventoryCommand.Write {
    @Parameters(
            index = "0",
            paramLabel = "BOOKING",
            converter = Converters.ToReference.class,
            description = Converters.BOOKING_DESCRIPTION)
    BookingReference reference;

    @Option(
            names = "--expected-version",
            paramLabel = "N",
            description = "Apply only to this version of the booking; 0 for any.")
    int expectedVersion = Command.ANY_VERSION;

    final int submitUpdate(NamedInventory inventory, Command.BookingUpdate update) {
        return printResult(inventory.update(update, getRequestId()).join(), TextFormat::printReceipt);
    }

    /** {@code cinnabar purchase}. */
    @CommandLine.Command(name = "purchase", description = "Purchases a hold.")
    public static final class Purchase extends UpdateCommand {
        @Mixin
        DetailsOptions detailsOptions;

        @Override
        int run(NamedInventory inventory) throws IOException {
            return submitUpdate(
                    inventory, new Command.Purchase(reference, expectedVersion, detailsOptions.readDetails()));
        }
    }

    /** {@code cinnabar extend}. */
    @CommandLine.Command(name = "extend", description = "Makes a hold expire later.")
    public static final class Extend extends UpdateCommand {
        @Mixin
        HoldOptions holdOptions;

        @Override
        int run(NamedInventory inventory) {
            return submitUpdate(inventory, new Command.Extend(reference, expectedVersion, holdOptions.getHoldMillis()));
        }
    }

    /** {@code cinnabar release}. */
    @CommandLine.Command(name = "release", description = "Frees the seats of a hold.")
    public static final class Release extends UpdateCommand {
        @Override
        int run(NamedInventory inventory) {
            return submitUpdate(inventory, new Command.Release(reference, expectedVersion));
        }
    }

    /** {@code cinnabar cancel}. */
    @CommandLine.Command(name = "cancel", description = "Cancels a purchased booking, or some of its lines or seats.")
    public static final class Cancel extends UpdateCommand {
        @Option(
                names = "--lines",
                paramLabel = "N",
                split = ",",
                description = "The line numbers to cancel. Default: all.")
        @Nullable
        List<Integer> lineNumbers;

        @Option(
                names = "--seats",
                paramLabel = "LINE:COACH/SEAT",
                split = ",",
                converter = Converters.ToLineSeat.class,
                description = "Only these seats, such as 0:2/14. 0:- is one ticket without a seat.")
        @Nullable
        List<LineSeat> seats;

        @Override
        int run(NamedInventory inventory) {
            if (seats != null && lineNumbers != null) {
                throw createUsageError("--seats and --lines exclude each other");
            }
            if (seats != null) {
                return submitUpdate(inventory, new Command.CancelSeats(reference, expectedVersion, seats));
            }
            return submitUpdate(
                    inventory, new Command.Cancel(reference, expectedVersion, Set.copyOf(selectLines(lineNumbers))));
        }
    }

    /** {@code cinnabar erase-details}. */
    @CommandLine.Command(name = "erase-details", description = "Erases a booking's details, and keeps its seats.")
    public static final class EraseDetails extends UpdateCommand {
        @Override
        int run(NamedInventory inventory) {
            return submitUpdate(inventory, new Command.EraseDetails(reference, expectedVersion));
        }
    }

    /** {@code cinnabar exchange}. */
    @CommandLine.Command(
            name = "exchange",
            description = "Replaces lines of a purchased booking by new ones, atomically.")
    public static final class Exchange extends LineChange {
        @Parameters(
                index = "1..*",
                arity = "1",
                paramLabel = Converters.DEPARTURE_LABEL,
                converter = Converters.ToDeparture.class,
                description = LineOptions.DEPARTURES_DESCRIPTION)
        List<DepartureId> departures;

        @Option(
                names = "--lines",
                paramLabel = "N",
                split = ",",
                description = "The line numbers to replace, in the order of the new lines. Default: all.")
        @Nullable
        List<Integer> lineNumbers;

        @Mixin
        LineOptions lineOptions;

        @Override
        Submission prepareSubmission(NamedInventory inventory) {
            List<NamedLineRequest> lines = lineOptions.createExchangeLines(departures);
            return details -> inventory.exchange(
                    reference, expectedVersion, selectLines(lineNumbers), lines, details, getRequestId());
        }
    }

    /** {@code cinnabar amend}. */
    @CommandLine.Command(
            name = "amend",
            description = "Removes and adds lines of a hold or a purchased booking, atomically.")
    public static final class Amend extends LineChange {
        @Parameters(
                index = "1..*",
                arity = "0..1",
                paramLabel = Converters.DEPARTURE_LABEL,
                converter = Converters.ToDeparture.class,
                description = LineOptions.DEPARTURES_DESCRIPTION)
        List<DepartureId> departures = new ArrayList<>();

        @Option(names = "--remove-lines", paramLabel = "N", split = ",", description = "The line numbers to remove.")
        Set<Integer> lineNumbers = new HashSet<>();

        @Mixin
        LineOptions lineOptions;

        @Override
        Submission prepareSubmission(NamedInventory inventory) {
            List<NamedLineRequest> lines = lineOptions.createLines(departures);
            if (lines.isEmpty() && lineNumbers.isEmpty()) {
                throw createUsageError("give a TRAIN@DATE to add, or --remove-lines");
            }
            return details -> inventory.amend(reference, expectedVersion, lineNumbers, lines, details, getRequestId());
        }
    }

    /** {@code cinnabar exchange-for-hold}. */
    @CommandLine.Command(
            name = "exchange-for-hold",
            description = "Replaces lines of a purchased booking by those of a hold, atomically.")
    public static final class ExchangeForHold extends LineChange {
        @Parameters(
                index = "1",
                paramLabel = "HOLD",
                converter = Converters.ToReference.class,
                description = "The hold, which ends.")
        BookingReference hold;

        @Option(
                names = "--lines",
                paramLabel = "N",
                split = ",",
                description = "The line numbers to replace. Default: all.")
        @Nullable
        List<Integer> lineNumbers;

        @Option(names = "--keep-lines", description = "Only add the hold's lines.")
        boolean keepsLines;

        @Option(
                names = "--expected-hold-version",
                paramLabel = "N",
                description = "Take only this version of the hold; 0 for any.")
        int expectedHoldVersion = Command.ANY_VERSION;

        @Override
        @SuppressWarnings("NullAway") // javac drops the annotation of an array parameter from a compact constructor.
        Submission prepareSubmission(NamedInventory inventory) {
            if (keepsLines && lineNumbers != null) {
                throw createUsageError("--keep-lines and --lines exclude each other");
            }
            Set<Integer> replaced = keepsLines ? Set.of() : Set.copyOf(selectLines(lineNumbers));
            return details -> inventory.update(
                    new Command.ExchangeForHold(
                            reference, expectedVersion, replaced, hold, expectedHoldVersion, details),
                    getRequestId());
        }
    }

    /** A command that must not apply twice, and so reads the booking's version unless it is given. */
    abstract static class LineChange extends UpdateCommand {
        interface Submission {
            CompletableFuture<NamedResult<NamedReceipt>> submit(byte @Nullable [] details);
        }

        @Mixin
        DetailsOptions detailsOptions;

        /** Checks the arguments, before the version is known. */
        abstract Submission prepareSubmission(NamedInventory inventory);

        @Override
        final int run(NamedInventory inventory) throws IOException {
            Submission submission = prepareSubmission(inventory);
            if (expectedVersion == Command.ANY_VERSION) {
                // A repeat would read the version that its first attempt created, and so be a different command.
                if (requestId != null) {
                    throw createUsageError("--request-id requires --expected-version");
                }
                NamedResult<NamedBooking> booking =
                        inventory.getBooking(reference).join();
                if (booking.rejection() != null) {
                    return reportRejection(booking.rejection());
                }
                expectedVersion = booking.requireValue().version();
            }

            byte[] details = detailsOptions.isPresent() ? detailsOptions.readDetails() : null;
            return printResult(submission.submit(details).join(), TextFormat::printReceipt);
        }

        @Override
        protected String getRetryFlags() {
            // An option that the command already has must not be appended again.
            return spec.commandLine().getParseResult().matchedOptionValue("--expected-version", 0) != 0
                    ? super.getRetryFlags()
                    : super.getRetryFlags() + " --expected-version " + expectedVersion;
        }
    }

    private static List<Integer> selectLines(@Nullable List<Integer> lineNumbers) {
        if (lineNumbers != null && lineNumbers.isEmpty()) {
            throw new IllegalArgumentException("--lines is empty; omit the option to select all lines");
        }
        return lineNumbers == null ? Command.ALL_LINES.stream().sorted().toList() : lineNumbers;
    }
}
