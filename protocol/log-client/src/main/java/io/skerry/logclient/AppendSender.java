package io.skerry.logclient;

import io.skerry.base.env.Address;
import io.skerry.base.env.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Chooses when a process's new entries leave, all together, and watches over its batches. */
final class AppendSender {
  /** Entries leave at most this often; after a lull, at once. */
  private static final long PACE_NANOS = 1_000_000;

  /** Gateways that tick together are mostly heard within this time. */
  private static final Duration LINGER = Duration.ofMillis(6);

  /** With fewer entries in hand, the other gateways may well have none for this node. */
  private static final int MIN_RECORDS_TO_LINGER = 8;

  private final Loop loop;
  private final LogNodes nodes;
  private final Runnable onSent;
  private final Runnable pace = this::pace;
  private final Runnable send = this::send;
  private final Map<Address, BatchQueue> queues = new LinkedHashMap<>();
  private final List<BatchQueue> unsentBatches = new ArrayList<>();
  private final List<TopicLink> unsentTopics = new ArrayList<>();
  private Loop.@Nullable Timer lingering;
  private long lastSendNanos;
  private boolean arranged;
  private boolean moreExpected;

  AppendSender(Loop loop, LogNodes nodes, Runnable onSent) {
    this.loop = loop;
    this.nodes = nodes;
    this.onSent = onSent;
    lastSendNanos = loop.nowNanos() - PACE_NANOS;
  }

  BatchQueue batchesTo(Address leader) {
    return queues.computeIfAbsent(
        leader,
        _ ->
            new BatchQueue(
                leader,
                loop,
                nodes,
                queue -> {
                  unsentBatches.add(queue);
                  arrange();
                }));
  }

  void sendSoon(TopicLink topic) {
    unsentTopics.add(topic);
    arrange();
  }

  /** See {@link Log#expectMore}. */
  void expectMore(boolean expected) {
    moreExpected = expected;
    if (!expected) {
      unsentBatches.removeIf(BatchQueue::sendIfLarge);
    }
    if (!expected && lingering != null) {
      lingering.cancel();
      lingering = null;
      loop.atTurnEnd(send);
    }
  }

  /** Whether an answer to a batch is due. */
  boolean busy() {
    for (BatchQueue queue : queues.values()) {
      if (queue.stalledNanos() >= 0) {
        return true;
      }
    }
    return false;
  }

  /** Whether an answer to a batch is due, or will be. */
  boolean waiting() {
    for (BatchQueue queue : queues.values()) {
      if (!queue.isEmpty()) {
        return true;
      }
    }
    return false;
  }

  void spillLate() {
    queues.values().forEach(BatchQueue::spillIfLate);
  }

  private void arrange() {
    if (!arranged) {
      arranged = true;
      loop.atTurnEnd(pace);
    }
  }

  private void pace() {
    int records = unsentTopics.size();
    for (BatchQueue queue : unsentBatches) {
      records += queue.openRecords();
    }
    long waitNanos = lastSendNanos + PACE_NANOS - loop.nowNanos();
    if (moreExpected && records >= MIN_RECORDS_TO_LINGER) {
      lingering = loop.after(LINGER, send);
    } else if (waitNanos > 0) {
      loop.after(Duration.ofNanos(waitNanos), send);
    } else {
      send();
    }
  }

  private void send() {
    lingering = null;
    arranged = false;
    lastSendNanos = loop.nowNanos();
    for (BatchQueue queue : unsentBatches) {
      queue.send();
    }
    unsentBatches.clear();
    for (TopicLink topic : unsentTopics) {
      topic.sendAppends();
    }
    unsentTopics.clear();
    onSent.run();
  }
}
