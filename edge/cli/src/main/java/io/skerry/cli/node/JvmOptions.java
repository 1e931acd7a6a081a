package io.skerry.cli.node;

import com.sun.management.OperatingSystemMXBean;
import io.skerry.base.cluster.Role;
import io.skerry.cli.options.ByteSize;
import io.skerry.runtime.FreshPages;
import io.skerry.runtime.LowPriority;
import io.skerry.runtime.StartupException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/**
 * How a node's JVM is set up. {@code up} and the launcher script both get their options here. What
 * each option gains is in journal/jvm-footprint.md.
 */
public final class JvmOptions {
  /** What else runs on a node's machine. */
  public enum Machine {
    /** The node was started by itself, and its whole heap is meant for it. */
    OWN,
    /** It runs a local cluster, in which any node may be busy. */
    SHARED,
    /** It runs a local cluster with more storage nodes than cores, so most are nearly idle. */
    CROWDED
  }

  private static final long MIB = 1 << 20;
  private static final long OUTSIDE_HEAP_BYTES = 768 * MIB;

  /** A busy storage node copies 100 MB of so much in each pause: see journal/national-day.md. */
  private static final long LARGE_YOUNG_BYTES = 512 * MIB;

  private static final String PRE_TOUCH = "-XX:+AlwaysPreTouch";

  private static final List<String> SMALL =
      List.of(
          "-Xms16m",
          "-Xss512k",
          "-XX:TieredStopAtLevel=1",
          "-XX:ReservedCodeCacheSize=48m",
          "-XX:ActiveProcessorCount=1");

  /**
   * G1 reuses the memory of flushed buffers, where the serial collector copies survivors to ever
   * new pages and stalls on their faults. Nodes have no unused classes, and looking for them would
   * pause each marking for 20 ms.
   */
  private static final List<String> G1 =
      List.of(
          "-XX:+UseG1GC",
          "-XX:ConcGCThreads=1",
          "-XX:MaxGCPauseMillis=10",
          "-XX:-ClassUnloadingWithConcurrentMark");

  /** Keeps the heap little larger than what lives in it, so that its pages are reused. */
  private static final List<String> G1_LEAN =
      List.of("-XX:MinHeapFreeRatio=10", "-XX:-G1UseAdaptiveIHOP");

  /** Such a heap is marked once this much of its usual size is old. */
  private static final int MARKED_PERCENT = 70;

  /** G1's own share of a heap that may stay garbage. */
  private static final int WASTED_PERCENT = 5;

  /**
   * A method that ran in training is compiled after 16 calls and not 128 or 20,000. A node's chores
   * run about once a second, and would otherwise be interpreted for minutes or hours.
   */
  private static final List<String> LESS_INTERPRETING =
      List.of("-XX:Tier0InvokeNotifyFreqLog=4", "-XX:Tier0ProfileDelayFactor=0.5");

  /**
   * Every storage node compiles the same code for itself, which in its first minutes costs more
   * than running it. These spare it second copies of loops that soon end.
   */
  private static final List<String> LESS_COMPILING =
      List.of(
          "-XX:Tier4BackEdgeThreshold=400000",
          "-XX:Tier2BackedgeNotifyFreqLog=20",
          "-XX:Tier3BackedgeNotifyFreqLog=18",
          "-XX:-UseProfiledLoopPredicate");

  /**
   * Cuts the optimizing compiler's work to a quarter, for slightly slower code. Where the compilers
   * outnumber the cores, that work decides how long a start lasts: see journal/fast-starts.md. With
   * the last two, a rare branch throws its method's code away only once. Limits of 0 would turn off
   * the intrinsics that make lambdas and copy arrays.
   */
  private static final List<String> LESS_INLINING =
      List.of(
          "-XX:FreqInlineSize=50",
          "-XX:InlineSmallCode=500",
          "-XX:PerMethodTrapLimit=1",
          "-XX:PerBytecodeTrapLimit=1");

  /**
   * The compiler may leave these out by their size or their profile from training. Then each lambda
   * that captures a value is made by the JVM, and each word of an array is read by two calls: see
   * journal/cold-code.md.
   */
  private static final List<String> ALWAYS_INLINED =
      List.of(
          "java.lang.invoke.DirectMethodHandle::allocateInstance",
          "java.lang.invoke.DirectMethodHandle::constructorMethod",
          "jdk.internal.misc.Unsafe::*Unaligned",
          "jdk.internal.misc.Unsafe::convEndian",
          "io.skerry.base.bytes.Bytes::getLong",
          "io.skerry.base.bytes.Bytes::putLong");

  /**
   * Trained code is compiled before its callees have run, and by the profile of a training's first
   * seconds, when no key is known. The compiler would leave the usual path's small methods out for
   * good: see journal/trained-code.md. Without the last two, a warm-up is four times as long.
   */
  private static final List<String> INLINING_OF_TRAINED_CODE =
      List.of(
          "-XX:MaxTrivialSize=35",
          "-XX:InlineFrequencyRatio=0.02",
          "-XX:FreqInlineSize=70",
          "-XX:InlineSmallCode=1000");

  /**
   * The compiler ignores a profile of fewer calls than this share of its threshold of 5,000, and
   * {@link #TRAINING} ends a profile after 300: see journal/warm-up-and-profiles.md.
   */
  private static final String TRUST_TRAINED_PROFILES = "-XX:ProfileMaturityPercentage=4";

  /**
   * For the node that a cache is made from. The JVM puts off for 50,000 calls what its training did
   * not optimize, so these seconds must compile all that a node would in its first minutes.
   */
  private static final List<String> TRAINING =
      List.of(
          "-XX:Tier3InvocationThreshold=8",
          "-XX:Tier3MinInvocationThreshold=4",
          "-XX:Tier3InvokeNotifyFreqLog=7",
          "-XX:Tier3BackedgeNotifyFreqLog=13",
          "-XX:Tier4InvocationThreshold=300",
          "-XX:Tier4MinInvocationThreshold=50",
          "-XX:Tier4CompileThreshold=2000",
          "-XX:ProfileMaturityPercentage=20",
          "-XX:Tier3LoadFeedback=1000",
          "-XX:Tier4LoadFeedback=1000",
          "-XX:Tier3DelayOn=1000",
          // What is still queued when the load ends is compiled all the same.
          "-XX:TieredCompileTaskTimeout=1000000",
          "-XX:CICompilerCount=6",
          // What is only ever inlined here is interpreted for long where a node inlines less.
          "-XX:MaxTrivialSize=6",
          "-XX:InlineFrequencyRatio=0.25",
          "-XX:FreqInlineSize=50",
          "-XX:InlineSmallCode=500");

  /** Code that is busy only while a node starts. Were it trained, each node would compile it. */
  private static final List<String> STARTING_CODE =
      List.of(
          "java/lang/classfile/*",
          "java/lang/constant/*",
          "java/net/UR*",
          "java/util/jar/*",
          "java/util/regex/*",
          "java/util/zip/Zip*",
          "jdk/internal/classfile/*",
          "jdk/internal/constant/*",
          "jdk/internal/loader/*",
          "picocli/*",
          "sun/net/www/*",
          "sun/reflect/*");

  @Option(
      names = "--heap",
      paramLabel = "SIZE",
      description = "A node's most heap (default: from its role and its buffers).")
  @Nullable ByteSize heap;

  @Option(
      names = "--small",
      description = "Favour a small footprint over speed, to fit many nodes on one machine.")
  boolean small;

  /** Those of {@code SKERRY_JAVA_OPTS}, but for its {@code -Xmx}. */
  private final List<String> extra = new ArrayList<>();

  public JvmOptions() {
    this(System.getenv().getOrDefault("SKERRY_JAVA_OPTS", ""));
  }

  /** An {@code -Xmx} is the default of {@code --heap}, so that the other sizes follow from it. */
  JvmOptions(String javaOptions) {
    for (String option : javaOptions.split("\\s+", -1)) {
      if (option.matches("-Xmx[1-9]\\d{0,11}[kKmMgG]?")) {
        heap = new ByteSize.OrZero().convert(option.substring("-Xmx".length()));
      } else if (!option.isEmpty()) {
        extra.add(option);
      }
    }
  }

  /**
   * Shrinks a default heap and buffer to the memory of the container or machine, which would
   * otherwise kill the node as it takes its heap. Returns what to tell the operator, if anything.
   */
  Optional<String> fitTo(long memoryBytes, RoleOptions role) {
    Optional<String> shortage = fitHeap(memoryBytes, role);
    if (small || role.fitBudgets(heapBytes(role))) {
      return shortage;
    }
    return Optional.of(
        shortage.map(text -> text + "; ").orElse("")
            + "a heap of %d MiB cannot hold all budgets at once: raise it, or lower those that are set"
                .formatted(heapBytes(role) / MIB));
  }

  private Optional<String> fitHeap(long memoryBytes, RoleOptions role) {
    long wanted = heap != null ? heap.bytes() : role.heapBytes(small);
    long room = (memoryBytes - Math.min(OUTSIDE_HEAP_BYTES, memoryBytes / 3)) / MIB * MIB;
    if (small || heapBytes(role) <= room) {
      role.seeFreeMemory(small || heap != null ? 0 : room - heapBytes(role));
      return Optional.empty();
    }
    String limit =
        "this container or machine has only %d MiB of memory".formatted(memoryBytes / MIB);
    long fullBytes = role.fullHeapBytes();
    if (wanted <= room
        || (heap == null && room >= wanted / 4 && role.shrinkDefaults((double) room / wanted))) {
      heap = new ByteSize(room);
      return Optional.of(
          "%s, so the heap is %d MiB and not %d, and buffers shrink with it unless they are set"
              .formatted(limit, room / MIB, fullBytes / MIB));
    } else if (wanted < memoryBytes) {
      heap = new ByteSize(wanted);
      return Optional.of(limit + ", which leaves too little beside the heap for a busy node");
    }
    throw new StartupException(
        "%s, and the heap needs %d MiB: give it more, or lower --heap and the buffers"
            .formatted(limit, wanted / MIB));
  }

  private long heapBytes(RoleOptions role) {
    return heap != null ? heap.bytes() : small ? role.heapBytes(true) : role.fullHeapBytes();
  }

  private static boolean isCollectorChosen() {
    return Stream.of("SKERRY_JAVA_OPTS", "JAVA_TOOL_OPTIONS", "JDK_JAVA_OPTIONS", "_JAVA_OPTIONS")
        .map(name -> System.getenv().getOrDefault(name, ""))
        .anyMatch(Pattern.compile("-XX:\\+Use\\w+GC").asPredicate());
  }

  /** The options, with those in {@code SKERRY_JAVA_OPTS} last so that they win. */
  public List<String> forNode(RoleOptions role, Machine machine) {
    boolean touched = extra.contains(PRE_TOUCH);
    long growth =
        machine == Machine.OWN && !touched && !isCollectorChosen() ? role.growthBytes() : 0;
    long heapMib = Math.ceilDiv(heapBytes(role) + growth, MIB);
    List<String> options = new ArrayList<>();
    options.add("-XX:+ExitOnOutOfMemoryError");
    options.add("-XX:+UseCompactObjectHeaders");
    // The statistics file is memory-mapped, so a busy disk could stall a collection.
    options.add("-XX:+PerfDisableSharedMem");
    options.add("-XX:+UnlockDiagnosticVMOptions");
    // Nodes have few locks, so idle ones are freed once a minute and not four times a second.
    options.add("-XX:AsyncDeflationInterval=0");
    options.add("--sun-misc-unsafe-memory-access=allow");
    options.add("-Dio.netty.leakDetection.level=disabled");
    // Otherwise Netty unpacks its native library into the temporary folder, which may be noexec.
    Path jar = Path.of(System.getProperty("java.class.path")).toAbsolutePath();
    options.add("-Djava.library.path=" + jar.resolveSibling("lib"));
    options.add("-Xmx" + heapMib + "m");
    options.add("-XX:MaxDirectMemorySize=" + (queueBudgetBytes() / MIB + 256) + "m");
    boolean crowded = isCrowded(role, machine);
    options.addAll(crowded ? List.of(LowPriority.ON_FEW_CORES) : List.of());
    // A heap that the JVM touches in advance must not grow, since it would touch each step in a
    // pause.
    boolean lean = growth > 0 || (machine != Machine.OWN && !touched);
    // A heap that grows for minutes is committed whole, so that its pages can be provided outside
    // the pauses, and stays small by being marked as soon as a small one.
    boolean pagesAhead =
        growth > 0 || (lean && !crowded && role.role() == Role.STORAGE && !isCollectorChosen());
    long usualBytes = growth > 0 ? heapBytes(role) + growth / 3 * 2 : usualHeapBytes(role, machine);
    long firstMib = lean && !pagesAhead ? usualBytes / MIB : heapMib;
    if (!isCollectorChosen()) {
      options.addAll(small ? List.of("-XX:+UseSerialGC") : G1);
      options.addAll(lean && !small ? leanOptions(usualBytes, firstMib * MIB) : List.of());
      // Long pauses there are waits for a core, and no reason to enlarge the heap.
      options.addAll(crowded && !small ? List.of("-XX:GCTimeRatio=1") : List.of());
      // What outlives two collections lives long, or one if the young generation is large.
      boolean large = machine == Machine.OWN && youngBytes(role, machine) >= LARGE_YOUNG_BYTES;
      options.addAll(small ? List.of() : List.of("-XX:MaxTenuringThreshold=" + (large ? 0 : 1)));
      // A gateway copies all the requests that are in flight.
      int threads = crowded ? 1 : large || role.role() == Role.GATEWAY ? 4 : 2;
      options.addAll(small ? List.of() : List.of("-XX:ParallelGCThreads=" + threads));
      if (role.role() == Role.STORAGE && !small) {
        // It changes few references, so a pause can look at them with no thread to prepare them.
        options.add("-XX:-G1UseConcRefinement");
      }
    }
    if (small) {
      options.addAll(SMALL);
    } else {
      options.add("-Xms" + firstMib + "m");
      options.addAll(lean ? List.of() : List.of(PRE_TOUCH));
      // A collector that may shrink it does so whenever a pause has had to wait for a core.
      long youngMib = youngBytes(role, machine) / MIB;
      options.add("-XX:NewSize=" + youngMib + "m");
      options.add("-XX:MaxNewSize=" + youngMib + "m");
      options.addAll(pagesAhead ? List.of(FreshPages.option(youngMib * MIB)) : List.of());
      options.add("-XX:CICompilerCount=2");
      options.addAll(LESS_INTERPRETING);
      options.addAll(role.role() == Role.STORAGE ? LESS_COMPILING : List.of());
      options.addAll(crowded ? LESS_INLINING : INLINING_OF_TRAINED_CODE);
      options.add("-XX:CompileCommand=quiet");
      ALWAYS_INLINED.forEach(method -> options.add("-XX:CompileCommand=inline," + method));
      options.add(TRUST_TRAINED_PROFILES);
      if (System.getProperty("os.name").equals("Linux")) {
        options.add("-XX:+UseTransparentHugePages");
        // The C library keeps the compiler's scratch memory unless it is asked to give it back.
        options.add("-XX:TrimNativeHeapInterval=30000");
      }
    }
    options.addAll(extra);
    return options;
  }

  /** G1's shares are of the committed heap. */
  private static List<String> leanOptions(long usualBytes, long committedBytes) {
    List<String> options = new ArrayList<>(G1_LEAN);
    options.add(
        "-XX:InitiatingHeapOccupancyPercent="
            + Math.max(1, MARKED_PERCENT * usualBytes / committedBytes));
    options.add(
        "-XX:G1HeapWastePercent=" + Math.max(1, WASTED_PERCENT * usualBytes / committedBytes));
    return options;
  }

  /** What the node that a cache is made from has besides. */
  public static List<String> forTraining(Path recording) {
    List<String> options = new ArrayList<>(TRAINING);
    options.add("-XX:CompileCommand=quiet");
    STARTING_CODE.forEach(classes -> options.add("-XX:CompileCommand=exclude," + classes + ".*"));
    options.addAll(
        List.of(WarmUp.LOG_CLASSES, "-XX:AOTMode=record", "-XX:AOTConfiguration=" + recording));
    return options;
  }

  /** The heap that a busy node needs, with which it starts unless the machine is its own. */
  public long usualHeapBytes(RoleOptions role, Machine machine) {
    // Among that many nodes, the log has a buffer flushed long before it is full.
    long liveBytes = role.usualLiveBytes() / (isCrowded(role, machine) ? 2 : 1);
    return small ? 0 : Math.min(heapBytes(role), youngBytes(role, machine) + liveBytes);
  }

  /** The other roles are few, and stay busy however many storage nodes there are. */
  private static boolean isCrowded(RoleOptions role, Machine machine) {
    return machine == Machine.CROWDED && role.role() == Role.STORAGE;
  }

  private long youngBytes(RoleOptions role, Machine machine) {
    long wanted =
        switch (role.role()) {
          case STORAGE ->
              machine == Machine.CROWDED ? 40 * MIB : Math.max(128 * MIB, heapBytes(role) / 12);
          case GATEWAY -> 256 * MIB;
          case LOG -> 128 * MIB;
          case CONTROLLER -> 32 * MIB;
        };
    return Math.min(heapBytes(role) / 4, wanted);
  }

  /** That of the container, or else of the machine. */
  public static long machineBytes() {
    return ((OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean())
        .getTotalMemorySize();
  }

  /** The most that may wait to be sent to other nodes, outside the heap. */
  long queueBudgetBytes() {
    return (small ? 128 : 256) * MIB;
  }
}
