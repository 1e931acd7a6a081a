package io.skerry.log.raft;

import io.skerry.base.cluster.NodeContext;
import io.skerry.base.env.Loop;
import io.skerry.log.state.Command;
import io.skerry.logclient.Waiver;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Stores a topic's {@link Waiver} before it moves on to a baseline, and so takes any new entry. */
final class Waivers {
  private static final Logger LOG = LoggerFactory.getLogger(Waivers.class);

  private final Replica replica;
  private long storedEpoch;
  private boolean storing;

  Waivers(Replica replica) {
    this.replica = replica;
  }

  /** Says whether the command may be proposed, and otherwise works toward that. */
  boolean cover(Command.Advance advance) {
    List<Waiver.Region> unflushed = new ArrayList<>();
    for (Command.Advance.Region region : advance.regions()) {
      long last = replica.log().state().region(region.id()).nextSequence() - 1;
      if (last > region.checkpoint().sequence()) {
        unflushed.add(new Waiver.Region(region.id(), last));
      }
    }
    if (unflushed.isEmpty() || storedEpoch == advance.epoch()) {
      return true;
    } else if (!storing) {
      store(new Waiver(unflushed), advance.epoch());
    }
    return false;
  }

  private void store(Waiver waiver, long epoch) {
    NodeContext context = replica.host().context();
    int topic = replica.log().topic();
    storing = true;
    context
        .loop()
        .offload(
            Loop.Pool.IO,
            () -> waiver.store(context.store(), topic, epoch),
            _ -> {
              storing = false;
              storedEpoch = epoch;
            },
            failure -> {
              storing = false;
              LOG.warn("topic {} cannot store its waiver: {}", topic, failure.toString());
            });
  }
}
