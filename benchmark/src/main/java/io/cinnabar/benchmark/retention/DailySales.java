package io.cinnabar.benchmark.retention;

import io.cinnabar.benchmark.workload.Violations;
import io.cinnabar.engine.SynchronousEngine;
import io.cinnabar.engine.partition.MemoryUsage;
import io.cinnabar.engine.partition.Partition;
import io.cinnabar.inventory.InventoryStateMachine;
import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Operation;
import io.cinnabar.protocol.ResultCode;
import io.cinnabar.protocol.TimedIds;
import io.cinnabar.protocol.inventory.BookingId;
import io.cinnabar.protocol.inventory.BookingReference;
import io.cinnabar.protocol.inventory.Coach;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.DepartureDefinition;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.KeyedCommand;
import io.cinnabar.protocol.inventory.LegRange;
import io.cinnabar.protocol.inventory.LineRequest;
import io.cinnabar.protocol.inventory.Query;
import io.cinnabar.protocol.inventory.Stop;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One engine that loads a day's departures, sells them for that day, and lets them retire. Of 40 holds, 28 are purchased and 4
 * released. A purchase is cancelled once its train is half full. Half of the bookings use keys. Not thread-safe.
 */
final class DailySales implements AutoCloseable {
    private static final LocalDate FIRST_DATE = LocalDate.of(2030, 1, 1);
    private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();
    private static final long DEADLINE_MILLIS = 10_000;
    private static final long SWEEP_INTERVAL_MILLIS = Duration.ofHours(1).toMillis() / Partition.COUNT;
    private static final int HOLD_MILLIS = 2000;
    private static final int MAX_ID_LIFETIME_SECONDS = 600;
    private static final int COMMANDS_PER_RETRY = 16;
    private static final int COACH_COUNT = 4;
    private static final int SEATS_PER_COACH = 128;
    private static final int SEAT_COUNT = COACH_COUNT * SEATS_PER_COACH;
    private static final List<Stop> STOPS = List.of(new Stop("A", "Origin"), new Stop("B", "Destination"));
    private static final List<Coach> COACHES = IntStream.rangeClosed(1, COACH_COUNT)
            .mapToObj(number -> Coach.createNumbered(Integer.toString(number), "second", SEATS_PER_COACH))
            .toList();

    private final SynchronousEngine engine = new SynchronousEngine(InventoryStateMachine.create());
    private final RetentionSettings settings;
    private final SplittableRandom random;
    private final Violations violations;
    private final RetrySampler retries;
    private final ByteWriter request = new ByteWriter();
    private final ByteWriter result = new ByteWriter();
    private LocalDate date = FIRST_DATE;
    private long logTime;
    private long nextSweepTime = getStartTime(FIRST_DATE);
    private long commandCount;
    private long acceptedCount;
    private long verifiedBookingCount;

    DailySales(RetentionSettings settings, SplittableRandom random, Violations violations) {
        this.settings = settings;
        this.random = random;
        this.violations = violations;
        this.retries = new RetrySampler(random.split(), violations);
    }

    void runDay() {
        long startTime = getStartTime(date);
        advanceTime(startTime);
        List<DepartureId> departures = IntStream.range(0, settings.trainCount())
                .mapToObj(this::loadDeparture)
                .toList();
        int[] soldCounts = new int[departures.size()];
        long dailyCount = settings.getDailyCommandCount();
        for (long firstCount = commandCount; commandCount - firstCount < dailyCount; ) {
            advanceTime(startTime + (commandCount - firstCount) * (DAY_MILLIS - HOLD_MILLIS) / dailyCount);
            // Log-uniform ranks approximate Zipf's law.
            int index = (int) Math.pow(departures.size() + 1, random.nextDouble()) - 1;
            soldCounts[index] += runBooking(departures.get(index), soldCounts[index] < SEAT_COUNT / 2) ? 1 : 0;
        }
        advanceTime(startTime + DAY_MILLIS);
        for (int index = 0; index < soldCounts.length; index++) {
            verifySoldCount(departures.get(index), soldCounts[index]);
        }
        date = date.plusDays(1);
    }

    long getCommandCount() {
        return commandCount;
    }

    long getAcceptedCount() {
        return acceptedCount;
    }

    long getVerifiedBookingCount() {
        return verifiedBookingCount;
    }

    RetrySampler getRetries() {
        return retries;
    }

    MemoryUsage getMemoryUsage() {
        return engine.getMemoryUsage();
    }

    @Override
    public void close() {
        engine.close();
    }

    private DepartureId loadDeparture(int trainIndex) {
        DepartureId id = new DepartureId("T" + trainIndex, date);
        Instant retireTime = Instant.ofEpochMilli(getStartTime(date.plusDays(2)));
        executeOperation(
                new Command.LoadDeparture(new DepartureDefinition(id, STOPS, COACHES, null, retireTime)), null);
        return id;
    }

    /** Returns whether the booking stays purchased. */
    private boolean runBooking(DepartureId departure, boolean keepsPurchase) {
        BookingId id = BookingId.from(createTimedId());
        BookingReference reference = new BookingReference(id, departure);
        boolean usesKeys = random.nextBoolean();
        List<LineRequest> lines = List.of(new LineRequest.BestAvailable(departure, 0, 1, 0, 1));
        if (!runCommand(new Command.Hold(id, lines, HOLD_MILLIS), usesKeys)) {
            return false;
        }
        int fate = random.nextInt(40);
        if (fate < 28) {
            return runCommand(new Command.Purchase(reference, 1, new byte[0]), usesKeys)
                    && (keepsPurchase || !runCommand(new Command.Cancel(reference, 2, Command.ALL_LINES), usesKeys));
        }
        if (fate < 32) {
            runCommand(new Command.Release(reference, 1), usesKeys);
        }
        return false;
    }

    /** Returns whether {@code command} is accepted. */
    private boolean runCommand(Command.BookingCommand command, boolean usesKey) {
        UUID key = usesKey ? createTimedId() : null;
        byte[] encodedResult = executeCommand(command, key);
        ByteReader reader = new ByteReader(encodedResult);
        boolean isAccepted = ResultCode.read(reader) == ResultCode.EXECUTED
                && (usesKey ? wrapCommand(command).decodeResult(reader).result() : command.decodeResult(reader))
                        .isAccepted();
        if (isAccepted) {
            acceptedCount++;
            retries.offerSample(new RetrySampler.Sample(command, key, encodedResult, logTime));
        }
        if (++commandCount % COMMANDS_PER_RETRY == 0) {
            retries.repeatSample(this::executeCommand, logTime);
        }
        return isAccepted;
    }

    private void verifySoldCount(DepartureId departure, int expectedCount) {
        Query.GetAvailability query = new Query.GetAvailability(List.of(new LegRange(departure, 0, 1)));
        ByteReader reader = new ByteReader(executeOperation(query, null));
        ResultCode.read(reader);
        int soldCount = SEAT_COUNT
                - query.decodeResult(reader)
                        .getValue()
                        .getFirst()
                        .getValue()
                        .freeSeatCounts()
                        .getFirst();
        if (soldCount != expectedCount) {
            violations.add(
                    "departure=%s has soldCount=%d, but expected %d".formatted(departure, soldCount, expectedCount));
        }
        verifiedBookingCount += soldCount;
    }

    private byte[] executeCommand(Command.BookingCommand command, @Nullable UUID key) {
        return executeOperation(key == null ? command : wrapCommand(command), key);
    }

    private static KeyedCommand<?> wrapCommand(Command.BookingCommand command) {
        return KeyedCommand.Request.forBooking(
                        command.getBookingId(), command.getBookingId().low(), true)
                .createExecution(command);
    }

    private byte[] executeOperation(Operation<?> operation, @Nullable UUID key) {
        request.truncate(0);
        result.truncate(0);
        long idHigh = key == null ? 0 : key.getMostSignificantBits();
        long idLow = key == null ? random.nextLong() : key.getLeastSignificantBits();
        operation.encode(request, idHigh, idLow, logTime + DEADLINE_MILLIS);
        if (operation.isCommand()) {
            engine.executeCommand(request.getArray(), 0, logTime, result);
        } else {
            engine.executeRead(request.getArray(), 0, logTime, result);
        }
        return result.toByteArray();
    }

    private UUID createTimedId() {
        long expirySeconds = TimeUnit.MILLISECONDS.toSeconds(logTime) + 1 + random.nextInt(MAX_ID_LIFETIME_SECONDS);
        return new UUID(TimedIds.createHigh(expirySeconds), random.nextLong());
    }

    private void advanceTime(long newLogTime) {
        logTime = newLogTime;
        for (; nextSweepTime <= logTime; nextSweepTime += SWEEP_INTERVAL_MILLIS) {
            engine.sweep((int) (nextSweepTime / SWEEP_INTERVAL_MILLIS % Partition.COUNT), logTime);
        }
    }

    private static long getStartTime(LocalDate day) {
        return day.atStartOfDay(ZoneOffset.UTC).toInstant().toEpochMilli();
    }
}
