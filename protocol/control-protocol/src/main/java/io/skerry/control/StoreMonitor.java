package io.skerry.control;

import io.skerry.base.bytes.Slice;
import io.skerry.base.cluster.NodeContext;
import io.skerry.base.env.LatePuts;
import io.skerry.base.env.Loop;
import io.skerry.base.env.ObjectStore;
import io.skerry.control.wire.ControlMessage;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * Measures how a storage node or a controller fares with the object store. It only raises a
 * suspicion and runs probes: whether the node or the store is at fault is for the controller to
 * say, which can compare nodes. A node whose calls succeed in good time sends no probe.
 */
public final class StoreMonitor {
  /** The size of a probe. An upload counts as one probe, or as many as it is large. */
  public static final int PROBE_BYTES = 256 << 10;

  private static final long LONG_WAIT_NANOS = 2_000_000_000L;
  private static final long SLOW_PROBE_NANOS = 1_000_000_000L;

  /** So that hours of good service do not hide a link that has just gone bad. */
  private static final long WINDOW_NANOS = 30_000_000_000L;

  private final NodeContext context;
  private final Loop loop;
  private final AtomicLong startedBytes = new AtomicLong();
  private final AtomicLong endedBytes = new AtomicLong();
  private volatile boolean failed;
  private boolean probing;
  private boolean probeWasSlow;
  private boolean waiting;
  private long waitingSinceNanos;
  private long windowSinceNanos;
  private long endedBeforeWindow;
  private long endedAtLastBeat;

  public StoreMonitor(NodeContext context) {
    this.context = context;
    loop = context.loop();
  }

  /** The node's context, with a store whose calls are measured. */
  public NodeContext monitoredContext() {
    return context.withStore(new Monitored());
  }

  /** Call at each heartbeat, saying whether flushes or openings are waiting for the store. */
  void beat(boolean nowWaiting) {
    long now = loop.nowNanos();
    long ended = endedBytes.get();
    if (!waiting) {
      waitingSinceNanos = now;
    }
    // A window begins only as an upload ends, or one long upload would look quick in each.
    if (!waiting || (now - windowSinceNanos > WINDOW_NANOS && ended > endedAtLastBeat)) {
      windowSinceNanos = now;
      endedBeforeWindow = endedAtLastBeat;
    }
    endedAtLastBeat = ended;
    waiting = nowWaiting;
  }

  /** Whether a call has failed since the last good probe, or the store keeps the node waiting. */
  public boolean troubled() {
    return failed || probeWasSlow || waitingLong();
  }

  /**
   * While work has been waiting, the time spent for each probe's worth of uploads; otherwise 0.
   * Uploads under way count as done, so the link is at least this slow.
   */
  long uploadMicros() {
    long probes = Math.max(1, (startedBytes.get() - endedBeforeWindow) / PROBE_BYTES);
    return waitingLong() ? (loop.nowNanos() - windowSinceNanos) / probes / 1_000 : 0;
  }

  private boolean waitingLong() {
    return waiting && loop.nowNanos() - waitingSinceNanos >= LONG_WAIT_NANOS;
  }

  /** Uploads an object and reads some back. If the last probe is still out, there is no answer. */
  public void probe(long round, Consumer<ControlMessage.StoreProbed> onDone) {
    if (probing) {
      return;
    }
    probing = true;
    long startNanos = loop.nowNanos();
    String node = context.self().id();
    Consumer<String> finish =
        failure -> {
          long nanos = loop.nowNanos() - startNanos;
          probing = false;
          failed = !failure.isEmpty();
          probeWasSlow = nanos > SLOW_PROBE_NANOS;
          onDone.accept(new ControlMessage.StoreProbed(node, round, nanos / 1_000, failure));
        };
    ObjectStore store = new Monitored();
    loop.offload(
        Loop.Pool.IO,
        () -> {
          store.put(ObjectStore.PROBES + node, Slice.of(new byte[PROBE_BYTES]));
          return store.getRange(ObjectStore.PROBES + node, 0, 1);
        },
        _ -> finish.accept(""),
        failure -> finish.accept(failure.toString()));
  }

  private interface Call<T> {
    T run() throws IOException;
  }

  private final class Monitored implements ObjectStore {
    private final ObjectStore store = context.store();

    private <T> T watch(Call<T> call) throws IOException {
      try {
        return call.run();
      } catch (IOException failure) {
        failed = true;
        throw failure;
      }
    }

    @Override
    public void put(String key, Slice content) throws IOException {
      int bytes = Math.max(PROBE_BYTES, content.length());
      startedBytes.addAndGet(bytes);
      try {
        watch(
            () -> {
              store.put(key, content);
              return key;
            });
      } finally {
        endedBytes.addAndGet(bytes);
      }
    }

    @Override
    public Optional<byte[]> get(String key) throws IOException {
      return watch(() -> store.get(key));
    }

    @Override
    public Map<String, byte[]> getAll(Collection<String> keys) throws IOException {
      return watch(() -> store.getAll(keys));
    }

    @Override
    public byte[] getRange(String key, long offset, int length) throws IOException {
      return watch(() -> store.getRange(key, offset, length));
    }

    @Override
    public boolean putIfAbsent(String key, Slice content) throws IOException {
      return watch(() -> store.putIfAbsent(key, content));
    }

    @Override
    public List<String> list(String prefix) throws IOException {
      return watch(() -> store.list(prefix));
    }

    @Override
    public void delete(String key) throws IOException {
      store.delete(key);
    }

    @Override
    public Optional<OldVersions> oldVersions(List<String> prefixes) throws IOException {
      return store.oldVersions(prefixes);
    }

    @Override
    public LatePuts latePuts() {
      return store.latePuts();
    }

    @Override
    public void clearUploads() throws IOException {
      store.clearUploads();
    }

    @Override
    public void deleteAll(List<String> keys) throws IOException {
      store.deleteAll(keys);
    }
  }
}
