package io.cinnabar.benchmark.demo;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/** A load and a state that five replicas and a generator can share one machine with. */
public record DemoSize(long commandRate, long stateBytes, int workerCount) {
    public static DemoSize chooseForThisMachine() {
        long memoryBytes =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
        return choose(Runtime.getRuntime().availableProcessors(), memoryBytes);
    }

    static DemoSize choose(int coreCount, long memoryBytes) {
        return new DemoSize(
                Math.clamp(coreCount * (coreCount < 16 ? 2500L : 6250L), 2000, 200_000),
                Math.min(memoryBytes / 100, Math.min(coreCount * (coreCount < 16 ? 8L : 16L), 500) * 1_000_000),
                Math.clamp(coreCount / 4, 1, 8));
    }
}
