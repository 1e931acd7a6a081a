package io.skerry.log.raft;

import io.skerry.base.cluster.NodeContext;
import io.skerry.base.env.Address;
import io.skerry.base.env.Network;
import io.skerry.log.state.Entry;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * A node's channel to its peers. The entries, heartbeats and answers that a turn has for one peer
 * leave as one {@link PeerMessage.Bundle}, in the order in which they were sent.
 */
public final class Outbox implements Network.Channel<PeerMessage.Envelope> {
  private static final int MAX_BYTES = 448 << 10;

  private static final class Queue {
    final List<PeerMessage.Envelope> envelopes = new ArrayList<>();
    long bytes;
  }

  private final NodeContext context;
  private final Network.Channel<PeerMessage.Envelope> channel;
  private final Map<Address, Queue> queues = new LinkedHashMap<>();

  public Outbox(NodeContext context, Network.Channel<PeerMessage.Envelope> channel) {
    this.context = context;
    this.channel = channel;
  }

  @Override
  public void send(Address to, PeerMessage.Envelope envelope) {
    if (!context.formats().allows(PeerMessage.Bundle.class)) {
      channel.send(to, envelope);
      return;
    }
    if (queues.isEmpty()) {
      context
          .loop()
          .atTurnEnd(
              () -> {
                queues.forEach(this::flush);
                queues.clear();
              });
    }
    long bytes = envelope.body() instanceof PeerMessage.AppendEntriesResponse ? 1 : MAX_BYTES;
    if (envelope.body() instanceof PeerMessage.AppendEntries append) {
      bytes = 1;
      for (Entry entry : append.entries()) {
        bytes += entry.weight();
      }
    }
    Queue queue = queues.computeIfAbsent(to, _ -> new Queue());
    if (queue.bytes > 0
        && (queue.bytes + bytes > MAX_BYTES
            || !queue.envelopes.getFirst().to().equals(envelope.to()))) {
      flush(to, queue);
    }
    queue.envelopes.add(envelope);
    queue.bytes += bytes;
  }

  private void flush(Address to, Queue queue) {
    channel.send(to, PeerMessage.Bundle.pack(queue.envelopes));
    queue.envelopes.clear();
    queue.bytes = 0;
  }
}
