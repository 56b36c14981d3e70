package io.cinnabar.examples;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cinnabar.client.CinnabarClient;
import io.cinnabar.client.ClientSettings;
import io.cinnabar.protocol.inventory.Booking;
import io.cinnabar.protocol.inventory.BookingId;
import io.cinnabar.protocol.inventory.Coach;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.DepartureDefinition;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.LineRequest;
import io.cinnabar.protocol.inventory.Query;
import io.cinnabar.protocol.inventory.Receipt;
import io.cinnabar.protocol.inventory.Result;
import io.cinnabar.protocol.inventory.Stop;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.List;

/** Loads a train, then holds, purchases, reads and cancels a booking. The argument is a client.properties file. */
public final class BookingFlow {
    private BookingFlow() {}

    public static void main(String[] arguments) throws IOException {
        run(Path.of(arguments[0]), System.out);
    }

    static void run(Path clientProperties, PrintStream out) throws IOException {
        try (CinnabarClient client = CinnabarClient.connect(ClientSettings.load(clientProperties))) {
            DepartureId departure = new DepartureId("EXAMPLE", LocalDate.of(2100, 6, 1));
            List<Stop> stops = List.of(new Stop("A", "Alder"), new Stop("B", "Birch"), new Stop("C", "Cedar"));
            List<Coach> coaches = List.of(Coach.createNumbered("1", "economy", 60));
            requireAccepted(client.submit(new Command.LoadDeparture(new DepartureDefinition(departure, stops, coaches)))
                    .join());

            // Two seats of the first class in the definition, from stop 0 to stop 2.
            LineRequest line = new LineRequest.BestAvailable(departure, 0, 2, 0, 2);
            Receipt hold = requireAccepted(client.submit(new Command.Hold(BookingId.createTimed(), List.of(line)))
                    .join());
            out.println("Held " + hold.addedLines().getFirst().seats());

            byte[] details = "Ada Lovelace, Charles Babbage".getBytes(UTF_8);
            Receipt purchase =
                    requireAccepted(client.submit(new Command.Purchase(hold.reference(), hold.version(), details))
                            .join());
            Booking booking = requireAccepted(
                    client.submit(new Query.GetBooking(purchase.reference())).join());
            out.println("Sold to " + new String(booking.details(), UTF_8));

            requireAccepted(client.submit(new Command.Cancel(booking.reference(), booking.version(), Command.ALL_LINES))
                    .join());
            out.println("After the cancellation: "
                    + client.submit(new Query.GetBooking(booking.reference())).join());
        }
    }

    /** A rejection, such as a sold-out train, is a normal result. A real application shows its cause to the customer. */
    private static <T> T requireAccepted(Result<T> result) {
        return switch (result) {
            case Result.Accepted<T> accepted -> accepted.value();
            case Result.Rejected<T> rejected -> throw new IllegalStateException(rejected.toString());
        };
    }
}
