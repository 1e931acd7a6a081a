package io.skerry.gateway.replicas;

import io.skerry.base.bytes.MalformedException;
import io.skerry.base.cluster.NodeContext;
import io.skerry.base.codec.StoredFormat;
import io.skerry.base.env.Loop;
import io.skerry.base.env.ObjectStore;
import io.skerry.base.format.Since;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The time up to which samples may have been left out before this gateway started, under elections
 * that it does not know. That is no later than its start. So that the backlog of an outage is not
 * all in doubt, gateways also keep one note in the store, a little ahead of what they leave out.
 */
final class Horizon {
  private static final Logger LOG = LoggerFactory.getLogger(Horizon.class);

  private static final String KEY = "cluster/replica-horizon";
  private static final StoredFormat<Note> FORMAT =
      StoredFormat.of("skerry-replica-horizon", 1, Note.class);

  private static final long AHEAD_NANOS = Duration.ofSeconds(10).toNanos();
  private static final Duration RETRY = Duration.ofSeconds(1);

  /** Only a cluster of this level has a replica label. */
  @Since(2)
  record Note(long nanos) {}

  private final Loop loop;
  private final ObjectStore store;
  private volatile long nanos;
  private long leftOutNanos = Long.MIN_VALUE;
  private long notedNanos = Long.MIN_VALUE;
  private boolean busy;

  Horizon(NodeContext context) {
    loop = context.loop();
    store = context.store();
    nanos = TimeUnit.MILLISECONDS.toNanos(loop.wallMillis());
    read();
  }

  /** Any thread may ask. */
  long nanos() {
    return nanos;
  }

  /** Call it on the loop. No write waits for the note, since writes go on without the store. */
  void onLeftOut(long sampleNanos) {
    leftOutNanos = Math.max(leftOutNanos, sampleNanos);
    if (busy || leftOutNanos + AHEAD_NANOS / 2 <= notedNanos) {
      return;
    }
    busy = true;
    long wanted = leftOutNanos + AHEAD_NANOS;
    loop.offload(
        Loop.Pool.IO,
        () -> raiseTo(wanted),
        _ -> {
          notedNanos = wanted;
          noteAgain();
        },
        failure -> retry(failure, this::noteAgain));
  }

  private void noteAgain() {
    busy = false;
    onLeftOut(leftOutNanos);
  }

  private void read() {
    loop.offload(
        Loop.Pool.IO,
        () -> load(Long.MAX_VALUE),
        noted -> nanos = Math.min(nanos, noted),
        failure -> retry(failure, this::read));
  }

  /** Of two gateways that race, either may win: both are a little ahead of recent samples. */
  private long raiseTo(long wanted) throws IOException {
    if (load(Long.MIN_VALUE) < wanted) {
      store.put(KEY, FORMAT.encode(new Note(wanted)));
    }
    return wanted;
  }

  private long load(long ifDamaged) throws IOException {
    try {
      return store.get(KEY).map(FORMAT::decode).map(Note::nanos).orElse(Long.MIN_VALUE);
    } catch (MalformedException _) {
      return ifDamaged;
    }
  }

  private void retry(Throwable failure, Runnable task) {
    LOG.debug("cannot reach {}", KEY, failure);
    loop.after(RETRY, task);
  }
}
