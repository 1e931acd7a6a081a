package io.skerry.runtime.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.skerry.base.env.Disk;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class DiskThreadsTest {
  @Test
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aHungCallIsGivenUpAndNoneBeginsUntilItEnds(@TempDir Path dir) throws Exception {
    Disk.Impatient calls = new LocalDisk(dir).newImpatient();
    var thawed = new CompletableFuture<String>();
    assertThatThrownBy(() -> calls.call(thawed::join)).isInstanceOf(InterruptedIOException.class);
    assertThatThrownBy(() -> calls.call(() -> "early")).hasMessageContaining("an earlier call");

    thawed.complete("late");
    String answer = "";
    while (answer.isEmpty()) {
      try {
        answer = calls.call(() -> "well");
      } catch (IOException _) {
        Thread.sleep(1);
      }
    }
    assertThat(answer).isEqualTo("well");
  }
}
