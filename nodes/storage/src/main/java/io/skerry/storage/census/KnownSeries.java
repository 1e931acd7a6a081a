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
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The hashes of the series in the regions that gateways have asked about. A table is read from the
 * region's buffers and files, so a flush, a move or a restart makes no series new.
 */
final class KnownSeries {
  /** A table is read again after this or up to twice this, and so forgets what has ended. */
  private static final Duration LIFETIME = Duration.ofMinutes(30);

  private static final Duration RETRY_UNREADABLE = Duration.ofSeconds(1);

  private static final int BYTES_PER_HASH = HashFilter.WORDS_PER_HASH * Long.BYTES;

  /** Growing or halving a table holds up the loop, for some milliseconds at this size. */
  private static final int TABLE_HASHES_MAX = 1 << 19;

  /** One region's series, within one epoch. */
  final class Table {
    private final int region;
    private final long epoch;
    private @Nullable HashFilter hashes;
    private boolean awaited = true;
    private Loop.Timer timer = loop.after(SeriesMessage.PATIENCE, this::stopWaiting);

    private Table(int region, long epoch) {
      this.region = region;
      this.epoch = epoch;
    }

    /** Null until it has been read. */
    @Nullable HashFilter hashes() {
      return hashes;
    }

    /** Whether it is being read, and has not been for long. */
    boolean isAwaited() {
      return awaited;
    }

    void add(long hash) {
      if (hashes != null && hashes.add(hash)) {
        take(1);
        if (hashes.size() > tableCapacity) {
          halve(hashes);
        }
      }
    }

    private void stopWaiting() {
      awaited = false;
      onChange.run();
    }

    @SuppressWarnings("ReferenceEquality")
    private void onRead(Optional<HashFilter> read) {
      if (tables.get(region) != this) {
        return;
      }
      if (read.isEmpty()) {
        dropAfter(RETRY_UNREADABLE);
      } else {
        hashes = read.get();
        take(hashes.size());
        dropAfter(LIFETIME.plusMillis(loop.random().nextLong(LIFETIME.toMillis())));
      }
      stopWaiting();
    }

    private void dropAfter(Duration delay) {
      timer.cancel();
      timer = loop.after(delay, this::drop);
    }

    private void drop() {
      timer.cancel();
      room += hashes == null ? 0 : hashes.size();
      tables.remove(region);
    }
  }

  private final Loop loop;
  private final RegionScans scans;
  private final Runnable onChange;
  private final long tableCapacity;
  private final Int2ObjectHashMap<Table> tables = new Int2ObjectHashMap<>();

  /** How many more hashes the tables may hold. */
  private long room;

  /** Calls {@code onChange} when a table is no longer awaited. */
  KnownSeries(NodeContext context, RegionSource regions, long memoryBytes, Runnable onChange) {
    loop = context.loop();
    scans = new RegionScans(loop, regions);
    this.onChange = onChange;
    room = memoryBytes / BYTES_PER_HASH;
    tableCapacity = Math.min(room / RegionScans.RUNNING_MAX, TABLE_HASHES_MAX);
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

  /** Once memory is full, the largest table gives up precision. */
  private void take(int hashes) {
    for (room -= hashes; room < 0; ) {
      HashFilter largest =
          tables.values().stream()
              .map(Table::hashes)
              .filter(Objects::nonNull)
              .max(Comparator.comparingInt(HashFilter::size))
              .orElseThrow();
      halve(largest);
    }
  }

  private void halve(HashFilter hashes) {
    room += hashes.size();
    hashes.halve();
    room -= hashes.size();
  }

  /** Runs off the loop. */
  private HashFilter read(SeriesSnapshot snapshot, long sinceNanos) {
    HashFilter hashes = new HashFilter();
    var recent = new Selection(List.of(), sinceNanos, Long.MAX_VALUE, Selection.Need.LABELS);
    try (SeriesCursor series = snapshot.open(recent, ScanGuard.NONE)) {
      while (series.next()) {
        SeriesKey key = series.key();
        long keyHash = Partitioner.hash(key.bytes(), key.offset(), key.length());
        hashes.add(SeriesHashes.ofSeries(keyHash, SeriesHashes.ofName(key.metric())));
        if (hashes.size() > tableCapacity) {
          hashes.halve();
        }
      }
    }
    return hashes;
  }
}
