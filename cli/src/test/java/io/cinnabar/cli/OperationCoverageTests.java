package io.cinnabar.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.protocol.inventory.Opcode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Users must reach every operation. The tests of the HTTP API compare the OpenAPI file with the routes. */
class OperationCoverageTests {
    private static final Path OPENAPI_FILE = Path.of("../api/src/main/resources/io/cinnabar/api/endpoint/openapi.yaml");
    private static final String BOOKING = "/v1/bookings/{reference}";
    private static final String DEPARTURE = "/v1/departures/{train}/{date}";

    /** The method and path are null for a step of the importer, which has no route. */
    private record Exposure(String subcommand, String method, String path) {}

    /** It has no default, so a new opcode does not compile until it is listed. */
    private static Exposure getExposure(Opcode opcode) {
        return switch (opcode) {
            case HOLD -> new Exposure("hold", "post", "/v1/holds");
            case BUY -> new Exposure("buy", "post", "/v1/bookings");
            case PURCHASE -> new Exposure("purchase", "post", BOOKING + "/purchase");
            case EXTEND -> new Exposure("extend", "post", BOOKING + "/extend");
            case RELEASE -> new Exposure("release", "post", BOOKING + "/release");
            case AMEND -> new Exposure("amend", "post", BOOKING + "/amend");
            case EXCHANGE_FOR_HOLD -> new Exposure("exchange-for-hold", "post", BOOKING + "/exchange-for-hold");
            case CANCEL, CANCEL_SEATS -> new Exposure("cancel", "post", BOOKING + "/cancel");
            case EXCHANGE -> new Exposure("exchange", "post", BOOKING + "/exchange");
            case ERASE_DETAILS -> new Exposure("erase-details", "post", BOOKING + "/erase-details");
            case GET_BOOKING, GET_SELLER_BOOKING -> new Exposure("booking", "get", BOOKING);
            case LOAD_DEPARTURE -> new Exposure("import", "put", DEPARTURE);
            case SET_SALES_OPEN, CONDITIONAL -> new Exposure("close-sales", "put", DEPARTURE + "/sales");
            case SET_CANCELLED -> new Exposure("cancel-departure", "post", DEPARTURE + "/cancel");
            case REACCOMMODATE -> new Exposure("move-passengers", "post", DEPARTURE + "/move-passengers");
            case RESEAT_DEPARTURE -> new Exposure("swap-coaches", "post", DEPARTURE + "/swap-coaches");
            case SET_QUOTAS -> new Exposure("set-quota", "post", DEPARTURE + "/quotas");
            case GET_QUOTAS -> new Exposure("quotas", "get", DEPARTURE + "/quotas");
            case SET_DELAY -> new Exposure("delay", "put", DEPARTURE + "/delay");
            case SET_SEATS_BLOCKED -> new Exposure("block", "post", DEPARTURE + "/block-seats");
            case RETIRE_DEPARTURE, RETIRE_WITH_BOOKINGS -> new Exposure("retire", "delete", DEPARTURE);
            case GET_AVAILABILITY -> new Exposure("availability", "get", DEPARTURE + "/availability");
            case GET_TIMETABLE_REVISIONS, LIST_DEFINITIONS, GET_TRIP_STATES ->
                new Exposure("trips", "get", "/v1/trips");
            case GET_TIME_ZONES -> new Exposure("stations", "get", "/v1/stations");
            case SET_TIME_ZONES -> new Exposure("set-time-zones", "post", "/v1/stations/time-zones");
            case GET_SEAT_MAP -> new Exposure("seats", "get", DEPARTURE + "/seats");
            case GET_MANIFEST -> new Exposure("manifest", "get", DEPARTURE + "/manifest");
            case GET_DEPARTURE, GET_TAGGED_DEPARTURE -> new Exposure("departure", "get", DEPARTURE);
            case LIST_DEPARTURES, SCAN_DEPARTURES, GET_SUMMARIES -> new Exposure("departures", "get", "/v1/departures");
            case GET_STORED_DEFINITION -> new Exposure("events", "get", "/v1/events");
            case SCAN_BOOKINGS -> new Exposure("export", "get", "/v1/export");
            case IMPORT_DEPARTURE,
                    WITHDRAW_DEPARTURE,
                    REPLACE_DEPARTURE,
                    SUSPEND_DEPARTURE,
                    FENCED_IMPORT,
                    RECORDED_IMPORT,
                    SET_FEED_RECORDS,
                    GET_IMPORT_FENCE,
                    GET_IMPORT_RECORD -> new Exposure("import", null, null);
        };
    }

    @ParameterizedTest
    @EnumSource
    void operationHasASubcommandAndARoute(Opcode opcode) throws IOException {
        Exposure exposure = getExposure(opcode);

        assertThat(Main.createCommandLine(exposure.subcommand()).getSubcommands())
                .containsKey(exposure.subcommand());
        if (exposure.path() != null) {
            String operationPattern =
                    "\n  %s:\n(?:    .*\n)*?    %s:\n".formatted(Pattern.quote(exposure.path()), exposure.method());
            assertThat(Pattern.compile(operationPattern)
                            .matcher(Files.readString(OPENAPI_FILE))
                            .find())
                    .as("the OpenAPI file has %s", exposure)
                    .isTrue();
        }
    }

    @ParameterizedTest
    @EnumSource
    void manualNamesTheSubcommandAndTheRoute(Opcode opcode) throws IOException {
        Exposure exposure = getExposure(opcode);

        assertThat(Files.readString(Path.of("../docs/cli.md")))
                .containsPattern("`(cinnabar )?%s[ `]".formatted(exposure.subcommand()));
        if (exposure.path() != null && !exposure.path().endsWith("}")) {
            String lastSegment = exposure.path().substring(exposure.path().lastIndexOf('/'));
            assertThat(Files.readString(Path.of("../docs/http.md"))).containsPattern(lastSegment + "[`?]");
        }
    }
}
