package io.skerry.testkit;

import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.Assumptions;

/** The outside programs that tests need. */
public final class Installed {
  private Installed() {}

  /** Skips the test if a program is not on the path. With {@code CI=true} it fails instead. */
  public static void require(String... programs) {
    for (String program : programs) {
      if (Arrays.stream(System.getenv("PATH").split(File.pathSeparator, -1))
          .noneMatch(folder -> Files.isExecutable(Path.of(folder, program)))) {
        skipOutsideCi(program + " is not installed");
      }
    }
  }

  /** Skips the test for something that it lacks. With {@code CI=true} it fails instead. */
  public static void skipOutsideCi(String cause) {
    if (Boolean.parseBoolean(System.getenv("CI"))) {
      throw new AssertionError(cause + ", and CI must run every test: add it to .ci/run");
    }
    Assumptions.abort(cause);
  }
}
