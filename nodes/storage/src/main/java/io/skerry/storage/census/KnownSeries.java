package io.skerry.storage.census;

import io.skerry.base.cluster.NodeContext;
import io.skerry.base.env.Loop;
import io.skerry.query.node.RegionSource;
import io.skerry.rows.Partitioner;
import io.skerry.rows.ReplicaMarks;
import io.skerry.series.SeriesSnapshot;
import io.skerry.write.SeriesMessage;
import java.time.Duration;
import java.util.Comparator;
import java.util.Objects;
import java.util.Optional;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The hashes of the series in the regions that gateways have asked about. A table is read from the
 * region's buffers and files, so a flush, a move or a restart makes no series new. Writes do not
 * pass through it, so it must catch up with the region before its word that a series is new counts.
 */
final class KnownSeries {
  /** A table is read again after this or up to twice this, and so forgets what has ended. */
  private static final Duration LIFETIME = Duration.ofMinutes(30);

  private static final Duration RETRY_UNREADABLE = Duration.ofSeconds(1);

  /** The longest that a read further back may hold up writes, whose series may all be known. */
  private static final Duration REACH_PATIENCE = Duration.ofMinutes(1);

  private static final int BYTES_PER_HASH = HashFilter.WORDS_PER_HASH * Long.BYTES;

  /** Growing or halving a table holds up the loop, for some milliseconds at this size. */
  private static final int TABLE_HASHES_MAX = 1 << 19;

  /** The earliest time whose nanoseconds fit a long. */
  private static final long EARLIEST_MILLIS = Long.MIN_VALUE / 1_000_000;

  /** What a region had beyond a table's extent, and how far it reached. */
  private record Added(HashFilter hashes, SeriesSnapshot.Extent extent) {}

  /** One region's series, within one epoch. */
  final class Table {
    private final int region;
    private final long epoch;
    private final long firstAskedNanos;
    private @Nullable HashFilter hashes;

    /** Until then, if it can be had. */
    private @Nullable Outline outline;

    private boolean awaited = true;
    private Loop.Timer timer = loop.after(SeriesMessage.PATIENCE, this::stopWaiting);

    private SeriesSnapshot.Extent extent = SeriesSnapshot.Extent.NOTHING;

    /**
     * It has the files' series with a point since the first, and is to have those since the second.
     */
    private long sinceMillis = Long.MAX_VALUE;

    private long wantedSinceMillis = loop.wallMillis() - SeriesMessage.WINDOW.toMillis();

    /** Whether a read further back has failed or taken too long, and none has succeeded since. */
    private boolean cannotReachBack;

    private Loop.@Nullable Timer reachTimer;

    /** Whether its first read has failed, and may be tried again. */
    private boolean retryDue;

    // Moments, by the count in KnownSeries.now: when the last read to end was begun, when the last
    // to succeed was, when the last failure came, and the latest question that waits for a read.
    private long triedAt;
    private long readAt;
    private long failedAt;
    private long wantedAt;
    private boolean reading;

    private Table(int region, long epoch, long firstAskedNanos) {
      this.firstAskedNanos = firstAskedNanos;
      this.region = region;
      this.epoch = epoch;
    }

    /** Null until it has been read. */
    @Nullable HashFilter hashes() {
      return hashes;
    }

    @Nullable Outline outline() {
      return outline;
    }

    private @Nullable HashFilter filter() {
      return hashes != null || outline == null ? hashes : outline.hashes;
    }

    /** Whether it is being read, and has not been for long. */
    boolean isAwaited() {
      return awaited;
    }

    /** Whether writes still wait for its first read. Known series do too, so that ends soon. */
    boolean isExpected() {
      return loop.nowNanos() - firstAskedNanos < SeriesMessage.PATIENCE.toNanos();
    }

    /** Whether it has every series that was stored before a moment. */
    boolean isCurrent(long moment) {
      return readAt > moment;
    }

    /** Whether it has been read from well before a write's oldest row. */
    boolean covers(long oldestMillis) {
      return oldestMillis - SeriesMessage.WINDOW.toMillis() / 2 >= sinceMillis
          || sinceMillis == EARLIEST_MILLIS;
    }

    /** Sees to a read that {@link #covers} a time, which the table does not yet. */
    void readBackTo(long oldestMillis) {
      reachBack(oldestMillis);
      if (!reading) {
        read();
      }
    }

    /** Whether a read has failed since a moment, or the table has been dropped. */
    boolean hasFailed(long moment) {
      return failedAt > moment || isDropped();
    }

    boolean cannotReachBack() {
      return cannotReachBack;
    }

    /**
     * Has the next read go back to well before a write, be it a backlog or this node's clock wrong.
     * Each such read covers twice the time at least, so a backfill that goes backwards needs few.
     */
    private void reachBack(long oldestMillis) {
      long window = SeriesMessage.WINDOW.toMillis();
      if (oldestMillis - window / 2 < wantedSinceMillis) {
        long doubled = 2 * wantedSinceMillis - Math.max(loop.wallMillis(), wantedSinceMillis);
        wantedSinceMillis = Math.max(EARLIEST_MILLIS, Math.min(oldestMillis - window, doubled));
      }
    }

    /** Whether waiting for {@link #catchUp} from a moment is over, with or without success. */
    boolean hasTried(long moment) {
      return triedAt > moment || isDropped();
    }

    /** Sees to a read that begins after a moment. Questions that come meanwhile share the next. */
    void catchUp(long moment) {
      wantedAt = Math.max(wantedAt, moment);
      if (!reading && !hasTried(wantedAt)) {
        read();
      }
    }

    void add(long hash) {
      HashFilter own = filter();
      if (own != null && own.add(hash)) {
        grown(own, 1);
      }
    }

    private void grown(HashFilter own, int by) {
      take(by);
      while (own.size() > tableCapacity) {
        halve(own);
      }
    }

    private void stopWaiting() {
      awaited = false;
      onChange.run();
    }

    /** It needs no file, so it bounds what passes while the first read fails or hangs. */
    private void readOutline() {
      long sinceNanos = wantedSinceMillis * 1_000_000;
      outlines.run(
          region,
          /* slow= */ false,
          () -> {},
          snapshot -> Outline.of(snapshot, sinceNanos, tableCapacity),
          found -> found.ifPresent(this::takeOutline));
    }

    private void takeOutline(Outline found) {
      Table now = tables.get(region);
      if (now != null && now.epoch == epoch && now.filter() == null) {
        now.outline = found;
        take(found.hashes.size());
      }
    }

    private void read() {
      reading = true;
      long begunAt = now();
      long since = wantedSinceMillis;
      SeriesSnapshot.Extent earlier = since == sinceMillis ? extent : SeriesSnapshot.Extent.NOTHING;
      boolean furtherBack = hashes != null && since < sinceMillis;
      scans.run(
          region,
          furtherBack,
          () ->
              reachTimer =
                  furtherBack ? loop.after(REACH_PATIENCE, () -> cannotReachBack = true) : null,
          snapshot -> readBeyond(snapshot, earlier, since * 1_000_000),
          added -> onRead(added, begunAt, since));
    }

    private void onRead(Optional<Added> added, long begunAt, long since) {
      reading = false;
      triedAt = begunAt;
      if (reachTimer != null) {
        reachTimer.cancel();
        cannotReachBack = added.isEmpty();
      }
      if (isDropped()) {
        onChange.run();
        return;
      }
      if (added.isPresent()) {
        readAt = begunAt;
        sinceMillis = since;
        extent = added.get().extent;
        takeIn(added.get().hashes);
        if (wantedSinceMillis < since) {
          read();
        } else {
          catchUp(wantedAt);
        }
      } else if (hashes == null) {
        dropAfter(LIFETIME);
        loop.after(RETRY_UNREADABLE, () -> retryDue = true);
      } else {
        // An old file that cannot be read must not stop the writes that do not need it.
        wantedSinceMillis = sinceMillis;
        failedAt = now();
        catchUp(wantedAt);
      }
      stopWaiting();
    }

    private void takeIn(HashFilter added) {
      HashFilter own = hashes;
      if (own == null) {
        room += outline == null ? 0 : outline.hashes.size();
        outline = null;
        hashes = added;
        take(added.size());
        dropAfter(LIFETIME.plusMillis(loop.random().nextLong(LIFETIME.toMillis())));
      } else {
        int before = own.size();
        own.addAll(added);
        grown(own, own.size() - before);
      }
    }

    @SuppressWarnings("ReferenceEquality")
    private boolean isDropped() {
      return tables.get(region) != this;
    }

    private void dropAfter(Duration delay) {
      timer.cancel();
      timer = loop.after(delay, this::drop);
    }

    private void drop() {
      timer.cancel();
      HashFilter own = filter();
      room += own == null ? 0 : own.size();
      outline = null;
      tables.remove(region);
    }
  }

  private final Loop loop;
  private final RegionScans scans;
  private final RegionScans outlines;
  private final Runnable onChange;
  private final long tableCapacity;
  private final Int2ObjectHashMap<Table> tables = new Int2ObjectHashMap<>();

  /** How many more hashes the tables may hold. */
  private long room;

  private long moments;

  /** Calls {@code onChange} when a read ends, or a table is no longer awaited. */
  KnownSeries(NodeContext context, RegionSource regions, long memoryBytes, Runnable onChange) {
    loop = context.loop();
    scans = new RegionScans(loop, regions);
    outlines = new RegionScans(loop, regions);
    this.onChange = onChange;
    room = memoryBytes / BYTES_PER_HASH;
    tableCapacity = Math.min(room / RegionScans.RUNNING_MAX, TABLE_HASHES_MAX);
  }

  /** A number that rises with each call, and so orders questions and reads. */
  long now() {
    return ++moments;
  }

  /**
   * Begins to read the table if there is none, or if the region has since had another leader. That
   * read takes in no older files, since no row is judged until it ends.
   */
  Table of(int region, long epoch) {
    Table table = tables.get(region);
    Table next;
    if (table == null || table.epoch < epoch) {
      next = new Table(region, epoch, loop.nowNanos());
    } else if (table.retryDue) {
      next = new Table(region, table.epoch, table.firstAskedNanos);
    } else {
      return table;
    }
    Outline outline = table != null && table.epoch == next.epoch ? table.outline : null;
    if (table != null) {
      table.drop();
    }
    tables.put(region, next);
    if (outline != null) {
      next.takeOutline(outline);
    } else {
      next.readOutline();
    }
    next.read();
    return next;
  }

  /** Once memory is full, the largest table gives up precision. */
  private void take(int hashes) {
    for (room -= hashes; room < 0; ) {
      HashFilter largest =
          tables.values().stream()
              .map(Table::filter)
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
  private Added readBeyond(
      SeriesSnapshot snapshot, SeriesSnapshot.Extent earlier, long sinceNanos) {
    HashFilter hashes = new HashFilter();
    SeriesSnapshot.Extent extent =
        snapshot.seriesBeyond(
            earlier,
            sinceNanos,
            key -> {
              int length = ReplicaMarks.seriesLength(key.bytes(), key.offset(), key.length());
              long keyHash = Partitioner.hash(key.bytes(), key.offset(), length);
              SpelledSeries.addStored(hashes, keyHash, key.metric(), key.spelling());
              if (hashes.size() > tableCapacity) {
                hashes.halve();
              }
            });
    return new Added(hashes, extent);
  }
}
