package io.skerry.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.cli.node.Hangup;
import java.io.IOException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class HangupTest {
  private static final int CAUGHT = 42;

  @Test
  void aProcessThatStartsWithTheSignalIgnoredStillCatchesIt() throws Exception {
    Process process =
        new ProcessBuilder(
                "nohup",
                ProcessHandle.current().info().command().orElseThrow(),
                "--enable-native-access=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                SignalsItself.class.getName())
            .start();
    assertThat(process.waitFor()).isEqualTo(CAUGHT);
  }

  static final class SignalsItself {
    private SignalsItself() {}

    static void main() throws IOException, InterruptedException {
      CountDownLatch caught = new CountDownLatch(1);
      Hangup.handle(caught::countDown);
      new ProcessBuilder("sh", "-c", "kill -HUP " + ProcessHandle.current().pid()).start();
      Runtime.getRuntime().halt(caught.await(30, TimeUnit.SECONDS) ? CAUGHT : 1);
    }
  }
}
