package io.skerry.knownbugs;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.knownbugs.Script.Run;
import io.skerry.knownbugs.Script.Verdict;
import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The scripts that must hold: those of fixed bugs, and those of what a stated limit promises. */
@Execution(ExecutionMode.CONCURRENT)
class KeptPromisesTest {
  /** Only a run that broke before it could judge is repeated. One that shows a bug is final. */
  private static final int TRIES = 2;

  @BeforeAll
  static void needsRootAndPrograms() throws Exception {
    Script.requireMachine();
  }

  static Stream<Script> scripts() throws IOException {
    return Stream.concat(Script.chosenIn("fixed").stream(), Script.chosenIn("limits").stream());
  }

  @ParameterizedTest(name = "{0}", allowZeroInvocations = true)
  @MethodSource("scripts")
  void holds(Script script, @TempDir Path dir) throws Exception {
    Run run;
    int tries = 0;
    do {
      run = script.run(dir.resolve("output"));
    } while (run.verdict() == Verdict.NONE && ++tries < TRIES);

    assertThat(run.verdict())
        .as("%s, which printed:%n%s", script, run.output())
        .isEqualTo(Verdict.HOLDS);
  }
}
