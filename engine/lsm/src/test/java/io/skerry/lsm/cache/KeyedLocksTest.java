package io.skerry.lsm.cache;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.FutureTask;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class KeyedLocksTest {
  @Test
  void aFailureOfTheStoreReachesThoseWhoWaitedAndNoOthers() {
    var locks = new KeyedLocks();
    var waiter = new FutureTask<>(() -> locks.inTurn("key", () -> "called the store again"));
    Supplier<String> failsOnceAnotherWaits =
        () -> {
          Thread thread = Thread.ofPlatform().start(waiter);
          while (!waitsForItsTurn(thread)) {
            Thread.onSpinWait();
          }
          throw new UncheckedIOException(new IOException("no answer"));
        };
    assertThatThrownBy(() -> locks.inTurn("key", failsOnceAnotherWaits))
        .isInstanceOf(UncheckedIOException.class);
    assertThatThrownBy(waiter::get).hasRootCauseMessage("no answer");
    assertThat(locks.inTurn("key", () -> "fetched")).isEqualTo("fetched");
  }

  private static boolean waitsForItsTurn(Thread thread) {
    StackTraceElement[] stack = thread.getStackTrace();
    return stack.length > 0
        && stack[0].getMethodName().equals("inTurn")
        && thread.getState() == Thread.State.BLOCKED;
  }
}
