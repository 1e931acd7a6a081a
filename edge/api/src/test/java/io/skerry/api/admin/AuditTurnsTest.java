package io.skerry.api.admin;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;

class AuditTurnsTest {
  private final AuditTurns turns = new AuditTurns();
  private final CompletableFuture<Boolean> storeAnswers = new CompletableFuture<>();
  private final List<String> served = new CopyOnWriteArrayList<>();

  @Test
  void aDbWithAFullQueueCostsAnotherOneTurn() throws Exception {
    List<Future<Boolean>> admitted = new ArrayList<>();
    for (int count = 0; count <= AuditTurns.WAITING_MAX; count++) {
      admitted.add(ask("busy"));
    }
    Future<Boolean> tooMany = ask("busy");
    admitted.add(ask("quiet"));
    storeAnswers.complete(true);

    assertThat(tooMany.get()).isFalse();
    for (Future<Boolean> each : admitted) {
      assertThat(each.get()).isTrue();
    }
    assertThat(served).startsWith("busy", "quiet", "busy");
  }

  /** Returns once the request waits or has ended. */
  private Future<Boolean> ask(String db) throws InterruptedException {
    AuditTurns.Read read =
        () -> {
          served.add(db);
          storeAnswers.join();
        };
    var answer = new FutureTask<>(() -> turns.run(db, read));
    Thread thread = Thread.ofPlatform().daemon().start(answer);
    while (thread.isAlive() && LockSupport.getBlocker(thread) == null) {
      thread.join(1);
    }
    return answer;
  }
}
