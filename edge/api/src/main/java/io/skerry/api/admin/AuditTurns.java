package io.skerry.api.admin;

import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/** One request reads the audit at a time. Each db has its own queue, and their heads take turns. */
final class AuditTurns {
  interface Read {
    void run() throws IOException;
  }

  static final int WAITING_MAX = 64;
  private static final long WAIT_SECONDS = Duration.ofMinutes(1).toSeconds();

  /** Only the tokens name dbs, so requests cannot grow it. */
  private final Map<String, Semaphore> heads = new ConcurrentHashMap<>();

  private final Semaphore turn = new Semaphore(1, true);

  /** Blocks. Returns false if the db's queue is full, or the turn does not come in time. */
  boolean run(String db, Read read) throws IOException, InterruptedException {
    Semaphore head = heads.computeIfAbsent(db, _ -> new Semaphore(1, true));
    if (head.getQueueLength() >= WAITING_MAX || !head.tryAcquire(WAIT_SECONDS, TimeUnit.SECONDS)) {
      return false;
    }
    try {
      if (!turn.tryAcquire(WAIT_SECONDS, TimeUnit.SECONDS)) {
        return false;
      }
      try {
        read.run();
        return true;
      } finally {
        turn.release();
      }
    } finally {
      head.release();
    }
  }
}
