package io.cinnabar.cli.inventory;

import io.cinnabar.cli.support.ClientCommand;
import io.cinnabar.cli.support.DateConverter;
import io.cinnabar.cli.support.Table;
import io.cinnabar.client.named.DepartureLister;
import io.cinnabar.client.named.NamedDepartureSummary;
import io.cinnabar.client.named.OperationSubmitter;
import io.cinnabar.protocol.inventory.DepartureFilter;
import io.cinnabar.protocol.inventory.DepartureState;
import io.cinnabar.protocol.inventory.DepartureSummary;
import java.io.IOException;
import java.time.Duration;
import java.time.LocalDate;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

/** {@code cinnabar departures}. */
@Command(
        name = "departures",
        description = "Lists the departures by date and train. With --json, prints one line for each.")
public final class ListDeparturesCommand extends ClientCommand {
    @Option(
            names = "--from",
            paramLabel = "DATE",
            converter = DateConverter.class,
            description = "The first service date.")
    @Nullable
    LocalDate firstDate;

    @Option(
            names = "--to",
            paramLabel = "DATE",
            converter = DateConverter.class,
            description = "The last service date.")
    @Nullable
    LocalDate lastDate;

    @Option(names = "--train", paramLabel = "TRAIN", description = "Only this train number.")
    @Nullable
    String train;

    @Override
    protected int run() throws IOException {
        DepartureFilter filter = createFilter();
        DepartureLister lister = new DepartureLister(OperationSubmitter.forClient(getClient(), Duration.ZERO));
        Table table = new Table("DEPARTURE", "SALES", "BOOKINGS", "LOADED BY", "DELAY");
        for (DepartureSummary summary : lister.listAll(filter).join()) {
            printValue(NamedDepartureSummary.from(summary), (_, _) -> addRow(table, summary));
        }
        if (!isJson) {
            table.print(getOut());
        }
        return ExitCode.OK;
    }

    private DepartureFilter createFilter() {
        try {
            return new DepartureFilter(firstDate, lastDate, train);
        } catch (IllegalArgumentException e) {
            throw createUsageError(String.valueOf(e.getMessage()));
        }
    }

    private static void addRow(Table table, DepartureSummary summary) {
        DepartureState state = summary.state();
        table.addRow(
                summary.id().toString(),
                formatSales(summary),
                summary.hasBookings() ? "yes" : "no",
                Table.formatConstant(state.origin()),
                state.delayMinutes() == 0 ? null : state.delayMinutes() + " min");
    }

    private static String formatSales(DepartureSummary summary) {
        DepartureState state = summary.state();
        if (state.cancellation().isWhole()) {
            return "cancelled";
        }
        String sales = state.status() == DepartureState.Status.OPEN && !summary.salesOpen()
                ? "ended"
                : Table.formatConstant(state.status());
        return state.cancellation().isEmpty() ? sales : sales + ", stops cancelled";
    }
}
