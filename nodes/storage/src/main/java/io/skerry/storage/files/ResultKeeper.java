package io.skerry.storage.files;

import io.skerry.base.bytes.Slice;
import io.skerry.base.env.Loop;
import io.skerry.base.env.Metrics;
import io.skerry.base.env.ObjectStore;
import io.skerry.base.env.StoreNeed;
import io.skerry.logclient.Checkpoint;
import io.skerry.query.cache.ResultCache;
import io.skerry.query.cache.StoredResults;
import io.skerry.storage.data.RegionData;
import io.skerry.storage.manifest.ObjectKeys;
import io.skerry.storage.services.Services;
import java.io.IOException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a region from being cold on its next leader: it stores at most one object of {@link
 * StoredResults} for each checkpoint, and loads that of a region which comes to this node. In a
 * move the leader also hands its latest straight to the target.
 *
 * <p>Nothing waits for a put, and none is repeated, since a missing object only costs time. The
 * object goes with its checkpoint, so a purge, which brings a new one, reaches it.
 */
public final class ResultKeeper {
  private static final Logger LOG = LoggerFactory.getLogger(ResultKeeper.class);

  /** A panel counts as watched for this fraction of the flush age. */
  private static final int WATCHED_DIVISOR = 2;

  /** The store gets an object with each flush, and another node only with a move. */
  private static final int STORED_BYTES_MAX = 256 << 10;

  private static final int HANDED_BYTES_MAX = 1 << 20;

  /** They wait behind all other calls, so they must leave threads to the reads that fetch. */
  private static final int LOADS_MAX = 16;

  private static final int ROUNDS_PER_FLUSH_AGE = 6;
  private static final int TURNS_PER_ROUND = 61;

  private final Services services;
  private final ResultCache cache;
  private final Janitor janitor;
  private final Metrics.Counter stored;
  private final Metrics.Counter inherited;
  private final SequencedSet<Checkpointer> waiting = new LinkedHashSet<>();

  /** For each region, the checkpoint whose results are in the store or may be. */
  private final Map<Integer, Checkpoint> storedFor = new HashMap<>();

  /** For each region that is moving here, the checkpoint whose results its leader has sent. */
  private final Map<Integer, Checkpoint> handedFor = new HashMap<>();

  private final SequencedMap<Integer, Runnable> unloaded = new LinkedHashMap<>();
  private int loads;
  private @Nullable Checkpointer storing;
  private long lastTurn;

  public ResultKeeper(Services services, ResultCache cache, Janitor janitor) {
    this.services = services;
    this.cache = cache;
    this.janitor = janitor;
    stored = counter("stored");
    inherited = counter("inherited");
    lastTurn = turnNow();
  }

  private Metrics.Counter counter(String action) {
    return services
        .context()
        .metrics()
        .counter(
            "skerry_storage_kept_results_total",
            "Times that a region's cached results were stored for its next leader, or inherited",
            "action",
            action);
  }

  /** Has the results of the region's checkpoint stored, unless they are or there are none. */
  public void offer(Checkpointer region) {
    Checkpoint last = storedFor.get(region.region());
    if (last != null && !last.equals(region.data().checkpoint())) {
      storedFor.remove(region.region());
      ObjectKeys.resultsOf(last).ifPresent(janitor::deleteLater);
    }
    if (isOn() && !storedFor.containsKey(region.region())) {
      waiting.add(region);
      storeNext();
    }
  }

  /**
   * Which regions are to be offered now, since panels may have been opened after their checkpoints.
   * They take turns, or a new panel of the fleet would have every region store at once.
   */
  public Optional<IntPredicate> takeDue() {
    long from = lastTurn;
    lastTurn = turnNow();
    long turns = lastTurn - from;
    return turns == 0
        ? Optional.empty()
        : Optional.of(region -> Math.floorMod(region - from, TURNS_PER_ROUND) < turns);
  }

  private long turnNow() {
    long roundNanos = services.settings().flushAge().toNanos() / ROUNDS_PER_FLUSH_AGE;
    return Math.floorDiv(services.loop().nowNanos(), Math.max(1, roundNanos / TURNS_PER_ROUND));
  }

  /** Whether a put is under way, which a listing may not show yet. */
  boolean isStoring(Checkpointer region) {
    return region.equals(storing);
  }

  public boolean isOn() {
    return services.settings().reads().resultCacheBytes() > 0;
  }

  /**
   * For a region that has come to this node, and has its manifest. It needs none that its last
   * leader has handed over.
   */
  public void load(RegionData data, boolean copyFirst) {
    int region = data.manifest().region();
    Checkpoint checkpoint = data.checkpoint();
    String key = ObjectKeys.resultsOf(checkpoint).orElse(null);
    if (!checkpoint.equals(handedFor.remove(region)) && key != null && isOn()) {
      unloaded.put(region, () -> load(data, checkpoint, () -> fetch(key, copyFirst)));
      loadNext();
    }
  }

  private Optional<StoredResults> fetch(String key, boolean copyFirst) throws IOException {
    Optional<byte[]> copy = copyFirst ? services.files().kept().read(key) : Optional.empty();
    return (copy.isPresent() ? copy : services.context().store().get(key))
        .map(StoredResults::decode);
  }

  /** Whether any that it was asked to load have yet to come. */
  public boolean isLoading() {
    return loads > 0;
  }

  private void loadNext() {
    while (loads < LOADS_MAX && !unloaded.isEmpty()) {
      unloaded.pollFirstEntry().getValue().run();
    }
  }

  private void load(RegionData data, Checkpoint checkpoint, Callable<Optional<StoredResults>> job) {
    int region = data.manifest().region();
    loads++;
    offload(
        data,
        StoreNeed.SPARE.of(job),
        found -> {
          if (found.isPresent()) {
            storedFor.put(region, checkpoint);
            inherit(data, found.get());
          }
        },
        () -> {
          loads--;
          loadNext();
        });
  }

  /** For a region that is about to leave. Calls back only if there are any. */
  public void code(RegionData data, Consumer<Slice> onCoded) {
    codingOf(data, HANDED_BYTES_MAX)
        .ifPresent(job -> offload(data, job::get, coded -> coded.ifPresent(onCoded)));
  }

  /** What another node has {@linkplain #code coded}, unless it is for another checkpoint. */
  public void takeOver(RegionData data, Slice coded) {
    offload(
        data,
        () -> StoredResults.decode(coded.toArray()),
        results -> {
          if (inherit(data, results)) {
            // That node has most likely stored them too.
            storedFor.put(data.manifest().region(), data.checkpoint());
            handedFor.put(data.manifest().region(), data.checkpoint());
          }
        });
  }

  private <T> void offload(RegionData data, Callable<T> job, Consumer<T> onDone) {
    offload(data, job, onDone, () -> {});
  }

  private <T> void offload(RegionData data, Callable<T> job, Consumer<T> onDone, Runnable onEnd) {
    int region = data.manifest().region();
    services
        .loop()
        .offload(
            Loop.Pool.FETCH,
            job,
            result -> {
              onDone.accept(result);
              onEnd.run();
            },
            failure -> {
              LOG.debug("region {}: its results are lost: {}", region, failure.toString());
              onEnd.run();
            });
  }

  private boolean inherit(RegionData data, StoredResults results) {
    int region = data.manifest().region();
    boolean fits =
        data.changes()
            .withCopy(region, data.checkpoint(), copy -> results.addTo(cache, copy))
            .orElse(false);
    if (fits) {
      inherited.increment();
    }
    return fits;
  }

  private void storeNext() {
    while (storing == null && !waiting.isEmpty()) {
      Checkpointer region = waiting.removeFirst();
      Checkpoint checkpoint = region.data().checkpoint();
      if (!region.closed() && !checkpoint.sealed() && !storedFor.containsKey(region.region())) {
        ObjectKeys.resultsOf(checkpoint)
            .ifPresent(
                key ->
                    codingOf(region.data(), STORED_BYTES_MAX)
                        .ifPresent(job -> store(region, key, job)));
      }
    }
  }

  private Optional<Supplier<Optional<Slice>>> codingOf(RegionData data, int bytesMax) {
    long sinceNanos =
        services.loop().nowNanos() - services.settings().flushAge().toNanos() / WATCHED_DIVISOR;
    return data.changes()
        .withCopy(
            data.manifest().region(),
            data.checkpoint(),
            it -> StoredResults.coding(cache, it, sinceNanos, bytesMax))
        .flatMap(job -> job);
  }

  private void store(Checkpointer region, String key, Supplier<Optional<Slice>> coding) {
    storing = region;
    Checkpoint checkpoint = region.data().checkpoint();
    ObjectStore store = services.files().kept().keeping();
    region.upload(
        Loop.Pool.UPLOAD,
        StoreNeed.SPARE.of(
            () -> {
              Optional<Slice> content = coding.get();
              if (content.isPresent()) {
                store.put(key, content.get());
                stored.increment();
              }
              return content.isPresent();
            }),
        mayExist -> onEnded(region, checkpoint, mayExist),
        failure -> {
          LOG.debug("region {}: cannot store {}: {}", region.region(), key, failure.toString());
          onEnded(region, checkpoint, true);
        });
  }

  private void onEnded(Checkpointer region, Checkpoint checkpoint, boolean mayExist) {
    storing = null;
    if (mayExist) {
      storedFor.put(region.region(), checkpoint);
    }
    if (!region.closed() && !checkpoint.equals(region.data().checkpoint())) {
      offer(region);
    }
    storeNext();
  }
}
