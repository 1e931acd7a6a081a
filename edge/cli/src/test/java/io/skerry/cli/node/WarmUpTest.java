package io.skerry.cli.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WarmUpTest {
  @Test
  void theJvmCanBeToldToDropItsDirectives() {
    assertThatNoException().isThrownBy(WarmUp::dropDirectives);
  }

  /** Neither the options nor the log's format are promised to stay from one JDK to the next. */
  @Test
  void theJvmTakesTheOptionsAndLogsClassesThatCanBeFoundByName(@TempDir Path directory)
      throws Exception {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(new JvmOptions().forNode(new StorageOptions(), JvmOptions.Machine.CROWDED));
    command.addAll(WarmUp.compilingOptions(Path.of("classes")));
    Path directives = Files.writeString(directory.resolve("directives"), WarmUp.DIRECTIVES);
    command.add("-XX:CompilerDirectivesFile=" + directives);
    command.addAll(List.of(WarmUp.LOG_CLASSES, "-version"));
    Process java = new ProcessBuilder(command).redirectErrorStream(true).start();
    String log = new String(java.getInputStream().readAllBytes(), UTF_8);
    assertThat(java.waitFor()).as(log).isZero();

    List<String> classes = WarmUp.classesIn(log);
    assertThat(classes).containsSubsequence("java.lang.Object", "java.util.HashMap");
    for (String name : classes) {
      assertThat(Class.forName(name, false, null).getName()).isEqualTo(name);
    }
  }
}
