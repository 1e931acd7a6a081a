package io.skerry.controller.cluster;

import io.skerry.base.cluster.NodeContext;
import io.skerry.base.cluster.NodeInfo;
import io.skerry.base.cluster.Role;
import io.skerry.base.codec.StoredFormat;
import io.skerry.base.env.Loop;
import io.skerry.control.wire.GatewayIdentity;
import io.skerry.controller.state.Change;
import io.skerry.controller.state.StateWriter;
import io.skerry.logclient.Log;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives each gateway process a slot and a generation that no process has had before.
 *
 * <p>Regions would take a reused pair's writes for repeats, and acknowledge them unstored. The
 * controller's stream rules that out, unless an operator forces its topic back to an older log. So
 * generations are also reserved in the object store, which never goes back.
 *
 * <p>A start through the store reserves a whole block of them. A start without it takes the next in
 * its slot's block, but only if the stream has the generation of its last stored start. Otherwise
 * the stream may have gone back since that block was reserved.
 */
public final class Identities {
  private static final Logger LOG = LoggerFactory.getLogger(Identities.class);
  private static final int BLOCK = 16;

  private static final StoredFormat<NodeInfo> RESERVATION =
      StoredFormat.of("skerry-generation", 1, NodeInfo.class);

  private final NodeContext context;
  private final StateWriter writer;
  private final Log log;
  private final Roster roster;

  public Identities(NodeContext context, StateWriter writer, Log log, Roster roster) {
    this.log = log;
    this.roster = roster;
    this.context = context;
    this.writer = writer;
  }

  /** Calls back once the process has a durable identity. After a failure, it must ask again. */
  public void give(Member gateway, Member.Incarnation process, long resumed, Runnable onGiven) {
    if (process.identifying) {
      return;
    }
    process.identifying = true;
    Change.NodeRecord record = gateway.record;
    LongConsumer commit =
        generation -> {
          if (process.equals(gateway.process)) {
            gateway.record = gateway.record.withGeneration(generation);
            writer.write(
                gateway.record,
                () -> {
                  process.identity = Optional.of(new GatewayIdentity(record.number(), generation));
                  onGiven.run();
                });
          }
        };
    if (resumed > 0 && record.generation() >= resumed && (record.generation() + 1) % BLOCK != 0) {
      commit.accept(record.generation() + 1);
      return;
    }
    context
        .loop()
        .offload(
            Loop.Pool.IO,
            () -> reserve(record),
            commit::accept,
            failure -> {
              process.identifying = false;
              LOG.warn("cannot reserve a generation for {}: {}", gateway.id(), failure.toString());
            });
  }

  /**
   * Calls back with the newest process of each gateway as of some moment after this call. Never, if
   * another controller has taken over, since that one may have named later ones.
   */
  public void newest(Consumer<List<GatewayIdentity>> onAnswer) {
    log.confirm(
        new int[] {context.cluster().controlRegion()},
        confirmed -> {
          if (confirmed.epochs()[0] == writer.epoch()) {
            onAnswer.accept(
                roster.withRole(Role.GATEWAY).stream()
                    .map(
                        node -> new GatewayIdentity(node.record.number(), node.record.generation()))
                    .toList());
          }
        });
  }

  private long reserve(Change.NodeRecord gateway) throws IOException {
    for (long generation = (gateway.generation() / BLOCK + 1) * BLOCK; ; generation += BLOCK) {
      String key = new GatewayIdentity(gateway.number(), generation).reservationKey();
      if (context.store().putIfAbsent(key, RESERVATION.encode(gateway.info()))) {
        return generation;
      }
    }
  }
}
