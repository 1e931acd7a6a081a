package io.skerry.storage.census;

import io.skerry.base.cluster.NodeContext;
import io.skerry.base.env.Loop;
import io.skerry.query.node.RegionSource;
import io.skerry.rows.Partitioner;
import io.skerry.series.ScanGuard;
import io.skerry.series.Selection;
import io.skerry.series.SeriesCursor;
import io.skerry.series.SeriesKey;
import io.skerry.series.SeriesSnapshot;
import io.skerry.write.SeriesHashes;
import io.skerry.write.SeriesMessage;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The hashes of the series in the regions that gateways have asked about. A table is read from the
 * region's buffers and files, so a flush, a move or a restart makes no series new.
 */
final class KnownSeries {
  private static final Logger LOG = LoggerFactory.getLogger(KnownSeries.class);

  /** A table is read again after this or up to twice this, and so forgets what has ended. */
  private static final Duration LIFETIME = Duration.ofMinutes(30);

  private static final Duration RETRY_UNREADABLE = Duration.ofSeconds(1);
  private static final Duration RETRY_TOO_LARGE = Duration.ofMinutes(5);

  /** A set that has just grown has about three slots for each hash. */
  private static final int BYTES_PER_HASH = 3 * Long.BYTES;

  /** One region's series, within one epoch. */
  final class Table {
    private final int region;
    private final long epoch;
    private @Nullable LongHashSet hashes;
    private boolean awaited = true;
    private Loop.Timer timer = loop.after(SeriesMessage.PATIENCE, this::stopWaiting);

    private Table(int region, long epoch) {
      this.region = region;
      this.epoch = epoch;
    }

    boolean isLoaded() {
      return hashes != null;
    }

    /** Whether it is being read, and has not been for long. */
    boolean isAwaited() {
      return awaited;
    }

    boolean has(long hash) {
      return hashes != null && hashes.contains(hash);
    }

    void add(long hash) {
      if (hashes != null && hashes.add(hash) && --room < 0) {
        giveUp();
      }
    }

    private void stopWaiting() {
      awaited = false;
      onChange.run();
    }

    @SuppressWarnings("ReferenceEquality")
    private void onRead(Optional<LongHashSet> read) {
      if (tables.get(region) != this) {
        return;
      }
      if (read.isEmpty()) {
        dropAfter(RETRY_UNREADABLE);
      } else {
        hashes = read.get();
        room -= hashes.size();
        dropAfter(LIFETIME.plusMillis(loop.random().nextLong(LIFETIME.toMillis())));
        if (room < 0) {
          giveUp();
        }
      }
      stopWaiting();
    }

    private void giveUp() {
      LOG.warn(
          "new series go uncounted in region {}, as the tables of series are full;"
              + " a larger --write-buffer gives them more room",
          region);
      free();
      dropAfter(RETRY_TOO_LARGE);
    }

    private void dropAfter(Duration delay) {
      timer.cancel();
      timer = loop.after(delay, this::drop);
    }

    private void drop() {
      timer.cancel();
      free();
      tables.remove(region);
    }

    private void free() {
      room += hashes == null ? 0 : hashes.size();
      hashes = null;
    }
  }

  private final Loop loop;
  private final RegionScans scans;
  private final Runnable onChange;
  private final long capacity;
  private final Int2ObjectHashMap<Table> tables = new Int2ObjectHashMap<>();

  /** How many more hashes the tables may hold. */
  private long room;

  /** Calls {@code onChange} when a table is no longer awaited. */
  KnownSeries(NodeContext context, RegionSource regions, long memoryBytes, Runnable onChange) {
    loop = context.loop();
    scans = new RegionScans(loop, regions);
    this.onChange = onChange;
    capacity = memoryBytes / BYTES_PER_HASH;
    room = capacity;
  }

  /** Begins to read the table if there is none, or if the region has since had another leader. */
  Table of(int region, long epoch) {
    Table table = tables.get(region);
    if (table != null && table.epoch >= epoch) {
      return table;
    } else if (table != null) {
      table.drop();
    }
    Table next = new Table(region, epoch);
    tables.put(region, next);
    long sinceNanos = loop.wallMillis() * 1_000_000 - SeriesMessage.WINDOW.toNanos();
    scans.run(region, snapshot -> read(snapshot, sinceNanos), next::onRead);
    return next;
  }

  /** Runs off the loop. It stops at a size that cannot fit. */
  private LongHashSet read(SeriesSnapshot snapshot, long sinceNanos) {
    LongHashSet hashes = new LongHashSet();
    var recent = new Selection(List.of(), sinceNanos, Long.MAX_VALUE, Selection.Need.LABELS);
    try (SeriesCursor series = snapshot.open(recent, ScanGuard.NONE)) {
      while (hashes.size() <= capacity && series.next()) {
        SeriesKey key = series.key();
        long keyHash = Partitioner.hash(key.bytes(), key.offset(), key.length());
        hashes.add(SeriesHashes.ofSeries(keyHash, SeriesHashes.ofName(key.metric())));
      }
    }
    return hashes;
  }
}
