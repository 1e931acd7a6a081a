package io.skerry.systemtests.harness;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.skerry.runtime.net.Ports;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Finds and runs programs. None that it started outlives this JVM's orderly exit. */
public final class Programs {
  /** On this few cores, ten JVMs' optimizing compilers cost a short test more than they save. */
  private static final int FEW_CORES = 4;

  private static final Ports PORTS = new Ports();
  private static final Set<ProcessHandle> OWNED = ConcurrentHashMap.newKeySet();

  static {
    Runtime.getRuntime().addShutdownHook(new Thread(() -> OWNED.forEach(Programs::destroyTree)));
  }

  /** A program in the background, which closing kills. */
  public record Running(Process process, Path log) implements AutoCloseable {
    /** Ends a wait for something that a program which has exited will never do. */
    public void checkAlive() throws IOException {
      if (!process.isAlive()) {
        throw new AssertionError(
            "the program behind %s exited with code %d: %s"
                .formatted(
                    log,
                    process.exitValue(),
                    Files.readAllLines(log).reversed().stream().findFirst().orElse("")));
      }
    }

    @Override
    public void close() {
      destroyTree(process.toHandle());
      process.onExit().join();
    }
  }

  private Programs() {}

  /** Returns the checkout's {@code bin/skerry}, or the one named by {@code -Dskerry.bin}. */
  public static String skerry() {
    String chosen = System.getProperty("skerry.bin");
    if (chosen != null) {
      return chosen;
    }
    for (Path dir = Path.of("").toAbsolutePath(); dir != null; dir = dir.getParent()) {
      if (Files.isExecutable(dir.resolve("bin/skerry"))) {
        return dir.resolve("bin/skerry").toString();
      }
    }
    throw new IllegalStateException("bin/skerry not found: run inside a checkout");
  }

  /** Returns a port that no other test, build or local cluster is given while this JVM lives. */
  public static int freePort() {
    return PORTS.take();
  }

  /** Starts a program, appending all its output to {@code log}. */
  public static Running start(Path log, List<String> command) throws IOException {
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(log.toFile()));
    if (Runtime.getRuntime().availableProcessors() <= FEW_CORES) {
      builder.environment().putIfAbsent("SKERRY_JAVA_OPTS", "-XX:TieredStopAtLevel=1");
    }
    Process process = builder.start();
    own(process.toHandle());
    Logs.watch(log);
    return new Running(process, log);
  }

  /** Runs a program to its end and returns its output. A non-zero exit is an exception. */
  public static String run(String... command) throws IOException, InterruptedException {
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    if (process.waitFor() != 0) {
      throw new IOException(String.join(" ", command) + " failed: " + output);
    }
    return output;
  }

  static void own(ProcessHandle process) {
    OWNED.add(process);
  }

  private static void destroyTree(ProcessHandle process) {
    if (process.isAlive()) {
      List<ProcessHandle> descendants = process.descendants().toList();
      process.destroyForcibly();
      descendants.forEach(ProcessHandle::destroyForcibly);
    }
  }
}
