package io.skerry.log.raft;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.cluster.ClusterSpec;
import io.skerry.base.env.Address;
import io.skerry.logclient.AppendRecords;
import io.skerry.logclient.BatchRuns;
import io.skerry.logclient.LogMessage;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Deals a batch's records out to the topics that this node leads, a stretch at a time. */
public final class Batches {

  private final ClusterSpec cluster;
  private final Clients clients;
  private final IntFunction<@Nullable Replica> replicas;
  private final AppendRecords cursor = new AppendRecords();

  public Batches(ClusterSpec cluster, Clients clients, IntFunction<@Nullable Replica> replicas) {
    this.cluster = cluster;
    this.clients = clients;
    this.replicas = replicas;
  }

  public void onBatch(Address client, LogMessage.Batch message) {
    Clients.OpenBatch batch = clients.open(client, message);
    // The whole batch is one record, under the first region's epoch and with no sequence.
    BatchRuns run = new BatchRuns(message.runs());
    run.next();
    cursor.reset(run.records());
    cursor.next();
    ByteWriter bundle = new ByteWriter(message.runs().length() + 32);
    AppendRecords.write(bundle, cursor.region(), cursor.epoch(), 0, message.runs());
    Replica replica = replicas.apply(cluster.topicOf(cursor.region()));
    Requests requests = replica == null ? null : replica.requests();
    if (requests == null) {
      batch.fail();
    } else {
      requests.onStretch(new Stretch(batch, null, 0, bundle.size()), bundle.array(), 0);
    }
    batch.settle();
  }
}
