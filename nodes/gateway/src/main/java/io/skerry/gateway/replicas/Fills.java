package io.skerry.gateway.replicas;

import io.skerry.base.env.Loop;
import io.skerry.control.GatewayLink;
import io.skerry.control.admin.AdminReply;
import io.skerry.control.admin.AdminRequest;
import io.skerry.gateway.WriteResult;
import io.skerry.gateway.limits.Sender;
import io.skerry.rows.RoutedRows;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes the samples that were kept for a standby, once it has taken over. They were acknowledged
 * long before, so a delete that has begun since must cover them. They therefore go only under a
 * permit from the controller, which records no delete until they have landed or never will. Nothing
 * was promised for them, so they are tried once. Used on the loop.
 */
final class Fills {
  private static final Logger LOG = LoggerFactory.getLogger(Fills.class);

  private static final Duration ASK_AGAIN = Duration.ofMillis(500);

  /** A write's deadlines count from the request for its permit, so a slow permit is of no use. */
  private static final long PERMIT_NANOS_MAX = Duration.ofSeconds(2).toNanos();

  /** Who sent some rows, whose limits apply to them. */
  record Origin(String token, String host, int sender) {}

  record Fill(RoutedRows rows, Origin origin) {}

  private record Writing(String token, String host, int sender, Runnable onEnd) implements Sender {
    @Override
    public void onResult(WriteResult result) {
      if (!(result instanceof WriteResult.Stored)) {
        LOG.debug("cannot fill the gap that a replica has left: {}", result);
      }
      onEnd.run();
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

  private final class Permit {
    final long id = loop.random().nextLong();
    final long askedNanos = loop.nowNanos();
    final long afterDelete = lastDelete;
    private int users = 1;

    void write(Fill fill) {
      users++;
      Origin from = fill.origin;
      writer.write(
          fill.rows, askedNanos, new Writing(from.token, from.host, from.sender, this::release));
    }

    void release() {
      if (--users == 0) {
        link.call(new AdminRequest.EndFill(id), _ -> {});
      }
    }
  }

  private final Loop loop;
  private final GatewayLink link;
  private final Replicas.Writer writer;
  private final Deque<Fill> waiting = new ArrayDeque<>();
  private long bytes;
  private long lastDelete;
  private boolean asking;

  Fills(Loop loop, GatewayLink link, Replicas.Writer writer) {
    this.loop = loop;
    this.link = link;
    this.writer = writer;
  }

  /** Of those that wait for a permit. */
  long heapBytes() {
    return bytes;
  }

  /** Takes rows that were acknowledged since this gateway heard of the latest delete. */
  void add(List<Fill> fills) {
    waiting.addAll(fills);
    bytes += fills.stream().mapToLong(fill -> fill.rows.heapBytes()).sum();
    ask();
  }

  void onDelete(long id) {
    lastDelete = id;
    waiting.clear();
    bytes = 0;
  }

  private void ask() {
    if (!asking && !waiting.isEmpty()) {
      asking = true;
      Permit permit = new Permit();
      link.call(
          new AdminRequest.BeginFill(permit.id, permit.afterDelete),
          reply -> onReply(permit, reply));
    }
  }

  private void onReply(Permit permit, AdminReply reply) {
    if (reply instanceof AdminReply.Done) {
      boolean usable =
          permit.afterDelete == lastDelete
              && loop.nowNanos() - permit.askedNanos < PERMIT_NANOS_MAX;
      while (usable && !waiting.isEmpty()) {
        bytes -= waiting.getFirst().rows.heapBytes();
        permit.write(waiting.removeFirst());
      }
      permit.release();
    }
    loop.after(
        ASK_AGAIN,
        () -> {
          asking = false;
          ask();
        });
  }
}
