package io.cinnabar.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.cli.support.ExitCodes;
import io.cinnabar.client.CinnabarClient;
import io.cinnabar.client.ClientSettings;
import io.cinnabar.protocol.inventory.Coach;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.DepartureDefinition;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.Stop;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDate;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The arguments and outcomes of sales keep their meaning on the command line. */
@Timeout(120)
class SaleCommandTests {
    private static final LocalDate DATE = LocalDate.of(2096, 2, 1);

    @TempDir
    static Path directory;

    private static InProcessCluster cluster;

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = new InProcessCluster(directory.resolve("cluster"));
        List<Stop> stops = List.of(new Stop("A", "Alpha"), new Stop("B", "Bêta"), new Stop("C", "Gamma"));
        List<Coach> coaches = List.of(new Coach("1", "second", Coach.Kind.SEATS, List.of("1", "2", "3", "4")));
        try (CinnabarClient client = CinnabarClient.connect(ClientSettings.load(cluster.getClientFile()).toBuilder()
                .requestTimeout(Duration.ofSeconds(60))
                .build())) {
            for (String train : List.of("10", "20", "30", "40", "50", "60")) {
                client.submit(new Command.LoadDeparture(
                                new DepartureDefinition(new DepartureId(train, DATE), stops, coaches, null, null)))
                        .join();
            }
        }
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @Test
    void tripsAndStationsAreListed() {
        succeed("set-time-zones B=Europe/Athens");

        assertThat(succeed("stations").out().lines())
                .hasSize(3)
                .element(1)
                .asString()
                .contains("Europe/Athens");
        assertThat(succeed("trips alpha C --after 2096-02-02T00:00:00Z").out().lines())
                .hasSize(6);
        assertThat(succeed("trips alpha C --after 2097-02-02T00:00:00Z").out()).isEmpty();
        run("trips alpha D").assertExitCode(3);
        run("trips A C --before 2001-01-01T00:00:00Z").assertExitCode(2);
    }

    @Test
    void bookingIsRefundedAmendedAndExchangedForAHold() {
        String reference = succeed("buy 40@ --count 2").getText("/reference");
        run("cancel %s --seats 1/1".formatted(reference)).assertExitCode(2);
        succeed("cancel %s --seats 0:1/1".formatted(reference));
        run("amend %s --count 2 --remove-lines 0".formatted(reference)).assertExitCode(2);
        Invocation receipt = succeed("amend %s 40@ --to B 40@ --from B".formatted(reference));
        assertThat(receipt.getText("/added_lines/1/from/code")).isEqualTo("B");
        succeed("amend %s --remove-lines 1,2".formatted(reference));
        succeed("exchange-for-hold %s %s --keep-lines"
                .formatted(reference, succeed("hold 40@ --seats 1/4").getText("/reference")));

        Invocation booking = succeed("booking " + reference);
        assertThat(booking.getText("/lines/0/seats/0/seat")).isEqualTo("2");
        assertThat(booking.getText("/lines/1/seats/0/seat")).isEqualTo("4");
    }

    @Test
    void quotaOptionsApplyToTheirOwnLine() {
        succeed("set-quota 50@ saver 1");
        succeed("set-quota 50@ bicycle 4 --without-seat");
        String reference = succeed("buy 50@ --quota saver --to B 50@ --quota bicycle --without-seat --count 3")
                .getText("/reference");
        succeed("cancel %s --seats 1:-".formatted(reference));

        assertThat(run("booking " + reference).out()).contains("1/1 (saver)", "2 without seat (bicycle)");
        assertThat(run("quotas 50@").out()).contains("A 1, B 0", "A 2, B 2");
        assertThat(run("availability 50@ --from B").out()).contains("bicycle 2, saver 1");
        assertThat(run("manifest 50@ --csv").out().lines()).hasSize(4);
        run("buy 50@ --quota saver").assertExitCode(3);
        run("buy 50@ --without-seat").assertExitCode(2);
        run("remove-quota 50@ saver").assertExitCode(3);
    }

    @Test
    void layoutFileGivesCompartmentsAndProperties() throws IOException {
        Path layouts = directory.resolve("layouts.csv");
        String rows =
                "layout,class,seat_labels,compartment_size,properties\nnight,second,11..12 21..22,2,silence; UPPER_BED=12 22\nnight,second,31 32,,WHEELCHAIR=32\n";
        for (String invalidRows : List.of(
                rows.replace("22,2,", "22,3,"),
                rows.replace("=32", "=33"),
                rows.replace(";", ""),
                rows.replace("31 32,,WHEELCHAIR=32", "A1; A2,,WHEELCHAIR=A1; A2"))) {
            Files.writeString(layouts, invalidRows);
            assertThat(run("swap-coaches 60@ N=night --layouts " + layouts)
                            .assertExitCode(1)
                            .err())
                    .containsAnyOf("compartment_size", "properties");
        }
        Files.writeString(layouts, rows);
        succeed("swap-coaches 60@ N=night --layouts " + layouts);

        assertThat(run("buy 60@ --gender ladies --prefer upper_bed 60@ --whole-compartment 60@ --require wheelchair")
                        .out())
                .contains("N/12 (ladies)", "N/21,N/22 (whole compartment)", "N/32");
        assertThat(run("seats 60@").out()).contains("compartment 11: 11 12", "SILENCE: 11 12 21 22", "ladies: 12");
        run("buy 60@ --gender men").assertExitCode(3);
        run("buy 60@ --gender other").assertExitCode(2);
    }

    @Test
    void aCommandWithAStaleTagIsRejected() {
        String etag = succeed("departure 30@").getText("/etag");
        succeed("delay 30@ 5 --if-match " + etag);
        run("delay 30@ 7 --if-match " + etag).assertExitCode(3);
        run("block 30@ 1/1 --if-match " + etag).assertExitCode(3);
        run("delay 30@ 7 --if-match 12345").assertExitCode(2);
    }

    @Test
    void exchangePairsLinesInTheOrderOfTheOption() {
        String reference = succeed("buy 10@ --to B 10@ --from B").getText("/reference");
        Invocation receipt = succeed("exchange %s 10@ --count 1 10@ --count 1 --lines 1,0".formatted(reference));
        assertThat(receipt.getText("/added_lines/0/from/code")).isEqualTo("B");
        assertThat(receipt.getText("/added_lines/1/from/code")).isEqualTo("A");
    }

    @Test
    void argumentThatTheLocaleCouldNotDecodeIsNotAnUnknownName() {
        assertThat(run("buy 10@ --from B\uFFFD\uFFFDta").assertExitCode(1).err())
                .contains("C.UTF-8");
        run("buy 10@ --details Zo\uFFFD").assertExitCode(1);
    }

    @Test
    void commandWhoseReceiptCannotBeWrittenPrintsFlagsThatFetchIt() {
        String reference = repeatAfterLostOutput("buy 30@").getText("/reference");
        assertThat(succeed("manifest 30@").out().lines()).hasSize(1);
        assertThat(repeatAfterLostOutput("exchange %s 20@".formatted(reference)).getText("/version"))
                .isEqualTo("2");
        assertThat(repeatAfterLostOutput("exchange %s 10@ --expected-version 2".formatted(reference))
                        .getText("/version"))
                .isEqualTo("3");
    }

    private Invocation repeatAfterLostOutput(String commandLine) {
        String[] arguments =
                (commandLine.replace("@", "@" + DATE) + " --client " + cluster.getClientFile()).split(" ", -1);
        PrintWriter closedOut = new PrintWriter(new StringWriter());
        closedOut.close();
        StringWriter err = new StringWriter();
        assertThat(Main.createCommandLine(arguments)
                        .setOut(closedOut)
                        .setErr(new PrintWriter(err))
                        .execute(arguments))
                .isEqualTo(ExitCodes.OUTCOME_UNKNOWN);
        return succeed(commandLine + err.toString().strip().replaceFirst("(?s).*command with", ""));
    }

    private static Invocation run(String commandLine) {
        return cluster.run(commandLine.replace("@", "@" + DATE));
    }

    private static Invocation succeed(String commandLine) {
        return run(commandLine + " --json").assertExitCode(0);
    }
}
