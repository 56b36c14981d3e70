package io.cinnabar.cli.bench;

import io.cinnabar.benchmark.workload.GeneratedTimetable;
import io.cinnabar.benchmark.workload.WorkloadSettings;
import io.cinnabar.protocol.TimedIds;
import io.cinnabar.protocol.inventory.DepartureDefinition;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The flags that shape the workload. */
final class WorkloadOptions {
    private static final String TRAIN_PREFIX = "BENCH";

    /** The details of a real ticket. */
    static final long TICKET_DETAILS_BYTES = 500;

    @Option(names = "--seed", description = "Decides the timetable, the ranks and the commands.")
    long seed = 1;

    @Option(names = "--rate", converter = Quantities.Count.class, description = "Commands a second, such as 200k.")
    long commandRate = 200_000;

    @Option(names = "--state", converter = Quantities.ByteSize.class, description = "The size to preload, such as 2GB.")
    long stateBytes = WorkloadSettings.STANDARD_STATE_BYTES;

    @Option(names = "--trains", description = "Trains, each on 8 dates. Default: 9000, or fewer under 2GB of state.")
    @Nullable
    Integer trainCount;

    @Option(
            names = "--details",
            converter = Quantities.ByteSize.class,
            description = "Bytes of details for each ticket; a booking has at most 128KiB. "
                    + "Default: 48, or more above 2GB of state (500 at 20GB); 500 in uneven-links and burst.")
    @Nullable
    Long detailsBytes;

    @Option(names = "--skew", description = "The Zipf exponent of the departures; 0 is uniform.")
    double skew = WorkloadSettings.STANDARD_SKEW;

    @Option(names = "--multi-train-share", description = "The share of bookings that span 2 or 3 trains.")
    double multiTrainShare = WorkloadSettings.STANDARD_MULTI_TRAIN_SHARE;

    @Option(
            names = "--hot-train-share",
            description = "One train's share of the commands. Default: 0; 0.5 in hot-train.")
    @Nullable
    Double hotTrainShare;

    @Option(
            names = "--hot-set-period",
            converter = Quantities.Time.class,
            defaultValue = "0",
            description = "How often the popular departures change; 0 for never.")
    Duration hotSetPeriod = Duration.ZERO;

    @Option(
            names = "--id-lifetime",
            converter = Quantities.Time.class,
            defaultValue = "70s",
            description = "Of the timed booking ids and idempotency keys; 0 for opaque ones.")
    Duration idLifetime = TimedIds.DEFAULT_LIFETIME;

    @Option(
            names = "--hold-duration",
            converter = Quantities.Time.class,
            defaultValue = "2s",
            description = "The time after which a hold expires.")
    Duration holdDuration = WorkloadSettings.STANDARD_HOLD_DURATION;

    WorkloadSettings createSettings(double defaultHotTrainShare, int shardIndex, int shardCount) {
        return new WorkloadSettings(
                seed,
                detailsBytes == null
                        ? WorkloadSettings.chooseDetailsBytesPerTicket(stateBytes)
                        : Math.toIntExact(detailsBytes),
                skew,
                multiTrainShare,
                hotTrainShare == null ? defaultHotTrainShare : hotTrainShare,
                hotSetPeriod,
                idLifetime,
                holdDuration,
                shardIndex,
                shardCount);
    }

    List<DepartureDefinition> createTimetable(WorkloadSettings settings) {
        return GeneratedTimetable.generate(
                TRAIN_PREFIX,
                trainCount == null ? GeneratedTimetable.chooseTrainCount(stateBytes) : trainCount,
                settings);
    }
}
