package io.cinnabar.benchmark.demo;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/** A load and a state that five replicas and a generator can share one machine with. */
public record DemoSize(long commandRate, long stateBytes, int workerCount) {
    /** Counts only the cores that are idle, but at least a quarter of all. */
    public static DemoSize chooseForThisMachine() {
        OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
        int coreCount = system.getAvailableProcessors();
        double idleCoreCount = Math.max(coreCount / 4.0, coreCount - Math.max(0, system.getSystemLoadAverage()));
        // Six JVMs need a few cores whatever the load, so a small machine gets less for each core.
        long ratePerCore = idleCoreCount < 16 ? 2500 : 5000;
        long thousands = (long) (idleCoreCount * ratePerCore / 1000);
        return new DemoSize(
                1000L * Math.clamp(thousands, 2, 200),
                Math.min(system.getTotalMemorySize() / 100, 2_000_000L * Math.clamp(thousands, 10, 200)),
                Math.clamp(coreCount / 4, 1, 8));
    }
}
