package io.skerry.knownbugs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.skerry.knownbugs.Script.Run;
import io.skerry.knownbugs.Script.Verdict;
import io.skerry.testkit.Installed;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * The tests that are expected to fail: each script must still find its bug. A fix replaces the
 * script by an ordinary test, and takes its line out of the README's known issues.
 */
@Execution(ExecutionMode.CONCURRENT)
class KnownBugsTest {
  /** One run that shows a bug proves it, and one that misses it proves nothing. */
  private static final int TRIES = 3;

  @BeforeAll
  static void needsRootAndPrograms() throws Exception {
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
    Process probe = new ProcessBuilder(Script.FOLDER.resolve("probe").toString()).start();
    assumeTrue(probe.waitFor() == 0, "the scripts need root, namespaces and loop devices");
  }

  /** {@code -Dskerry.only=REGEX} chooses among them. */
  static List<Script> scripts() throws IOException {
    String only = System.getProperty("skerry.only", ".*");
    return Script.all().stream().filter(script -> script.name().matches(only)).toList();
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("scripts")
  void stillShows(Script script, @TempDir Path dir) throws Exception {
    Run run;
    int tries = 0;
    boolean held = false;
    do {
      run = script.run(dir.resolve("output"));
      System.out.printf("%s: %s%n", script, run.output().lines().reduce("", (_, last) -> last));
      held |= run.verdict() == Verdict.HOLDS;
    } while (run.verdict() != Verdict.BUG && ++tries < TRIES);

    assumeFalse(
        run.verdict() != Verdict.BUG && held && script.dependsOnTiming(),
        script + " missed its moment on this machine");
    assertThat(run.verdict())
        .as("%s, whose last run printed:%n%s", script, run.output())
        .isEqualTo(Verdict.BUG);
  }
}
