package io.skerry.gateway.limits;

import io.skerry.base.bytes.Slice;
import io.skerry.base.env.Address;
import io.skerry.base.env.Loop;
import io.skerry.base.env.Network;
import io.skerry.write.SeriesMessage;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.LongConsumer;

/**
 * The new series of writes that are on their way. Several writes may carry one series, through any
 * gateways, so what a stored write is charged is for the leaders to say.
 */
final class PendingSeries {
  /** The rows that one leader was asked about, and what it called new among them. */
  record Share(Slice rows, BitSet newFields, int newSeries) {}

  /** One write's new series. It must be settled or dropped, once. */
  final class Claim {
    private final long id = nextId++;
    private final Map<Address, Share> unanswered;
    private final long bytes;
    private final LongConsumer onEnd;
    private long unpaid;

    private Claim(Map<Address, Share> shares, LongConsumer onEnd) {
      unanswered = new LinkedHashMap<>(shares);
      bytes = shares.values().stream().mapToLong(share -> share.rows.length()).sum();
      this.onEnd = onEnd;
      heldBytes += bytes;
    }

    /** The write is stored. A leader that does not answer is taken at its earlier count. */
    void settle() {
      settling.put(id, new Settling(this, loop.after(SeriesMessage.PATIENCE, this::end)));
      unanswered.forEach(
          (leader, share) ->
              channel.send(
                  leader, new SeriesMessage.Learn(share.rows, id, share.newFields.toLongArray())));
    }

    /** The write is not known to be stored, so it pays nothing. */
    void drop() {
      unanswered.clear();
      end();
    }

    private void end() {
      settling.remove(id);
      heldBytes -= bytes;
      onEnd.accept(unpaid + unanswered.values().stream().mapToLong(Share::newSeries).sum());
    }
  }

  private record Settling(Claim claim, Loop.Timer deadline) {}

  private final Loop loop;
  private final Network.Channel<SeriesMessage> channel;
  private final Map<Long, Settling> settling = new HashMap<>();
  private long nextId;
  private long heldBytes;

  PendingSeries(Loop loop, Network.Channel<SeriesMessage> channel) {
    this.loop = loop;
    this.channel = channel;
    // So that an answer to this gateway's last process matches nothing.
    nextId = loop.random().nextLong();
  }

  long heldBytes() {
    return heldBytes;
  }

  /** Calls {@code onEnd} once, with the number of series to charge. */
  Claim open(Map<Address, Share> shares, LongConsumer onEnd) {
    return new Claim(shares, onEnd);
  }

  void onLearned(Address from, SeriesMessage.Learned learned) {
    Settling open = settling.get(learned.id());
    if (open != null && open.claim.unanswered.remove(from) != null) {
      open.claim.unpaid += learned.unpaidSeries();
      if (open.claim.unanswered.isEmpty()) {
        open.deadline.cancel();
        open.claim.end();
      }
    }
  }
}
