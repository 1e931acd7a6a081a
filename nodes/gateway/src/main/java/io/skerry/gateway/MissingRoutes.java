package io.skerry.gateway;

import io.skerry.control.GatewayLink;
import java.time.Duration;

/**
 * How long a gateway that starts waits for regions that nobody has opened.
 *
 * <p>After a restart of the cluster every gateway lacks the same routes. If they waited for ever,
 * one region would take them all out of a load balancer.
 */
final class MissingRoutes {
  /** A region that cannot be opened looks like one that opens slowly. */
  private static final Duration PATIENCE = Duration.ofMinutes(5);

  private static final Duration PATIENCE_IN_OUTAGE = Duration.ofSeconds(30);

  private final GatewayLink link;
  private boolean anyRouted;
  private long waitedNanos;
  private long blockedNanos;
  private boolean givenUp;

  MissingRoutes(GatewayLink link) {
    this.link = link;
  }

  boolean areAwaited() {
    return !givenUp && !link.routes().complete();
  }

  /** A region has its first leader, so the start makes progress. */
  void onFirstRoute() {
    anyRouted = true;
    waitedNanos = 0;
    blockedNanos = 0;
  }

  /** Time is counted in rounds, so that a pause of this process uses up no patience. */
  void onRound(Duration round) {
    boolean waiting = areAwaited() && anyRouted && link.connected();
    waitedNanos = waiting ? waitedNanos + round.toNanos() : 0;
    blockedNanos = waiting && link.knowsOfOutage() ? blockedNanos + round.toNanos() : 0;
    givenUp |= waitedNanos > PATIENCE.toNanos() || blockedNanos > PATIENCE_IN_OUTAGE.toNanos();
  }
}
