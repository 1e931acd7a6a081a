package io.skerry.cli.node;

import io.skerry.cli.options.ByteSize;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** How a node's JVM is set up. {@code up} and the launcher script both get their options here. */
public final class JvmOptions {
  private static final long MIB = 1 << 20;

  /**
   * G1 reuses the memory of flushed buffers, where the serial collector copies survivors to ever
   * new pages and stalls on their faults. What outlives two collections here lives long.
   */
  private static final List<String> G1 =
      List.of(
          "-XX:+UseG1GC",
          "-XX:ParallelGCThreads=2",
          "-XX:ConcGCThreads=1",
          "-XX:MaxGCPauseMillis=10",
          "-XX:MaxTenuringThreshold=1");

  @Option(
      names = "--heap",
      paramLabel = "SIZE",
      description = "A node's most heap (default: from its role and its buffers).")
  @Nullable ByteSize heap;

  @Option(
      names = "--small",
      description = "Favour a small footprint over speed, to fit many nodes on one machine.")
  boolean small;

  /** The options, with those in {@code SKERRY_JAVA_OPTS} last so that they win. */
  public List<String> forNode(RoleOptions role) {
    long heapMib = Math.ceilDiv(heap != null ? heap.bytes() : role.heapBytes(small), MIB);
    List<String> extra =
        List.of(System.getenv().getOrDefault("SKERRY_JAVA_OPTS", "").split("\\s+"));
    List<String> options = new ArrayList<>();
    options.add("-XX:+ExitOnOutOfMemoryError");
    options.add("-XX:+UseCompactObjectHeaders");
    // The statistics file is memory-mapped, so a busy disk could stall a collection.
    options.add("-XX:+PerfDisableSharedMem");
    options.add("--sun-misc-unsafe-memory-access=allow");
    options.add("-Dio.netty.leakDetection.level=disabled");
    options.add("-Xmx" + heapMib + "m");
    options.add("-XX:MaxDirectMemorySize=" + (queueBudgetBytes() / MIB + 256) + "m");
    if (extra.stream().noneMatch(option -> option.matches("-XX:\\+Use\\w+GC"))) {
      options.addAll(small ? List.of("-XX:+UseSerialGC") : G1);
    }
    if (small) {
      options.addAll(
          List.of(
              "-Xms16m",
              "-Xss512k",
              "-XX:TieredStopAtLevel=1",
              "-XX:ReservedCodeCacheSize=48m",
              "-XX:ActiveProcessorCount=1"));
    } else {
      options.add("-Xms" + heapMib + "m");
      // A range, so that on slow cores the collector can shrink it to meet its pause goal.
      options.add("-XX:NewSize=" + Math.min(heapMib / 4, 16) + "m");
      options.add("-XX:MaxNewSize=" + Math.min(heapMib / 4, 128) + "m");
      options.add("-XX:CICompilerCount=2");
      if (System.getProperty("os.name").equals("Linux")) {
        options.add("-XX:+UseTransparentHugePages");
      }
    }
    extra.stream().filter(option -> !option.isEmpty()).forEach(options::add);
    return options;
  }

  /** The most that may wait to be sent to other nodes, outside the heap. */
  long queueBudgetBytes() {
    return (small ? 128 : 256) * MIB;
  }
}
