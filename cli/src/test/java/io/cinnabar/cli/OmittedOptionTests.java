package io.cinnabar.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** An option that is omitted or false does not change which seats are sold. */
@Timeout(120)
class OmittedOptionTests {
    @TempDir
    static Path directory;

    private static InProcessCluster cluster;
    private static Path layoutsFile;

    @BeforeAll
    static void importFeed() throws IOException {
        cluster = new InProcessCluster(directory.resolve("cluster"));
        Path feed = Files.createDirectory(directory.resolve("feed"));
        Files.writeString(feed.resolve("agency.txt"), "agency_timezone\nUTC\n");
        Files.writeString(feed.resolve("routes.txt"), "route_id,route_type\nr,2\n");
        Files.writeString(feed.resolve("stops.txt"), "stop_id,stop_name\nA,Alpha\nB,Beta\n");
        Files.writeString(feed.resolve("calendar_dates.txt"), "service_id,date,exception_type\ns,20960201,1\n");
        Files.writeString(feed.resolve("trips.txt"), "route_id,service_id,trip_id,trip_short_name\nr,s,t,63\n");
        Files.writeString(
                feed.resolve("stop_times.txt"),
                "trip_id,stop_sequence,stop_id,arrival_time,departure_time\nt,1,A,08:00:00,08:00:00\nt,2,B,09:00:00,09:00:00\n");
        layoutsFile = Files.writeString(
                directory.resolve("layouts.csv"), "layout,class,seat_count,compartment_size\nstandard,standard,60,6\n");
        requireSuccess("import %s --from 2096-02-01 --to 2096-02-01 --layouts %s".formatted(feed, layoutsFile));
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @Test
    void flagWithTheValueFalseIsOff() {
        requireSuccess("set-quota 63@ saver 4");

        Invocation receipt = requireSuccess(
                "buy 63@ --whole-compartment=false 63@ --whole-compartment 63@ --quota saver --without-seat=false");

        assertThat(receipt.getNode("/added_lines"))
                .map(line -> line.get("seats").size())
                .containsExactly(1, 6, 1);
    }

    @Test
    void exchangeOfTicketsWithoutASeatDoesNotDefaultToOne() {
        requireSuccess("set-quota 63@ bicycle 6 --without-seat");
        String reference = requireSuccess("buy 63@ --quota bicycle --without-seat --count 3")
                .getText("/reference");

        runCommand("exchange %s 63@ --quota bicycle --without-seat".formatted(reference))
                .assertExitCode(2);

        assertThat(requireSuccess("exchange %s 63@".formatted(reference)).getText("/added_lines/0/without_seat_count"))
                .isEqualTo("3");
    }

    @Test
    void swapRequiresTheLayoutsOfTheImport() {
        assertThat(runCommand("swap-coaches 63@ 1=standard --dry-run")
                        .assertExitCode(2)
                        .err())
                .contains("pass --layouts");
        requireSuccess("swap-coaches 63@ 1=standard --dry-run --layouts " + layoutsFile);
    }

    private static Invocation runCommand(String commandLine) {
        return cluster.run(commandLine.replace("@", "@2096-02-01"));
    }

    private static Invocation requireSuccess(String commandLine) {
        return runCommand(commandLine + " --json").assertExitCode(0);
    }
}
