package io.cinnabar.benchmark.scenario;

import io.cinnabar.benchmark.metrics.Window;
import io.cinnabar.benchmark.report.RateStep;
import io.cinnabar.benchmark.report.Report;
import io.cinnabar.localcluster.SiteNetwork;
import io.cinnabar.protocol.inventory.DepartureDefinition;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What to do with a preloaded cluster under the standard load, and which period to report. */
public interface Scenario {
    /**
     * The outcome of a scenario.
     *
     * @param fields added to the report, and replacing the general fields of the same name
     * @param steps trials at rates that were fixed in advance, among which a merge chooses again
     */
    record Measurement(Window window, Report fields, List<RateStep> steps) {
        Measurement(Window window, Report fields) {
            this(window, fields, List.of());
        }
    }

    String getName();

    /** Returns the departures to sell, given the generated ones. */
    default List<DepartureDefinition> adaptTimetable(List<DepartureDefinition> timetable) {
        return timetable;
    }

    /** Runs after the standard preload, and before the load starts. */
    default void preload(BenchmarkRun run) {}

    /** Runs after the warm-up. It must leave every replica running. */
    Measurement measure(BenchmarkRun run);

    /** Returns whether each replica gets a generator thread of its own, so that a gap on any one of them shows. */
    default boolean needsSessionPerReplica() {
        return false;
    }

    /** Returns whether the scenario limits paths between replicas, which a local cluster then routes through proxies. */
    default boolean needsPeerProxies() {
        return false;
    }

    /** Returns the sites over which a local cluster is spread, or null. */
    default @Nullable SiteNetwork getSites() {
        return null;
    }

    /** Returns whether the scenario provokes refusals, which then do not make the run invalid. */
    default boolean expectsFailures() {
        return false;
    }
}
