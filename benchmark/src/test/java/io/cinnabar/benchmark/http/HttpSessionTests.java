package io.cinnabar.benchmark.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.benchmark.system.CinnabarProvider;
import io.cinnabar.benchmark.system.Session;
import io.cinnabar.benchmark.system.SystemSettings;
import io.cinnabar.benchmark.system.SystemUnderTests;
import io.cinnabar.benchmark.workload.GeneratedTimetable;
import io.cinnabar.benchmark.workload.WorkloadSettings;
import io.cinnabar.client.ClientSettings;
import io.cinnabar.inventory.InventoryStateMachine;
import io.cinnabar.localcluster.EmbeddedCluster;
import io.cinnabar.localcluster.LocalClusterOptions;
import io.cinnabar.protocol.inventory.BookingId;
import io.cinnabar.protocol.inventory.BookingStatus;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.DepartureDefinition;
import io.cinnabar.protocol.inventory.LegRange;
import io.cinnabar.protocol.inventory.LineRequest;
import io.cinnabar.protocol.inventory.Query;
import io.cinnabar.protocol.inventory.Receipt;
import io.cinnabar.protocol.inventory.Rejection;
import io.cinnabar.protocol.inventory.Seat;
import io.cinnabar.server.config.ClusterFormatter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HttpSessionTests {
    private static final WorkloadSettings WORKLOAD = WorkloadSettings.createStandard(1);
    private static final DepartureDefinition DEFINITION =
            GeneratedTimetable.generate("T", 1, WORKLOAD).getFirst();
    private static final byte[] DETAILS = {1, 2, 3};

    @Test
    void carriesEachOperationOfTheLoadOverTls(@TempDir Path directory) throws Exception {
        ClusterFormatter.format(directory, EmbeddedCluster.findFreeAddresses(1), true);
        try (EmbeddedCluster cluster = new EmbeddedCluster(directory, InventoryStateMachine::create)
                        .startAll()
                        .startHttp();
                SystemUnderTests system = new CinnabarProvider()
                        .open(new SystemSettings(
                                CinnabarProvider.NAME,
                                LocalClusterOptions.ofReplicaCount(1),
                                1,
                                cluster.getClientPropertiesFile(),
                                true));
                Session session = new HttpSession(
                        ClientSettings.load(cluster.getClientPropertiesFile()).toBuilder()
                                .requestTimeout(Duration.ofMinutes(1))
                                .build(),
                        2,
                        new ApiCodec(List.of(DEFINITION)),
                        WORKLOAD,
                        system.openSession(0))) {
            session.submit(new Command.LoadDeparture(DEFINITION)).join().getValue();
            LineRequest namedSeat = new LineRequest.NamedSeats(DEFINITION.id(), 0, 2, List.of(new Seat(1, 5)));
            Receipt named = session.submit(createHold(namedSeat)).join().getValue();
            Receipt best = session.submit(createHold(new LineRequest.BestAvailable(DEFINITION.id(), 1, 3, 1, 2)))
                    .join()
                    .getValue();

            assertThat(best.addedLines().getFirst().seats()).containsExactly(new Seat(2, 0), new Seat(2, 1));
            assertThat(session.submit(createHold(namedSeat))
                            .join()
                            .getRejection()
                            .cause())
                    .isEqualTo(Rejection.Cause.SEAT_UNAVAILABLE);
            assertThat(session.submit(new Command.Release(best.reference(), 1))
                            .join()
                            .getValue()
                            .status())
                    .isEqualTo(BookingStatus.RELEASED);
            session.submit(new Command.Purchase(named.reference(), 1, DETAILS))
                    .join()
                    .getValue();
            assertThat(session.submit(new Query.GetBooking(named.reference()))
                            .join()
                            .getValue()
                            .details())
                    .isEqualTo(DETAILS);
            assertThat(countFirstClassSeats(session)).isEqualTo(95);
            session.submit(new Command.Cancel(named.reference(), 2, Command.ALL_LINES))
                    .join()
                    .getValue();
            assertThat(countFirstClassSeats(session)).isEqualTo(96);
        }
    }

    private static Command.Hold createHold(LineRequest line) {
        return new Command.Hold(BookingId.createTimed(), List.of(line));
    }

    private static int countFirstClassSeats(Session session) {
        return session.submit(new Query.GetAvailability(List.of(new LegRange(DEFINITION.id(), 0, 1))))
                .join()
                .getValue()
                .getFirst()
                .getValue()
                .freeSeatCounts()
                .getFirst();
    }
}
