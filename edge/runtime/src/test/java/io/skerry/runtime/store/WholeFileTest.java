package io.skerry.runtime.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.testkit.Installed;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WholeFileTest {
  @TempDir Path dir;

  @Test
  void aFileMayHaveTheLongestName() throws IOException {
    Path file = dir.resolve("n".repeat(255));
    WholeFile.write(file, out -> out.write("whole".getBytes(UTF_8)));
    assertThat(file).hasContent("whole");
  }

  @Test
  void aFileIsWrittenInAFolderThatCannotBeListed() throws Exception {
    Path file = dir.resolve("f");
    Files.setPosixFilePermissions(dir, PosixFilePermissions.fromString("-wx------"));
    try {
      List<String> command = new ArrayList<>();
      if (Files.isReadable(dir)) {
        // Root has to give up its right to read everything.
        Installed.require("setpriv");
        command.addAll(
            List.of("setpriv", "--inh-caps=-all", "--bounding-set=-dac_override,-dac_read_search"));
      }
      command.addAll(
          List.of(
              Path.of(System.getProperty("java.home"), "bin", "java").toString(),
              "-cp",
              System.getProperty("java.class.path"),
              Writer.class.getName(),
              file.toString()));
      Process writer = new ProcessBuilder(command).redirectErrorStream(true).start();
      String said = new String(writer.getInputStream().readAllBytes(), UTF_8);
      assertThat(writer.waitFor()).as(said).isZero();
    } finally {
      Files.setPosixFilePermissions(dir, PosixFilePermissions.fromString("rwx------"));
    }
    assertThat(file).hasContent("whole");
  }

  static final class Writer {
    private Writer() {}

    public static void main(String[] arguments) throws IOException {
      WholeFile.write(Path.of(arguments[0]), out -> out.write("whole".getBytes(UTF_8)));
    }
  }
}
