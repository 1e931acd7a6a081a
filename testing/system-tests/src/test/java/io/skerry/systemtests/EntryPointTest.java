package io.skerry.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.skerry.systemtests.harness.Await;
import io.skerry.systemtests.harness.Programs;
import io.skerry.testkit.Installed;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.json.JsonMapper;

/** Runs the image's entry point as PID 1, as a container does. */
class EntryPointTest {
  private static final String UNSHARE = "unshare --map-root-user --pid --fork --kill-child";

  @Test
  void sigtermEndsANodeThatIsStillStarting(@TempDir Path dir) throws Exception {
    Installed.require("unshare", "tini");
    assumeTrue(
        new ProcessBuilder("sh", "-c", UNSHARE + " true").start().waitFor() == 0,
        "it needs namespaces");
    String store = "--store=" + dir.resolve("store");
    Programs.run(Programs.skerry(), "init", store, "--log-nodes=l1,l2,l3");
    String dockerfile = Files.readString(Path.of("../../Dockerfile"));
    String entryPoint = dockerfile.replaceFirst("(?s).*\\nENTRYPOINT ([^\\n]*).*", "$1");
    List<String> command = new ArrayList<>(List.of(UNSHARE.split(" ")));
    for (String word : JsonMapper.shared().readValue(entryPoint, String[].class)) {
      command.add(word.equals("skerry") ? Programs.skerry() : word);
    }
    command.addAll(List.of("gateway", "--id=g1", "--small", store, "--dir=" + dir.resolve("g1")));
    command.add("--listen=127.0.0.1:" + Programs.freePort());

    try (Programs.Running container = Programs.start(dir.resolve("g1.log"), command)) {
      Process process = container.process();
      Await.until("PID 1 has a child", () -> process.descendants().count() > 1);
      process.children().forEach(ProcessHandle::destroy);
      assertThat(process.waitFor(30, TimeUnit.SECONDS)).as("it has ended").isTrue();
      assertThat(process.exitValue()).isEqualTo(143);
    }
  }
}
