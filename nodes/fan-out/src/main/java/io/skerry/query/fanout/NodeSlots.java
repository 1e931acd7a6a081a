package io.skerry.query.fanout;

import io.skerry.base.env.Address;
import io.skerry.query.protocol.FairQueue;
import io.skerry.query.protocol.ReadClient;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Bounds a gateway's open scans for each node and class. A read begins once all have room. */
final class NodeSlots {
  private static final int SLOTS = 8;

  record Key(Address node, boolean urgent, boolean narrow) {
    static Key of(Address node, ReadClient client, int regions) {
      return new Key(node, client.rank().isUrgent(), regions <= 2);
    }
  }

  private static final class Slots {
    final FairQueue<Waiter> waiting = new FairQueue<>();
    int open;
  }

  /** A read that has not begun. It is routed anew each time that a slot comes free. */
  final class Waiter {
    private final ReadClient client;
    private final Supplier<Set<Key>> needs;
    private final Runnable begin;
    private @Nullable Slots in;

    Waiter(ReadClient client, Supplier<Set<Key>> needs, Runnable begin) {
      this.client = client;
      this.needs = needs;
      this.begin = begin;
    }

    void tryToBegin() {
      in =
          needs.get().stream()
              .map(NodeSlots.this::of)
              .filter(slots -> slots.open >= SLOTS)
              .findFirst()
              .orElse(null);
      if (in == null) {
        begin.run();
      } else {
        in.waiting.addLast(client, this);
      }
    }

    boolean isWaiting() {
      return in != null;
    }

    void leave() {
      if (in != null) {
        in.waiting.remove(client, this);
        in = null;
      }
    }
  }

  private final Map<Key, Slots> byKey = new HashMap<>();

  void take(Key key) {
    of(key).open++;
  }

  void release(Key key) {
    Slots slots = of(key);
    slots.open--;
    while (slots.open < SLOTS && !slots.waiting.isEmpty()) {
      slots.waiting.removeNext().tryToBegin();
    }
  }

  private Slots of(Key key) {
    return byKey.computeIfAbsent(key, _ -> new Slots());
  }
}
