package io.skerry.log.service;

import io.skerry.base.bytes.MalformedException;
import io.skerry.base.bytes.Slice;
import io.skerry.base.cluster.ClusterSpec;
import io.skerry.base.env.Address;
import io.skerry.logclient.AppendRecords;
import io.skerry.logclient.BatchRuns;
import io.skerry.logclient.LogMessage;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Deals a batch's records out to the topics that this node leads, a stretch at a time. */
public final class Batches {
  private static final Logger LOG = LoggerFactory.getLogger(Batches.class);

  private final ClusterSpec cluster;
  private final Clients clients;
  private final IntFunction<@Nullable Topic> topics;

  public Batches(ClusterSpec cluster, Clients clients, IntFunction<@Nullable Topic> topics) {
    this.cluster = cluster;
    this.clients = clients;
    this.topics = topics;
  }

  public void onBatch(Address client, LogMessage.Batch message) {
    Clients.OpenBatch batch = clients.open(client, message);
    try {
      for (BatchRuns run = new BatchRuns(message.runs()); run.next(); ) {
        deal(batch, run);
      }
    } catch (MalformedException e) {
      LOG.warn("dropping the rest of a malformed batch from {}: {}", client, e.getMessage());
      batch.fail();
    }
    batch.settle();
  }

  /** A frame's parts are in the order of their regions, so those of a topic lie together. */
  private void deal(Clients.OpenBatch batch, BatchRuns run) {
    Clients.Outbox receipts = clients.outboxOf(run.recipient());
    Slice records = run.records();
    int topic = -1;
    int start = records.offset();
    int end = start;
    AppendRecords cursor = new AppendRecords();
    for (cursor.reset(records); cursor.nextChecked(); end = cursor.end()) {
      int next = cluster.topicOf(cursor.region());
      if (next != topic && end > start) {
        give(topic, new Stretch(batch, receipts, run.cut(), end - start), records.array(), start);
        start = end;
      }
      topic = next;
    }
    if (end > start) {
      give(topic, new Stretch(batch, receipts, run.cut(), end - start), records.array(), start);
    }
  }

  private void give(int topic, Stretch stretch, byte[] source, int offset) {
    Topic held = topics.apply(topic);
    Requests requests = held == null ? null : held.requests();
    if (requests == null) {
      stretch.batch().fail();
    } else {
      requests.onStretch(stretch, source, offset);
    }
  }
}
