package io.skerry.testkit;

import io.skerry.base.bytes.Slice;
import io.skerry.base.env.LatePuts;
import io.skerry.base.env.ObjectStore;
import java.io.EOFException;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/**
 * The object store. Used directly it never fails. Through a node's context a call can fail, and a
 * change that failed has then happened, will happen within a few seconds, or never does.
 */
public final class SimStore implements ObjectStore {
  private static final long UPLOAD_DEADLINE_NANOS = 30_000_000_000L;

  private static final long LATEST_CHANGE_NANOS = 3_000_000_000L;

  private final SimWorld world;
  private final TreeMap<String, byte[]> objects = new TreeMap<>();
  private final TreeMap<String, Link> links = new TreeMap<>();
  private StoreCapacity capacity = StoreCapacity.unlimited();
  private Consumer<String> watcher = _ -> {};
  private double errorChance;
  private long callNanos;
  private Predicate<String> slowPuts = _ -> false;
  private Duration putDelay = Duration.ZERO;
  private Predicate<String> repeatedPuts = _ -> false;
  private Duration putWindow = Duration.ofNanos(LATEST_CHANGE_NANOS);
  private Predicate<String> failingPuts = _ -> false;
  private Predicate<String> failingGets = _ -> false;
  private ToLongFunction<String> getNanos = _ -> 0;
  private Optional<OldVersions> oldVersions = Optional.empty();

  SimStore(SimWorld world) {
    this.world = world;
  }

  /** The chance that a call fails; 1 for an outage. */
  public void setErrorChance(double probability) {
    errorChance = probability;
  }

  /** Has all hosts' calls share a bounded rate. */
  public void setCapacity(StoreCapacity bounded) {
    capacity = bounded;
  }

  /** Tells of each call that a host makes, as in {@code GET a/b} or {@code LIST a/}. */
  public void watch(Consumer<String> onCall) {
    watcher = onCall;
  }

  /** Whether every call from a host fails. */
  public boolean isAwayFrom(String host) {
    return errorChance == 1 || linkOf(host).cut;
  }

  /** Makes every call from one host fail, or work again. */
  public void cutOff(String host, boolean cut) {
    linkOf(host).cut = cut;
  }

  /** Makes every call from one host wait out its deadline and then fail, or work again. */
  public void silence(String host, boolean silent) {
    linkOf(host).cut = silent;
    linkOf(host).silent = silent;
  }

  /** Makes one host's uploads queue for a link of this speed; 0 for no limit. */
  public void limitUploads(String host, long bytesPerSecond) {
    linkOf(host).bytesPerSecond = bytesPerSecond;
    linkOf(host).freeAtNanos = 0;
  }

  private Link linkOf(String host) {
    return links.computeIfAbsent(host, _ -> new Link());
  }

  private static final class Link {
    boolean cut;
    boolean silent;
    long bytesPerSecond;
    long freeAtNanos;
  }

  /** Makes every get of a matching key fail. */
  public void failGets(Predicate<String> keys) {
    failingGets = keys;
  }

  /** Makes every get of a matching key take this much longer. */
  public void delayGets(Predicate<String> keys, Duration delay) {
    getNanos = key -> keys.test(key) ? delay.toNanos() : 0;
  }

  /** Makes every put of a matching key take this much longer. */
  public void delayPuts(Predicate<String> keys, Duration delay) {
    slowPuts = keys;
    putDelay = delay;
  }

  /** Makes every call take this much longer. The gets of one {@link #getAll} overlap. */
  public void setLatency(Duration latency) {
    callNanos = latency.toNanos();
  }

  /** Makes every put of a matching key fail. */
  public void failPuts(Predicate<String> keys) {
    failingPuts = keys;
  }

  /** Plays a versioned bucket that keeps these. */
  public void setOldVersions(Optional<OldVersions> kept) {
    oldVersions = kept;
  }

  @Override
  public void put(String key, Slice content) {
    objects.put(key, content.toArray());
  }

  @Override
  public boolean putIfAbsent(String key, Slice content) {
    return objects.putIfAbsent(key, content.toArray()) == null;
  }

  @Override
  public Optional<byte[]> get(String key) {
    return Optional.ofNullable(objects.get(key)).map(byte[]::clone);
  }

  @Override
  public byte[] getRange(String key, long offset, int length) throws IOException {
    byte[] object = objects.get(key);
    if (object == null) {
      throw new NoSuchFileException(key);
    }
    if (offset + length > object.length) {
      throw new EOFException(key);
    }
    return Arrays.copyOfRange(object, (int) offset, (int) offset + length);
  }

  @Override
  public List<String> list(String prefix) {
    return List.copyOf(objects.subMap(prefix, prefix + Character.MAX_VALUE).keySet());
  }

  @Override
  public void delete(String key) {
    objects.remove(key);
  }

  /** A separate store that starts with the same objects. */
  public SimStore copy() {
    SimStore copy = new SimStore(world);
    copy.objects.putAll(objects);
    return copy;
  }

  /** Has clients say that they needed a second attempt to put these keys. */
  public void setRepeatedPuts(Predicate<String> keys) {
    repeatedPuts = keys;
  }

  /** Has the processes that start from now on expect a put to land this late. */
  public void setPutWindow(Duration window) {
    putWindow = window;
  }

  ObjectStore openFor(SimProcess process) {
    return new Client(process);
  }

  private final class Client implements ObjectStore {
    private final SimProcess process;
    private final Link link;
    private final LatePuts latePuts = new LatePuts(putWindow);

    Client(SimProcess process) {
      this.process = process;
      link = linkOf(process.host().id());
    }

    @Override
    public Optional<OldVersions> oldVersions(List<String> prefixes) {
      return oldVersions;
    }

    @Override
    public LatePuts latePuts() {
      return latePuts;
    }

    private void awaitService(String call) throws IOException {
      process.beforeBlockingCall();
      watcher.accept(call);
      if (!link.cut) {
        process.prolongJob(
            capacity
                .book(world.nowNanos())
                .orElseThrow(() -> new IOException("the simulated store asks for fewer calls")));
      }
      process.addToJob(link.silent ? UPLOAD_DEADLINE_NANOS : callNanos);
    }

    private void beforeRead(String call) throws IOException {
      awaitService(call);
      if (link.cut || world.chance(errorChance)) {
        throw new IOException("the simulated store failed");
      }
    }

    private boolean change(String call, boolean doomed, BooleanSupplier change) throws IOException {
      awaitService(call);
      if (!doomed && !link.cut && !world.chance(errorChance)) {
        return change.getAsBoolean();
      }
      Runnable unseen =
          () -> {
            boolean _ = change.getAsBoolean();
          };
      switch (world.random().nextInt(4)) {
        case 0 -> unseen.run();
        case 1 -> world.schedule(world.random().nextLong(LATEST_CHANGE_NANOS), unseen);
        default -> {}
      }
      throw new IOException("the simulated store failed, with an unknown outcome");
    }

    @Override
    public void put(String key, Slice content) throws IOException {
      latePuts.track(
          key,
          onUnanswered -> {
            boolean answered = false;
            try {
              upload(key, content);
              answered = !repeatedPuts.test(key);
              return key;
            } finally {
              if (!answered) {
                onUnanswered.run();
              }
            }
          });
    }

    private void upload(String key, Slice content) throws IOException {
      byte[] copy = content.toArray();
      if (link.bytesPerSecond > 0) {
        long nanos = copy.length * 1_000_000_000L / link.bytesPerSecond;
        long waitNanos = Math.max(0, link.freeAtNanos - world.nowNanos()) + nanos;
        link.freeAtNanos = world.nowNanos() + Math.min(waitNanos, UPLOAD_DEADLINE_NANOS);
        process.prolongJob(link.freeAtNanos - world.nowNanos());
        if (waitNanos > UPLOAD_DEADLINE_NANOS) {
          throw new InterruptedIOException("the simulated upload timed out");
        }
      }
      if (slowPuts.test(key)) {
        process.prolongJob(putDelay.toNanos());
      }
      change("PUT " + key, failingPuts.test(key), () -> objects.put(key, copy) == null);
    }

    @Override
    public boolean putIfAbsent(String key, Slice content) throws IOException {
      byte[] copy = content.toArray();
      return change(
          "PUT " + key, failingPuts.test(key), () -> objects.putIfAbsent(key, copy) == null);
    }

    @Override
    public void delete(String key) throws IOException {
      change("DELETE " + key, false, () -> objects.remove(key) != null);
    }

    /** Last first, since a caller may count on no order. */
    @Override
    public void deleteAll(List<String> keys) throws IOException {
      ObjectStore.super.deleteAll(keys.reversed());
    }

    @Override
    public Optional<byte[]> get(String key) throws IOException {
      beforeGet(key);
      return SimStore.this.get(key);
    }

    private void beforeGet(String key) throws IOException {
      beforeRead("GET " + key);
      if (failingGets.test(key)) {
        throw new IOException("the simulated store cannot read " + key);
      }
      process.prolongJob(getNanos.applyAsLong(key));
    }

    @Override
    public Map<String, byte[]> getAll(Collection<String> keys) throws IOException {
      Map<String, byte[]> found = ObjectStore.super.getAll(keys);
      process.addToJob(-callNanos * Math.max(0, keys.size() - 1));
      return found;
    }

    @Override
    public byte[] getRange(String key, long offset, int length) throws IOException {
      beforeGet(key);
      return SimStore.this.getRange(key, offset, length);
    }

    @Override
    public List<String> list(String prefix) throws IOException {
      beforeRead("LIST " + prefix);
      return SimStore.this.list(prefix);
    }
  }
}
