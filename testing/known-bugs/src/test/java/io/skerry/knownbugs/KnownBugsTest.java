package io.skerry.knownbugs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import io.skerry.knownbugs.Script.Run;
import io.skerry.knownbugs.Script.Verdict;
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
 * The tests that are expected to fail: each script must still find its bug. A fix moves the script
 * to {@link KeptPromisesTest}, and takes its line out of the known issues.
 */
@Execution(ExecutionMode.CONCURRENT)
class KnownBugsTest {
  /** One run that shows a bug proves it, and one that misses it proves nothing. */
  private static final int TRIES = 3;

  @BeforeAll
  static void needsRootAndPrograms() throws Exception {
    Script.requireMachine();
  }

  static List<Script> scripts() throws IOException {
    return Script.chosenIn("");
  }

  @ParameterizedTest(name = "{0}", allowZeroInvocations = true)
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
