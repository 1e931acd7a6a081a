package io.skerry.knownbugs;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.skerry.testkit.Installed;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** One of the scripts that look for a bug on real processes. */
record Script(String name) {
  static final Path ROOT = Path.of("../..").toAbsolutePath().normalize();
  static final Path FOLDER = ROOT.resolve("testing/known-bugs/scripts");

  /** The longest script takes about three minutes. */
  private static final int MAX_MINUTES = 7;

  enum Verdict {
    BUG,
    HOLDS,
    /** The script failed before it could judge, which says nothing of its bug. */
    NONE
  }

  record Run(Verdict verdict, String output) {}

  /** The scripts of one folder. Those of open bugs are in "". */
  static List<Script> in(String folder) throws IOException {
    try (Stream<Path> files = Files.list(FOLDER.resolve(folder))) {
      return files
          .map(file -> FOLDER.relativize(file).toString())
          .filter(file -> file.endsWith(".py") && !file.endsWith("lib.py"))
          .sorted()
          .map(file -> new Script(file.substring(0, file.length() - ".py".length())))
          .toList();
    }
  }

  /**
   * {@code -Dskerry.only=REGEX} chooses among them. Those that fill the machine would starve the
   * other tests, and run only with {@code -Dskerry.full}.
   */
  static List<Script> chosenIn(String folder) throws IOException {
    String only = System.getProperty("skerry.only", ".*");
    List<String> spared =
        Boolean.getBoolean("skerry.full")
            ? List.of()
            : Files.readAllLines(FOLDER.resolve("full-size.txt"));
    return in(folder).stream()
        .filter(script -> script.name().matches(only) && !spared.contains(script.name()))
        .toList();
  }

  /** Skips the calling test on a machine that cannot run the scripts. */
  static void requireMachine() throws IOException, InterruptedException {
    Installed.require(
        "python3",
        "unshare",
        "ip",
        "nft",
        "tc",
        "mkfs.ext4",
        "faketime",
        "minio",
        "prometheus",
        "curl",
        "cc",
        "openssl");
    Process probe = new ProcessBuilder(FOLDER.resolve("probe").toString()).start();
    assumeTrue(probe.waitFor() == 0, "the scripts need root, namespaces and loop devices");
  }

  /** Whether the bug shows only if a race is won, or only on a machine that is slow enough. */
  boolean dependsOnTiming() throws IOException {
    return Files.readAllLines(FOLDER.resolve("timing-decides.txt")).contains(name);
  }

  Run run(Path log) throws IOException, InterruptedException {
    Process process =
        new ProcessBuilder(FOLDER.resolve("run").toString(), file().toString())
            .directory(ROOT.toFile())
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start();
    if (!process.waitFor(MAX_MINUTES, TimeUnit.MINUTES)) {
      // On SIGTERM a script ends the processes that it started.
      process.destroy();
    }
    int code = process.waitFor();
    String output = new String(Files.readAllBytes(log), UTF_8);
    boolean shown = code == 1 && output.lines().anyMatch(line -> line.startsWith("BUG: "));
    return new Run(shown ? Verdict.BUG : code == 0 ? Verdict.HOLDS : Verdict.NONE, output);
  }

  private Path file() {
    return FOLDER.resolve(name + ".py");
  }

  @Override
  public String toString() {
    return name;
  }
}
