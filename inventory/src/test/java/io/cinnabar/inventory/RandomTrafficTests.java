package io.cinnabar.inventory;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.protocol.Bytes;
import io.cinnabar.protocol.CommandFingerprints;
import io.cinnabar.protocol.MalformedMessageException;
import io.cinnabar.protocol.Operation;
import io.cinnabar.protocol.inventory.BookedLine;
import io.cinnabar.protocol.inventory.Booking;
import io.cinnabar.protocol.inventory.BookingId;
import io.cinnabar.protocol.inventory.BookingStatus;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.Departure;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.KeyedCommand;
import io.cinnabar.protocol.inventory.LegRange;
import io.cinnabar.protocol.inventory.Opcode;
import io.cinnabar.protocol.inventory.Query;
import io.cinnabar.protocol.inventory.Quota;
import io.cinnabar.protocol.inventory.Rejection;
import io.cinnabar.protocol.inventory.Result;
import io.cinnabar.protocol.inventory.Seat;
import io.cinnabar.protocol.inventory.SeatMap;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RandomTrafficTests {
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void sweepsAndRestartsChangeNoReplyAndSeatMapsMatchManifests(long seed) {
        RandomTraffic traffic = new RandomTraffic(seed);
        Set<Opcode> acceptedOpcodes = EnumSet.noneOf(Opcode.class);
        Set<Class<?>> queryClasses = new HashSet<>();
        try (InventoryHarness swept = new InventoryHarness();
                InventoryHarness unswept = new InventoryHarness()) {
            for (int step = 0; step < 30_000; step++) {
                unswept.now = swept.now += 7;
                Command<?> command = traffic.createCommand(swept.now);
                Result<?> result = swept.execute(command);
                assertThat(unswept.execute(command)).isEqualTo(result);
                Query<?> query = traffic.createQuery();
                byte[] queryReply = swept.executeEncoded(swept.encode(query), false);
                assertThat(unswept.executeEncoded(unswept.encode(query), false)).isEqualTo(queryReply);
                queryClasses.add(query.getClass());
                traffic.recordResult(InventoryHarness.decode(query, queryReply));
                traffic.recordResult(result);
                if (result.isAccepted()) {
                    acceptedOpcodes.add(command.getOpcode());
                }
                if (step % 1500 == 0) {
                    swept.reloadImages();
                }
                if (step % 200 == 0) {
                    swept.engine.sweepAll(swept.now);
                    RandomTraffic.DEPARTURES.forEach(departure -> assertSeatsMatchManifest(unswept, departure));
                }
            }
        }
        assertThat(acceptedOpcodes)
                .containsExactlyElementsOf(
                        Arrays.stream(Opcode.values()).filter(Opcode::isCommand).toList());
        assertThat(queryClasses).containsExactlyInAnyOrder(Query.class.getPermittedSubclasses());
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void mutatedRequestIsRefusedOrExecutesWithoutException(long seed) {
        RandomTraffic traffic = new RandomTraffic(seed);
        SplittableRandom random = new SplittableRandom(seed);
        int validCount = 0;
        int stepCount = 100_000;
        try (InventoryHarness inventory = new InventoryHarness()) {
            for (int step = 0; step < stepCount; step++, inventory.now += 7) {
                Operation<?> operation =
                        random.nextInt(4) == 0 ? traffic.createQuery() : traffic.createCommand(inventory.now);
                if (operation instanceof Command<?> command && step % 4 == 0) {
                    KeyedCommand.Request<?> keyed = KeyedCommand.Request.forBooking(
                            new BookingId(0, 0), CommandFingerprints.packFingerprint(step, step % 3), true);
                    operation = step % 16 == 0
                            ? keyed.createRejection(new Rejection(Rejection.Cause.SOLD_OUT, 0, null, 0), "message")
                            : keyed.createExecution(command);
                }
                byte[] request = mutate(inventory.encode(operation), random);
                if (isValid(inventory, request, operation.isCommand())) {
                    validCount++;
                    inventory.executeEncoded(request, operation.isCommand());
                }
                traffic.recordResult(inventory.execute(traffic.createCommand(inventory.now)));
                if (step % 5000 == 0) {
                    inventory.engine.sweepAll(inventory.now);
                    RandomTraffic.DEPARTURES.forEach(departure -> assertSeatsMatchManifest(inventory, departure));
                }
            }
        }
        assertThat(validCount).isBetween(stepCount / 5, stepCount * 4 / 5);
    }

    private static boolean isValid(InventoryHarness inventory, byte[] request, boolean isCommand) {
        try {
            inventory.validate(request, isCommand);
            return true;
        } catch (MalformedMessageException e) {
            return false;
        }
    }

    private static byte[] mutate(byte[] original, SplittableRandom random) {
        byte[] request =
                Arrays.copyOf(original, original.length + (random.nextInt(8) == 0 ? random.nextInt(-4, 5) : 0));
        Bytes.putInt(request, 0, request.length);
        for (int remaining = random.nextInt(1, 4); remaining > 0; remaining--) {
            int index = random.nextInt(Integer.BYTES, Math.min(request.length, 256));
            request[index] = (byte)
                    switch (random.nextInt(4)) {
                        case 0 -> request[index] ^ (1 << random.nextInt(8));
                        case 1 -> request[index] + (random.nextBoolean() ? 1 : -1);
                        case 2 -> random.nextInt(-1, 17);
                        default -> random.nextInt();
                    };
        }
        return request;
    }

    /** Each seat on each leg belongs to at most one booking, and the seat map shows exactly those seats as taken. */
    private static void assertSeatsMatchManifest(InventoryHarness inventory, DepartureId departure) {
        Result<Departure> loaded = inventory.execute(new Query.GetDeparture(departure));
        if (!loaded.isAccepted()) {
            return;
        }
        List<Booking> bookings = inventory.readManifest(departure);
        for (Quota.Usage usage :
                inventory.execute(new Query.GetQuotas(departure)).getValue().quotas()) {
            int[] expected = new int[usage.usedCounts().size()];
            bookings.stream()
                    .flatMap(booking -> booking.lines().stream())
                    .filter(line -> usage.quota().name().equals(line.terms().quota()))
                    .forEach(line -> IntStream.range(line.fromStop(), line.toStop())
                            .forEach(leg -> expected[leg] += line.countTickets()));
            assertThat(usage.usedCounts())
                    .isEqualTo(Arrays.stream(expected).boxed().toList());
        }
        for (int leg = 0; leg + 1 < loaded.getValue().definition().stops().size(); leg++) {
            Map<Seat, SeatMap.State> expected = new HashMap<>();
            for (Booking booking : bookings) {
                SeatMap.State state = booking.status() == BookingStatus.HELD ? SeatMap.State.HELD : SeatMap.State.SOLD;
                for (BookedLine line : booking.lines()) {
                    if (line.fromStop() <= leg && leg < line.toStop()) {
                        line.seats()
                                .forEach(seat ->
                                        assertThat(expected.put(seat, state)).isNull());
                    }
                }
            }
            SeatMap seatMap = inventory
                    .execute(new Query.GetSeatMap(new LegRange(departure, leg, leg + 1)))
                    .getValue();
            expected.forEach((seat, state) -> assertThat(seatMap.getState(seat)).isEqualTo(state));
            assertThat(seatMap.coaches().stream()
                            .flatMap(List::stream)
                            .filter(state -> state == SeatMap.State.HELD || state == SeatMap.State.SOLD))
                    .hasSize(expected.size());
        }
    }
}
