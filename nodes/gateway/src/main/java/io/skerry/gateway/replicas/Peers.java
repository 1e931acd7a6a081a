package io.skerry.gateway.replicas;

import io.skerry.base.cluster.Role;
import io.skerry.base.env.Address;
import io.skerry.base.env.Loop;
import io.skerry.control.GatewayLink;
import io.skerry.control.admin.AdminReply;
import io.skerry.control.admin.AdminRequest;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * The other gateways whose answer a round needs: all that have ever started, but those that the
 * controller has lately called down. One that is called down while it runs still needs this one's
 * answer, and that is enough. The controller is asked only while some gateway is silent. Used on
 * the loop.
 */
final class Peers {
  private static final long ASK_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long BELIEVE_NANOS = Duration.ofSeconds(3).toNanos();

  private final Loop loop;
  private final GatewayLink link;
  private final Supplier<Optional<Collection<Address>>> started;

  /** The addresses of the gateways that are not down, in the controller's latest answer. */
  private Set<String> live = Set.of();

  private long believeUntilNanos;
  private long askAtNanos;
  private boolean asking;

  Peers(Loop loop, GatewayLink link, Supplier<Optional<Collection<Address>>> started) {
    this.loop = loop;
    this.link = link;
    this.started = started;
    believeUntilNanos = loop.nowNanos();
    askAtNanos = believeUntilNanos;
  }

  Collection<Address> all() {
    return started.get().orElse(List.of());
  }

  boolean liveAreAmong(Set<Address> answered) {
    if (started.get().isEmpty()) {
      return false;
    } else if (answered.containsAll(all())) {
      return true;
    } else if (loop.nowNanos() - believeUntilNanos >= 0) {
      return false;
    }
    // Asking ahead of time keeps a gateway that stays dead from delaying any more writes.
    noteSilence();
    return all().stream()
        .allMatch(gateway -> answered.contains(gateway) || !live.contains(gateway.toString()));
  }

  /** Some gateway has not answered, so the controller is asked whether it is down. */
  void noteSilence() {
    long askedNanos = loop.nowNanos();
    if (asking || askedNanos - askAtNanos < 0) {
      return;
    }
    asking = true;
    askAtNanos = askedNanos + ASK_NANOS;
    link.call(
        new AdminRequest.ListNodes(),
        reply -> {
          asking = false;
          if (reply instanceof AdminReply.Nodes(List<AdminReply.NodeView> nodes)) {
            believeUntilNanos = askedNanos + BELIEVE_NANOS;
            live =
                nodes.stream()
                    .filter(node -> node.role().equals(Role.GATEWAY.label()))
                    .filter(node -> !node.state().equals("down"))
                    .map(AdminReply.NodeView::address)
                    .collect(Collectors.toUnmodifiableSet());
          }
        });
  }
}
