package io.skerry.gateway;

import io.skerry.base.env.Address;
import io.skerry.base.env.Loop;
import io.skerry.base.env.Network;
import io.skerry.write.RelayMessage;
import io.skerry.write.RelayMessage.Inbound;
import io.skerry.write.RelayMessage.Outbound;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Gathers all gateways' frames of a tick for the nodes that this one serves, and sends them on. */
final class Bundler {
  /** A round waits this long for slow gateways. For as long again, their frames pass at once. */
  private static final Duration PATIENCE = Duration.ofMillis(12);

  private static final long MAX_HELD_BYTES = 16 << 20;

  private final Loop loop;
  private final Network.Channel<RelayMessage> channel;
  private final Map<Address, List<Inbound>> byNode = new LinkedHashMap<>();
  private final Set<Address> awaited = new HashSet<>();
  private Loop.@Nullable Timer round;
  private long sentNanos;
  private long heldBytes;

  Bundler(Loop loop, Network.Channel<RelayMessage> channel) {
    this.loop = loop;
    this.channel = channel;
  }

  /** Takes one gateway's frames. If they begin a round, it waits for the rest of {@code team}. */
  void add(Address gateway, List<Outbound> frames, Collection<Address> team) {
    boolean late =
        round == null
            && awaited.contains(gateway)
            && loop.nowNanos() - sentNanos < PATIENCE.toNanos();
    if (round == null && !late) {
      awaited.clear();
      awaited.addAll(team);
      round = loop.after(PATIENCE, this::send);
    }
    awaited.remove(gateway);
    for (Outbound each : frames) {
      byNode
          .computeIfAbsent(each.node(), _ -> new ArrayList<>())
          .add(new Inbound(gateway, each.frame()));
      heldBytes += each.frame().parts().length() + each.frame().schemas().length();
    }
    if (late || awaited.isEmpty() || heldBytes > MAX_HELD_BYTES) {
      send();
    }
  }

  private void send() {
    if (round != null) {
      round.cancel();
      round = null;
      sentNanos = loop.nowNanos();
    }
    byNode.forEach((node, frames) -> channel.send(node, new RelayMessage.Bundle(frames)));
    byNode.clear();
    heldBytes = 0;
  }
}
