package io.skerry.log.store;

import io.skerry.base.cluster.NodeContext;
import io.skerry.base.env.Loop;
import io.skerry.base.env.Metrics;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the index in proportion to the regions. Each segment gives every region an extent, and a
 * node with more topics keeps more segments, so it would grow with their square.
 *
 * <p>Past a limit the topics take turns, the one that is furthest behind first. A turn joins the
 * topic's share of many files in one of up to a segment's size, as if it had the node to itself.
 * Copies of committed entries may overlap, so a crash at any step is harmless.
 */
final class Merger {
  private static final Logger LOG = LoggerFactory.getLogger(Merger.class);

  /** About the memory of one. No merge is worth its writes while they take less than a segment. */
  private static final int EXTENT_BYTES = 128;

  private static final int MAX_FILES = 256;

  private final NodeContext context;
  private final LogSettings settings;
  private final Catalog catalog;
  private final Metrics.Counter mergedBytes;
  private final Metrics.Gauge extentCount;

  /** By topic, the newest file that has had its turn. */
  private final Map<Integer, StoredFile> doneThrough = new HashMap<>();

  /** Holds what a turn copies. It is reused, or the collector would copy all that too. */
  private final PageBuilder page = new PageBuilder(Integer.MAX_VALUE, Integer.MAX_VALUE);

  private boolean busy;

  Merger(NodeContext context, LogSettings settings, Catalog catalog) {
    this.context = context;
    this.settings = settings;
    this.catalog = catalog;
    Metrics metrics = context.metrics();
    mergedBytes =
        metrics.counter(
            "skerry_log_merged_bytes_total", "Bytes written again to keep the index small");
    extentCount =
        metrics.gauge("skerry_log_extents", "Runs of entries that the index holds in memory");
  }

  /** Begins a turn if one is due. Files up to the horizon are about to go, and are left alone. */
  void tick(Collection<TopicLog> topics, long horizon, DiskSpace room) {
    long extents = 0;
    for (StoredFile file : catalog.files()) {
      extents += file.shared() ? file.extents.size() : 0;
    }
    extentCount.set((double) extents);
    if (busy
        || extents * EXTENT_BYTES <= catalog.segmentBytes()
        || extents
            <= settings.extentsPerRegion() * topics.stream().mapToLong(TopicLog::regionCount).sum()
        || !room.mayRegroup(catalog.segmentBytes())) {
      return;
    }
    topics.stream()
        .min(Comparator.comparing(this::doneThrough, StoredFile.OLDEST_FIRST))
        .ifPresent(log -> takeTurn(log, horizon));
  }

  private StoredFile doneThrough(TopicLog log) {
    return doneThrough.computeIfAbsent(
        log.topic(), _ -> new StoredFile(StoredFile.Kind.JOURNAL, 0, 0));
  }

  private void takeTurn(TopicLog log, long horizon) {
    Predicate<StoredFile> closed =
        file ->
            file.shared()
                && file.generation > horizon
                && file.generation < catalog.imageGeneration()
                && !file.extents.isEmpty();
    StoredFile done = doneThrough(log);
    List<StoredFile> fresh = catalog.files().tailSet(done, false).stream().filter(closed).toList();
    if (fresh.size() <= settings.extentsPerRegion() / 2) {
      return;
    }
    List<Extent> extents = new ArrayList<>();
    Map<StoredFile, Long> shares = new HashMap<>();
    for (RegionIndex region : log.regions()) {
      // What was fetched ahead of the log may yet be cut off.
      long next = log.state().region(region.region()).nextSequence();
      for (Extent extent : region.mergeable()) {
        if (extent.last() < next && closed.test(extent.data)) {
          extents.add(extent);
          shares.merge(extent.data, extent.bytes, Long::sum);
        }
      }
    }
    NavigableSet<StoredFile> chosen = choose(shares, done);
    doneThrough.put(log.topic(), chosen.isEmpty() ? fresh.getLast() : chosen.getLast());
    if (chosen.size() > 1) {
      shares.keySet().retainAll(chosen);
      extents.removeIf(extent -> !shares.containsKey(extent.data));
      start(catalog.describeCopy(chosen.getFirst().generation), extents);
    }
  }

  /**
   * The files after one that is done, and then those before that are no larger than all the rest.
   * So an entry is merged again only into a file of twice the size.
   */
  private NavigableSet<StoredFile> choose(Map<StoredFile, Long> shares, StoredFile done) {
    NavigableMap<StoredFile, Long> inOrder = new TreeMap<>(StoredFile.OLDEST_FIRST);
    inOrder.putAll(shares);
    NavigableSet<StoredFile> chosen = new TreeSet<>(StoredFile.OLDEST_FIRST);
    long bytes = 0;
    for (Map.Entry<StoredFile, Long> share : inOrder.tailMap(done, false).entrySet()) {
      if (chosen.size() == MAX_FILES
          || (bytes > 0 && bytes + share.getValue() > settings.segmentBytes())) {
        break;
      }
      chosen.add(share.getKey());
      bytes += share.getValue();
    }
    for (Map.Entry<StoredFile, Long> share : inOrder.headMap(done, true).reversed().entrySet()) {
      if (share.getValue() > Math.min(bytes, settings.segmentBytes() - bytes)) {
        break;
      }
      chosen.add(share.getKey());
      bytes += share.getValue();
    }
    return chosen;
  }

  private void start(StoredFile file, List<Extent> extents) {
    busy = true;
    Merge merge = new Merge(file, extents);
    context
        .loop()
        .offload(
            Loop.Pool.FLUSH,
            () -> merge.write(context, settings, page),
            layout -> {
              catalog.add(file, layout.size());
              merge.install(layout);
              merge.release();
              mergedBytes.add(layout.size());
              busy = false;
            },
            failure -> {
              LOG.warn("cannot merge into {}: {}", file.name(), failure.toString());
              // It may exist all the same, and is then deleted as garbage.
              catalog.add(file, 0);
              merge.release();
              busy = false;
            });
  }
}
