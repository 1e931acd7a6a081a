package io.skerry.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.Map;
import org.junit.jupiter.api.Test;

class HelpTest {
  private static String run(int code, String arguments) {
    var text = new StringWriter();
    var out = new PrintWriter(text);
    var command = Main.newCommandLine().setOut(out).setErr(out);
    assertThat(Main.run(command, Map.of(), arguments.split(" "))).as("%s", text).isEqualTo(code);
    return text.toString();
  }

  @Test
  void theCommandPrintsWhatTheFlagDoes() {
    assertThat(run(0, "help")).contains("force-recovery").isEqualTo(run(0, "--help"));
    assertThat(run(0, "help init")).contains("--log-nodes").isEqualTo(run(0, "init --help"));
    assertThat(run(0, "help bench day")).isEqualTo(run(0, "bench day --help"));
  }

  @Test
  void everyKindOfTokenIsNamed() {
    assertThat(run(0, "help gateway")).contains("write|read|backup|admin");
  }

  @Test
  void anUnknownCommandIsNamed() {
    assertThat(run(2, "help nothing")).hasLineCount(1).contains("'nothing'");
    assertThat(run(2, "help bench nothing")).hasLineCount(1).contains("'nothing'");
  }
}
