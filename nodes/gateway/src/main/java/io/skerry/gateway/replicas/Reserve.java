package io.skerry.gateway.replicas;

import io.skerry.base.env.Loop;
import io.skerry.gateway.limits.Sender;
import io.skerry.gateway.replicas.Fills.Fill;
import io.skerry.gateway.replicas.Fills.Origin;
import io.skerry.rows.Partitioner;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps standbys' latest samples in memory until the elected replica has passed them. It takes two
 * scrapes to find that replica dead, and these then fill the gap. Nothing was promised for them, so
 * the oldest go when memory is short. Used on the loop.
 */
final class Reserve {
  private static final Logger LOG = LoggerFactory.getLogger(Reserve.class);

  private static final Duration REVIEW = Duration.ofMillis(500);

  /** A target that both replicas have stopped sending is never passed. */
  private static final long KEEP_NANOS = Duration.ofMinutes(3).toNanos();

  private record Entry(LeftOut rows, Origin origin, long sinceNanos) {}

  private final Loop loop;
  private final Pairs pairs;
  private final Partitioner partitioner;
  private final Fills fills;
  private final long maxBytes;
  private final Deque<Entry> entries = new ArrayDeque<>();
  private long bytes;
  private long lastDelete;
  private boolean reviewing;

  Reserve(Loop loop, Pairs pairs, Partitioner partitioner, Fills fills, long maxBytes) {
    this.loop = loop;
    this.pairs = pairs;
    this.partitioner = partitioner;
    this.fills = fills;
    this.maxBytes = maxBytes;
  }

  void add(LeftOut rows, Sender sender) {
    Origin origin = new Origin(sender.token(), sender.host(), sender.sender());
    entries.add(new Entry(rows, origin, loop.nowNanos()));
    for (bytes += rows.heapBytes(); !entries.isEmpty() && bytes + fills.heapBytes() > maxBytes; ) {
      bytes -= entries.removeFirst().rows.heapBytes();
    }
    reviewSoon();
  }

  /** A delete covers the writes that were acknowledged before it, so these must not follow it. */
  void onLastDelete(long latest) {
    if (latest != lastDelete) {
      lastDelete = latest;
      fills.onDelete(latest);
      entries.clear();
      bytes = 0;
    }
  }

  private void reviewSoon() {
    if (!reviewing && !entries.isEmpty()) {
      reviewing = true;
      loop.after(REVIEW, this::review);
    }
  }

  private void review() {
    List<Entry> reviewed = List.copyOf(entries);
    long deleteBefore = lastDelete;
    loop.offload(
        Loop.Pool.IO,
        () -> takeLacking(reviewed),
        lacking -> {
          if (lastDelete == deleteBefore) {
            fills.add(lacking);
          }
          endReview();
        },
        failure -> {
          LOG.error("cannot review the standbys' samples", failure);
          endReview();
        });
  }

  private List<Fill> takeLacking(List<Entry> reviewed) {
    List<Fill> lacking = new ArrayList<>();
    for (Entry entry : reviewed) {
      entry
          .rows
          .takeLacking(pairs, partitioner)
          .ifPresent(rows -> lacking.add(new Fill(rows, entry.origin)));
    }
    return lacking;
  }

  private void endReview() {
    long now = loop.nowNanos();
    entries.removeIf(entry -> entry.rows.isEmpty() || now - entry.sinceNanos > KEEP_NANOS);
    bytes = entries.stream().mapToLong(entry -> entry.rows.heapBytes()).sum();
    reviewing = false;
    reviewSoon();
  }
}
