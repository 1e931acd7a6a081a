package io.skerry.bench.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/**
 * The CPU time and memory of a store's processes, as the operating system counts them. A process
 * that dies keeps its last sample, so callers sample often.
 */
public final class ProcessMeter {
  private static final Duration QUIET_PERIOD = Duration.ofMillis(500);
  private static final Duration SETTLE_LIMIT = Duration.ofSeconds(30);
  private static final double IDLE_CORES = 0.25;
  private static final double IDLE_CORES_PER_PROCESS = 0.03;
  private static final int STOLEN_COLUMN = 8;
  private static final double TICKS_PER_SECOND = 100;

  private final Map<Long, String> roles = new HashMap<>();
  private final Map<Long, Double> cpuSeconds = new HashMap<>();
  private final Map<Long, Double> baseline = new HashMap<>();
  private final Map<Long, Long> peakBytes = new HashMap<>();

  public synchronized void watch(long pid, String role) {
    roles.put(pid, role);
  }

  public synchronized void sample() {
    for (long pid : roles.keySet()) {
      ProcessHandle.of(pid)
          .flatMap(process -> process.info().totalCpuDuration())
          .ifPresent(time -> cpuSeconds.merge(pid, time.toNanos() / 1e9, Math::max));
      peakBytes.merge(pid, peakResidentBytes(pid), Math::max);
    }
  }

  /** Starts counting CPU time from now. */
  public synchronized void reset() {
    sample();
    baseline.putAll(cpuSeconds);
  }

  /** Waits, for 30 s at most, until background work such as compaction has died down. */
  public void awaitIdle() throws InterruptedException {
    long deadline = System.nanoTime() + SETTLE_LIMIT.toNanos();
    double before = sampleTotal();
    while (before > 0 && System.nanoTime() < deadline) {
      Thread.sleep(QUIET_PERIOD);
      double after = sampleTotal();
      if ((after - before) * 1000 / QUIET_PERIOD.toMillis() < idleCores()) {
        return;
      }
      before = after;
    }
  }

  private synchronized double idleCores() {
    return IDLE_CORES + IDLE_CORES_PER_PROCESS * roles.size();
  }

  private synchronized double sampleTotal() {
    sample();
    return cpuSeconds.values().stream().mapToDouble(Double::doubleValue).sum();
  }

  public synchronized Map<String, Double> cpuSecondsByRole() {
    Map<String, Double> byRole = new TreeMap<>();
    roles.forEach(
        (pid, role) -> {
          double used = cpuSeconds.getOrDefault(pid, 0.0) - baseline.getOrDefault(pid, 0.0);
          byRole.merge(role, used, Double::sum);
        });
    return byRole;
  }

  /** Returns, for each role, the sum of its processes' highest resident sizes. */
  public synchronized Map<String, Long> peakBytesByRole() {
    Map<String, Long> byRole = new TreeMap<>();
    roles.forEach((pid, role) -> byRole.merge(role, peakBytes.getOrDefault(pid, 0L), Long::sum));
    return byRole;
  }

  /** The CPU time of the generator itself. */
  public static double ownCpuSeconds() {
    return ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO).toNanos() / 1e9;
  }

  /** The time that a virtual machine's cores have waited for its host, or 0 if that is unknown. */
  public static double stolenCpuSeconds() {
    try {
      String totals = Files.readAllLines(Path.of("/proc/stat")).getFirst();
      return Long.parseLong(totals.split(" +", -1)[STOLEN_COLUMN]) / TICKS_PER_SECOND;
    } catch (IOException notLinux) {
      return 0;
    }
  }

  private static long peakResidentBytes(long pid) {
    try {
      return Files.readAllLines(Path.of("/proc/" + pid + "/status")).stream()
          .filter(line -> line.startsWith("VmHWM:"))
          .mapToLong(line -> 1024 * Long.parseLong(line.replaceAll("\\D", "")))
          .sum();
    } catch (IOException gone) {
      return 0;
    }
  }
}
