package io.skerry.log.rollback;

import io.skerry.base.cluster.NodeContext;
import io.skerry.base.env.Loop;
import io.skerry.log.raft.Replica;
import io.skerry.logclient.LostEntry;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps the store's {@link LostEntry}s of a topic true while a replica leads. Nothing waits. */
final class LossNotes {
  private static final Logger LOG = LoggerFactory.getLogger(LossNotes.class);

  /** An entry counts once it was lost at two looks, since a peer may be behind or busy. */
  private static final int TICKS_PER_LOOK = 20;

  private final Replica replica;
  private List<LostEntry> lastSeen = List.of();

  /** Null while it is not known what the store has. */
  private @Nullable List<LostEntry> stored;

  private int ticks;
  private boolean storing;

  LossNotes(Replica replica) {
    this.replica = replica;
  }

  void tick() {
    if (++ticks % TICKS_PER_LOOK != 0) {
      return;
    }
    List<LostEntry> before = lastSeen;
    lastSeen = replica.backfill().lost();
    List<LostEntry> lost = lastSeen.stream().filter(before::contains).toList();
    if (!storing && !lost.equals(stored)) {
      store(lost);
    }
  }

  private void store(List<LostEntry> lost) {
    NodeContext context = replica.host().context();
    int topic = replica.log().topic();
    stored = null;
    storing = true;
    context
        .loop()
        .offload(
            Loop.Pool.FETCH,
            () -> LostEntry.replace(context.store(), topic, lost),
            done -> {
              storing = false;
              stored = done;
              for (LostEntry entry : done) {
                LOG.error(
                    "every replica lacks entry {} of region {}. Unless the region flushes or a"
                        + " sound disk returns, force-recovery of topic {} lets it go on without"
                        + " that entry",
                    entry.sequence(),
                    entry.region(),
                    topic);
              }
            },
            failure -> {
              storing = false;
              LOG.debug("topic {} cannot note its lost entries: {}", topic, failure.toString());
            });
  }
}
