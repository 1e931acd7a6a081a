package io.skerry.storage.region;

import io.skerry.base.cluster.NodeContext;
import io.skerry.base.env.Loop;
import io.skerry.control.wire.GatewayIdentity;
import io.skerry.storage.intake.Gateways;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Finds the gateway processes that no other has replaced, so that regions can take their writes
 * before loading a manifest each. A lost zone would otherwise wait for thousands of those loads.
 *
 * <p>A leader needs its manifest for writes only to learn which gateways are superseded, since
 * their marks may be forgotten. Each generation is reserved in the store before it is used. So if
 * the next one is not there, no checkpoint that was committed before the look knows of it.
 */
final class Vouching {
  private final NodeContext context;
  private final Gateways gateways;
  private List<Consumer<Set<GatewayIdentity>>> waiting = new ArrayList<>();
  private boolean looking;

  Vouching(NodeContext context, Gateways gateways) {
    this.context = context;
    this.gateways = gateways;
  }

  /** Calls back after a look that begins later than this call; with none if the store failed. */
  void ask(Consumer<Set<GatewayIdentity>> onVouched) {
    waiting.add(onVouched);
    lookSoon();
  }

  private void lookSoon() {
    if (!looking && !waiting.isEmpty()) {
      looking = true;
      context.loop().atTurnEnd(this::look);
    }
  }

  private void look() {
    List<Consumer<Set<GatewayIdentity>>> askers = waiting;
    waiting = new ArrayList<>();
    List<GatewayIdentity> candidates = gateways.identities();
    Set<GatewayIdentity> vouched = new HashSet<>();
    Set<GatewayIdentity> pending = new HashSet<>(candidates);
    Runnable answerIfDone =
        () -> {
          if (pending.isEmpty()) {
            looking = false;
            askers.forEach(asker -> asker.accept(vouched));
            lookSoon();
          }
        };
    for (GatewayIdentity gateway : candidates) {
      Consumer<Boolean> onLooked =
          newest -> {
            if (newest) {
              vouched.add(gateway);
            }
            pending.remove(gateway);
            answerIfDone.run();
          };
      String successor = gateway.successor().reservationKey();
      context
          .loop()
          .offload(
              Loop.Pool.IO,
              () -> context.store().get(successor).isEmpty(),
              onLooked,
              _ -> onLooked.accept(false));
    }
    answerIfDone.run();
  }
}
