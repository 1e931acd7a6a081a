package io.skerry.gateway.replicas;

import io.skerry.base.env.Loop;
import io.skerry.control.GatewayLink;
import io.skerry.gateway.WriteResult;
import io.skerry.gateway.limits.Sender;
import io.skerry.rows.Partitioner;
import io.skerry.rows.RoutedRows;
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
 * they are tried once, and the oldest go when memory is short. Used on the loop.
 */
final class Reserve {
  private static final Logger LOG = LoggerFactory.getLogger(Reserve.class);

  private static final Duration REVIEW = Duration.ofMillis(500);

  /** A target that both replicas have stopped sending is never passed. */
  private static final long KEEP_NANOS = Duration.ofMinutes(3).toNanos();

  /** Who sent some rows, whose limits apply to them. Nobody waits for the result. */
  private record Origin(String token, String host, int sender) implements Sender {
    @Override
    public void onResult(WriteResult result) {
      if (!(result instanceof WriteResult.Stored)) {
        LOG.debug("cannot fill the gap that a replica has left: {}", result);
      }
    }

    @Override
    public void onOverLimit(String cause, Duration wait) {
      onResult(new WriteResult.Refused(cause));
    }

    @Override
    public Sender withoutPoints(int points, String cause) {
      return this;
    }
  }

  private record Entry(LeftOut rows, Origin origin, long sinceNanos) {}

  private record Filling(RoutedRows rows, Origin origin) {}

  private final Loop loop;
  private final GatewayLink link;
  private final Pairs pairs;
  private final Partitioner partitioner;
  private final Replicas.Writer writer;
  private final long maxBytes;
  private final Deque<Entry> entries = new ArrayDeque<>();
  private long bytes;
  private long lastDelete;
  private boolean reviewing;

  Reserve(
      Loop loop,
      GatewayLink link,
      Pairs pairs,
      Partitioner partitioner,
      Replicas.Writer writer,
      long maxBytes) {
    this.loop = loop;
    this.link = link;
    this.pairs = pairs;
    this.partitioner = partitioner;
    this.writer = writer;
    this.maxBytes = maxBytes;
  }

  void add(LeftOut rows, Sender sender) {
    Origin origin = new Origin(sender.token(), sender.host(), sender.sender());
    entries.add(new Entry(rows, origin, loop.nowNanos()));
    for (bytes += rows.heapBytes(); bytes > maxBytes; ) {
      bytes -= entries.removeFirst().rows.heapBytes();
    }
    reviewSoon();
  }

  /** A delete covers the writes that were acknowledged before it, so these must not follow it. */
  void onLastDelete(long latest) {
    if (latest != lastDelete) {
      lastDelete = latest;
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
    // Without the controller, this gateway would not hear of a delete.
    List<Entry> reviewed = link.connected() ? List.copyOf(entries) : List.of();
    long deleteBefore = lastDelete;
    loop.offload(
        Loop.Pool.IO,
        () -> fillings(reviewed),
        fillings -> {
          if (lastDelete == deleteBefore) {
            fillings.forEach(each -> writer.write(each.rows, each.origin));
          }
          endReview();
        },
        failure -> {
          LOG.error("cannot review the standbys' samples", failure);
          endReview();
        });
  }

  private List<Filling> fillings(List<Entry> reviewed) {
    List<Filling> fillings = new ArrayList<>();
    for (Entry entry : reviewed) {
      entry
          .rows
          .takeLacking(pairs, partitioner)
          .ifPresent(rows -> fillings.add(new Filling(rows, entry.origin)));
    }
    return fillings;
  }

  private void endReview() {
    long now = loop.nowNanos();
    entries.removeIf(entry -> entry.rows.isEmpty() || now - entry.sinceNanos > KEEP_NANOS);
    bytes = entries.stream().mapToLong(entry -> entry.rows.heapBytes()).sum();
    reviewing = false;
    reviewSoon();
  }
}
