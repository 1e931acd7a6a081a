package io.skerry.cli.node;

import io.skerry.runtime.FreshPages;
import io.skerry.runtime.LowPriority;
import java.io.IOException;
import java.lang.management.CompilationMXBean;
import java.lang.management.ManagementFactory;
import java.lang.ref.Reference;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;
import javax.management.JMException;
import javax.management.ObjectName;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a node of a large local cluster does before it joins: it touches its heap, and compiles what
 * its training compiled. Under load, all those nodes would do both at once, on the cores that
 * writes need. The figures are in journal/crowded-machine.md. A gateway that is started by itself
 * compiles in the same way, and {@link GatewayWarmUp} decides whether it waits for that.
 */
public final class WarmUp {
  private static final String PROPERTY = "skerry.warmUp";
  private static final String CLASSES_PROPERTY = "skerry.warmUp.classes";

  /** The JVM option that asks for it. */
  public static final String OPTION = "-D" + PROPERTY + "=true";

  /** What a node logs once it has obeyed that. */
  public static final String DONE = "has warmed up";

  /** Has a training node log what {@link #classesIn} reads. */
  public static final String LOG_CLASSES = "-Xlog:class+init=info:stdout:none";

  /** The names of hidden classes have a plus sign. */
  private static final Pattern INITIALIZED =
      Pattern.compile("Initializing '([\\w/$]+)'.* by thread \"(.*)\"");

  /**
   * The JVM does not queue a trained method for the optimizing compiler while it waits for the
   * first one, and so would leave a fifth of them for the load. With this, none is ever waiting.
   */
  static final String DIRECTIVES = "[{match: \"*.*\", c1: {BackgroundCompilation: false}}]\n";

  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);
  private static final int POLLS_MAX = 180;

  /** Compilers that work for less than this between two polls have caught up, or lack a core. */
  private static final long IDLE_MILLIS = 50;

  private static final Logger LOG = LoggerFactory.getLogger(WarmUp.class);

  private WarmUp() {}

  /** The classes that a training node initialized until it was stopped, in that order. */
  public static List<String> classesIn(String log) {
    return INITIALIZED
        .matcher(log)
        .results()
        .takeWhile(line -> !line.group(2).equals(NodeProcess.STOP_THREAD))
        .map(line -> line.group(1).replace('/', '.'))
        .toList();
  }

  /** With these and its cache, the JVM compiles a method once its classes are initialized. */
  static List<String> compilingOptions(Path classes) {
    return List.of(
        "-XX:+UnlockExperimentalVMOptions",
        "-XX:+AOTCompileEagerly",
        "-XX:+SkipTier2IfPossible",
        "-D" + CLASSES_PROPERTY + "=" + classes);
  }

  /** Comes before the node's threads start, since two that initialize classes can deadlock. */
  static void runIfAsked(RoleOptions role) throws IOException, InterruptedException {
    boolean crowded = Boolean.getBoolean(PROPERTY);
    Optional<FreshPages> pages = FreshPages.ofThisHeap();
    if (crowded) {
      pages.ifPresentOrElse(all -> all.provideFirst(role.usualLiveBytes()), WarmUp::touchHeap);
    }
    String classes = System.getProperty(CLASSES_PROPERTY);
    if (classes != null) {
      Files.readAllLines(Path.of(classes)).forEach(WarmUp::initialize);
    }
    if (crowded) {
      awaitCompilers(POLLS_MAX, () -> true);
      dropDirectives();
      LOG.info(DONE);
    }
    pages.ifPresent(all -> all.keepAhead(role.growthBytes() > 0 ? role.fullHeapBytes() : 0));
  }

  /** From now on no thread may wait for a compiler. */
  static void dropDirectives() {
    try {
      ManagementFactory.getPlatformMBeanServer()
          .invoke(
              new ObjectName("com.sun.management:type=DiagnosticCommand"),
              "compilerDirectivesClear",
              null,
              null);
    } catch (JMException failure) {
      throw new IllegalStateException("the JVM did not drop its compiler directives", failure);
    }
  }

  /** Fills the first heap with garbage. A page's first use would otherwise stall a collection. */
  @SuppressWarnings("ReachabilityFenceUsage")
  private static void touchHeap() {
    // Each is too large for the young generation, and small enough not to hold up a collection.
    long pieceBytes = Runtime.getRuntime().maxMemory() / 256 - Long.SIZE;
    int pieces = (int) (Runtime.getRuntime().freeMemory() * 7 / 8 / pieceBytes);
    Reference.reachabilityFence(new long[pieces][(int) (pieceBytes / Long.BYTES)]);
    // Or the heap would grow to make room for the young generation.
    System.gc();
  }

  private static void initialize(String name) {
    try {
      Class.forName(name);
    } catch (ClassNotFoundException | LinkageError absent) {
      // It was generated, as a proxy is, or a library only tried whether it works here.
      LOG.debug("left out {}", name, absent);
    }
  }

  /** Whether this process compiles what its training did, without waiting for the code to run. */
  static boolean compiles() {
    return System.getProperty(CLASSES_PROPERTY) != null;
  }

  /**
   * Returns once they have caught up with the training, or that is no longer worth waiting for. A
   * method that is still queued then is interpreted until its turn comes.
   */
  static void awaitCompilers(int secondsMax, BooleanSupplier worthIt) throws InterruptedException {
    CompilationMXBean compilers = compiles() ? ManagementFactory.getCompilationMXBean() : null;
    for (int poll = 0; compilers != null && poll < secondsMax && worthIt.getAsBoolean(); poll++) {
      long beforeMillis = compilers.getTotalCompilationTime();
      Thread.sleep(POLL_INTERVAL);
      if (compilers.getTotalCompilationTime() - beforeMillis < IDLE_MILLIS
          && !LowPriority.compilerHasWork()) {
        return;
      }
    }
  }
}
