package io.skerry.systemtests.faults;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.testkit.Installed;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.util.List;
import java.util.stream.Stream;

/** The last release, which is built from the history on first use. */
public final class PreviousRelease {
  private static final int NO_HISTORY = 3;

  private PreviousRelease() {}

  /** Its {@code bin/skerry}, or that of the release at a commit. */
  public static String launcher(String... commit) throws IOException, InterruptedException {
    List<String> command =
        Stream.concat(Stream.of("./previous-release"), Stream.of(commit)).toList();
    Process build = new ProcessBuilder(command).redirectError(Redirect.INHERIT).start();
    String launcher = new String(build.getInputStream().readAllBytes(), UTF_8).strip();
    if (build.waitFor() == NO_HISTORY) {
      Installed.skipOutsideCi("the previous release is not in this checkout's history");
    }
    assertThat(build.exitValue()).isZero();
    return launcher;
  }
}
