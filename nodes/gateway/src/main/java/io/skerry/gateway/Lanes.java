package io.skerry.gateway;

import io.skerry.base.env.Address;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Every region's {@link Lane}, and the storage nodes that they lead to. */
final class Lanes {
  private final Lane[] lanes;
  private final Map<Address, Peer> peers = new LinkedHashMap<>();

  Lanes(int regions) {
    lanes = IntStream.range(0, regions).mapToObj(Lane::new).toArray(Lane[]::new);
  }

  Lane of(int region) {
    return lanes[region];
  }

  Lane route(int region, Address leader) {
    lanes[region].route(peers.computeIfAbsent(leader, Peer::new));
    return lanes[region];
  }

  /** The node may come back as a new process, which leads nothing yet. */
  @SuppressWarnings("ReferenceEquality")
  void disconnected(Peer peer) {
    peer.disconnected();
    for (Lane lane : lanes) {
      if (lane.peer == peer) {
        lane.keepClosed();
      }
    }
  }

  @Nullable Peer peer(Address address) {
    return peers.get(address);
  }

  Collection<Peer> peers() {
    return peers.values();
  }
}
