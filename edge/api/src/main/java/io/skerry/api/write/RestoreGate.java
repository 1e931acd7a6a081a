package io.skerry.api.write;

import io.skerry.base.env.ObjectStore;
import io.skerry.base.env.StoreNeed;
import io.skerry.runtime.http.HttpException;
import io.skerry.runtime.http.HttpExchange;
import io.skerry.series.retention.RestoredWrites;
import java.io.IOException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Lets {@link RestoredWrites} in, unless a delete has overtaken them. */
final class RestoreGate {
  private static final Logger LOG = LoggerFactory.getLogger(RestoreGate.class);

  /** So many may wait for the store, with their rows. */
  private static final int WAITING_MAX = 16;

  private final ObjectStore store;
  private final Semaphore waiting = new Semaphore(WAITING_MAX);

  RestoreGate(ObjectStore store) {
    this.store = store;
  }

  /** Null for an import that is no restore's. */
  @Nullable Passage passageOf(HttpExchange exchange) {
    String id = exchange.parameter(RestoredWrites.PARAMETER);
    if (id == null) {
      return null;
    } else if (!id.matches("[0-9]{1,18}")) {
      throw new HttpException(400, RestoredWrites.PARAMETER + " must be the id of a delete, or 0");
    }
    return new Passage(
        RestoredWrites.sign(Long.parseLong(id), ThreadLocalRandom.current().nextLong()));
  }

  /** One write's. */
  final class Passage {
    private final String sign;
    private volatile boolean signed;

    private Passage(String sign) {
      this.sign = sign;
    }

    /** On another thread, has the write sent or else answers it. */
    void enter(HttpExchange exchange, Style style, Runnable send) {
      if (waiting.tryAcquire()) {
        Thread.ofVirtual().name("restored-write").start(() -> pass(exchange, style, send));
      } else {
        Answer.refuse(exchange, style, WAITING_MAX + " writes of restores wait for the store");
      }
    }

    private void pass(HttpExchange exchange, Style style, Runnable send) {
      signed = true;
      try {
        if (StoreNeed.READ.run(() -> RestoredWrites.begin(store, sign))) {
          send.run();
        } else {
          style.failed(exchange, 409, "nothing was stored, since there has been a later delete");
        }
      } catch (IOException | RuntimeException failure) {
        Answer.refuse(exchange, style, "cannot look for later deletes: " + failure.getMessage());
      } finally {
        waiting.release();
      }
    }

    /** For when the write is stored, or never will be. Any thread may call it. */
    void leave() {
      if (signed) {
        Thread.ofVirtual().name("restored-write").start(this::removeSign);
      }
    }

    private void removeSign() {
      try {
        store.delete(sign);
      } catch (IOException | RuntimeException failure) {
        LOG.warn("cannot delete {}, so the next delete waits: {}", sign, failure.toString());
      }
    }
  }
}
