package io.skerry.systemtests.harness;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.skerry.bench.store.ClusterFile;
import io.skerry.bench.store.StoreClient;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** One node of a {@link LocalCluster}, across its restarts. */
public final class NodeProcess {
  /** A launcher. The loader expands {@code $LIB}. Timers keep the true monotonic clock. */
  public static final List<String> TEN_YEARS_AHEAD =
      List.of(
          "env",
          "LD_PRELOAD=/usr/$LIB/faketime/libfaketimeMT.so.1",
          "FAKETIME=+10y",
          "FAKETIME_DONT_FAKE_MONOTONIC=1",
          "FAKETIME_FORCE_MONOTONIC_FIX=0");

  private final ClusterFile.Node node;
  private final Path log;
  private final StoreClient client;
  private volatile Path dir;
  private volatile ProcessHandle process;
  private volatile List<String> launcher = List.of();
  private volatile List<String> program;

  NodeProcess(ClusterFile.Node node, Path log) {
    this.node = node;
    this.log = log;
    this.program = node.command();
    this.dir = Path.of(node.dir());
    this.client = new StoreClient(List.of(node.url()), null);
    this.process = ProcessHandle.of(node.pid()).orElseThrow();
    Programs.own(process);
    Logs.watch(dir.resolveSibling("logs").resolve(id() + ".log"));
  }

  public String id() {
    return node.id();
  }

  public String role() {
    return node.role();
  }

  public URI url() {
    return node.url();
  }

  public Path dir() {
    return dir;
  }

  /** What the node has printed since it was first restarted. */
  public String output() throws IOException {
    return Files.readString(log);
  }

  public long pid() {
    return process.pid();
  }

  public boolean isAlive() {
    return process.isAlive();
  }

  /** Sends SIGKILL, and waits until the process is gone. */
  public void kill() throws InterruptedException {
    process.destroyForcibly();
    awaitExit();
  }

  /** Sends SIGTERM, and waits until the process is gone. */
  public void terminate() throws InterruptedException {
    process.destroy();
    awaitExit();
  }

  /** Sends SIGTERM without waiting. */
  public void sendTerminate() {
    process.destroy();
  }

  /** Sends SIGKILL without waiting, so that several nodes can die at one instant. */
  public void sendKill() {
    process.destroyForcibly();
  }

  private void awaitExit() throws InterruptedException {
    Await.until(id() + " has exited", () -> !process.isAlive());
  }

  public void freeze() throws IOException, InterruptedException {
    Programs.run("sh", "-c", "kill -STOP " + pid());
  }

  public void thaw() throws IOException, InterruptedException {
    Programs.run("sh", "-c", "kill -CONT " + pid());
  }

  /** Puts a command that ends by executing its arguments in front of later starts. */
  public void launchThrough(List<String> launcher) {
    this.launcher = List.copyOf(launcher);
  }

  /** Makes later starts use the {@code bin/skerry} of any release, with the same options. */
  public void useRelease(String skerry) {
    Stream<String> arguments = node.command().stream().dropWhile(word -> !word.equals(role()));
    program = Stream.concat(Stream.of(skerry), arguments).toList();
  }

  /** Makes later starts use another directory. */
  public void useDirectory(Path directory) {
    dir = directory;
  }

  /** Starts the stopped node again, with any further options, and returns at once. */
  public void start(String... options) throws IOException {
    startInstead(Stream.concat(command().stream(), Stream.of(options)).toList());
  }

  /** Starts the stopped node with a variation of its {@link #command}, this once. */
  public void startInstead(List<String> command) throws IOException {
    process = Programs.start(log, command).process().toHandle();
  }

  /** The command that {@link #start} runs. */
  public List<String> command() {
    return Stream.concat(launcher.stream(), program.stream())
        .map(word -> word.equals(node.dir()) ? dir.toString() : word)
        .toList();
  }

  public void awaitReady() throws InterruptedException {
    Await.until(
        id() + " is ready",
        () -> {
          if (!isAlive()) {
            throw new AssertionError(id() + " has exited by itself: see the logs near " + log);
          }
          client.open("GET", "/ready").close();
          return true;
        });
  }

  /** Deletes the stopped node's directory. */
  public void wipe() throws IOException, InterruptedException {
    Programs.run("rm", "-rf", dir.toString());
  }

  /** Copies the directory as it is at one instant, for {@link #rollBack}. */
  public void snapshot() throws IOException, InterruptedException {
    // Or the copy would go inside an unused earlier one, which a rollback would then bring back.
    Programs.run("rm", "-rf", dir + ".old");
    freeze();
    try {
      Programs.run("cp", "-a", dir.toString(), dir + ".old");
    } finally {
      thaw();
    }
  }

  /** Replaces the stopped node's directory with the last {@link #snapshot}. */
  public void rollBack() throws IOException, InterruptedException {
    wipe();
    Programs.run("mv", dir + ".old", dir.toString());
  }

  /** One answer of {@code /metrics}. */
  public record Scrape(String text) {
    /** Adds up the samples whose lines start with {@code prefix}. */
    public double sum(String prefix) {
      return text.lines()
          .filter(line -> line.startsWith(prefix))
          .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' ') + 1)))
          .sum();
    }
  }

  public Scrape scrape() throws IOException {
    try (InputStream body = client.open("GET", "/metrics")) {
      return new Scrape(new String(body.readAllBytes(), UTF_8));
    }
  }

  /** Returns the {@linkplain Scrape#sum sum} of some samples of a new scrape. */
  public double metric(String prefix) throws IOException {
    return scrape().sum(prefix);
  }

  @Override
  public String toString() {
    return role() + " " + id();
  }
}
