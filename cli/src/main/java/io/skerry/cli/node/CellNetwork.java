package io.skerry.cli.node;

import io.skerry.base.bytes.Slice;
import io.skerry.base.cluster.NodeContext;
import io.skerry.base.cluster.NodeDirectory;
import io.skerry.base.cluster.NodeInfo;
import io.skerry.base.cluster.Role;
import io.skerry.base.env.Address;
import io.skerry.base.env.Loop;
import io.skerry.base.env.Network;
import io.skerry.base.env.Protocol;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A trial of cells, unseen by both ends of the write protocol. Storage nodes are grouped by id, and
 * the first of each group relays for it: one bundle from each gateway in, one to each member out,
 * and replies the other way. A gateway that loses a relay sends directly until its next listing.
 */
final class CellNetwork implements Network {
  private static final int CELL_NODES = Integer.getInteger("skerry.trial.cell", 0);
  private static final Duration LINGER = Duration.ofMillis(Long.getLong("skerry.trial.linger", 4));
  private static final int WRITE_PROTOCOL = 3;
  private static final Protocol<Bundle> PROTOCOL = Protocol.of(20, Bundle.class);

  /** A write message on its way. */
  public record Letter(Address from, Address to, Slice message) {}

  /** The letters that share a hop. */
  public record Bundle(List<Letter> letters) {}

  private final NodeContext context;
  private final Address self;
  private final Channel<Bundle> bundles;

  /** The next hop toward each peer that is reached through a relay. */
  private final Map<Address, Address> via = new HashMap<>();

  private final Map<Address, List<Letter>> own = new LinkedHashMap<>();
  private final Map<Address, List<Letter>> relayed = new LinkedHashMap<>();
  private @Nullable Consumer<Letter> writes;

  private CellNetwork(NodeContext context) {
    this.context = context;
    self = context.self().address();
    bundles = context.network().open(PROTOCOL, new Inbox());
    if (context.self().role() == Role.GATEWAY) {
      context.loop().every(Duration.ofSeconds(10), this::listCells);
    }
  }

  static NodeContext wrap(NodeContext plain) {
    return CELL_NODES == 0
        ? plain
        : new NodeContext(
            plain.self(),
            plain.incarnation(),
            plain.cluster(),
            plain.loop(),
            new CellNetwork(plain),
            plain.disk(),
            plain.store(),
            plain.metrics());
  }

  @Override
  public <M> Channel<M> open(Protocol<M> protocol, Receiver<M> receiver) {
    Channel<M> direct = context.network().open(protocol, receiver);
    if (protocol.id() != WRITE_PROTOCOL) {
      return direct;
    }
    writes = letter -> receiver.onMessage(letter.from(), protocol.codec().decode(letter.message()));
    return (to, message) -> {
      Address relay = via.get(to);
      if (relay == null) {
        direct.send(to, message);
        return;
      }
      Letter letter = new Letter(self, to, Slice.of(protocol.codec().encode(message)));
      if (relay.equals(self)) {
        relay(letter);
      } else {
        if (own.isEmpty()) {
          context.loop().atTurnEnd(() -> flush(own));
        }
        own.computeIfAbsent(relay, _ -> new ArrayList<>()).add(letter);
      }
    };
  }

  private void listCells() {
    context
        .loop()
        .offload(
            Loop.Pool.IO,
            () -> NodeDirectory.list(context.store(), Role.STORAGE),
            (List<NodeInfo> nodes) -> {
              for (int index = 0; index < nodes.size(); index++) {
                via.put(
                    nodes.get(index).address(), nodes.get(index - index % CELL_NODES).address());
              }
            },
            _ -> {});
  }

  private void relay(Letter letter) {
    if (relayed.isEmpty()) {
      context.loop().after(LINGER, () -> flush(relayed));
    }
    relayed.computeIfAbsent(letter.to(), _ -> new ArrayList<>()).add(letter);
  }

  private void flush(Map<Address, List<Letter>> outbox) {
    outbox.forEach((hop, letters) -> bundles.send(hop, new Bundle(letters)));
    outbox.clear();
  }

  private final class Inbox implements Receiver<Bundle> {
    @Override
    public void onMessage(Address from, Bundle bundle) {
      for (Letter letter : bundle.letters()) {
        if (!letter.to().equals(self)) {
          relay(letter);
        } else if (writes != null) {
          if (context.self().role() == Role.STORAGE) {
            via.put(letter.from(), from.equals(letter.from()) ? self : from);
          }
          writes.accept(letter);
        }
      }
    }

    @Override
    public void onDisconnect(Address peer) {
      via.values().removeIf(peer::equals);
    }
  }
}
