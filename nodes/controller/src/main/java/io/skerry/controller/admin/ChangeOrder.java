package io.skerry.controller.admin;

import io.skerry.base.env.Address;
import io.skerry.control.wire.ControlMessage;
import io.skerry.controller.process.ControllerContext;
import io.skerry.controller.process.Ticks;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.BiConsumer;
import java.util.function.Predicate;

/**
 * Puts operators' changes in one order. A change takes its place when it is heard, and begins once
 * its gateway has confirmed that the requester was still waiting after that. Whatever the requester
 * sends after giving up therefore has a later place, however long any process was paused between.
 */
final class ChangeOrder {
  /** A change that is not confirmed by then loses its place, so that those behind it can begin. */
  private static final int PATIENCE_TICKS = 3 * Ticks.PER_SECOND;

  private static final class Place {
    final Address gateway;
    final ControlMessage.Call call;
    final long number;
    final long takenAt;
    boolean confirmed;

    Place(Address gateway, ControlMessage.Call call, long number, long takenAt) {
      this.gateway = gateway;
      this.call = call;
      this.number = number;
      this.takenAt = takenAt;
    }
  }

  private final ControllerContext around;
  private final BiConsumer<Address, ControlMessage.Call> begin;
  private final ConflictingChanges rivals;

  /** Whether an address is that of a standby, whose calls may be any gateway's. */
  private final Predicate<Address> isRelay;

  private final SequencedMap<Long, Place> places = new LinkedHashMap<>();
  private final Map<Address, Long> lastBegunAt = new HashMap<>();

  /** Changes before this tick were another controller's. */
  private final long knownSince;

  ChangeOrder(
      ControllerContext around,
      ConflictingChanges rivals,
      Predicate<Address> isRelay,
      BiConsumer<Address, ControlMessage.Call> begin) {
    this.rivals = rivals;
    this.isRelay = isRelay;
    this.around = around;
    this.begin = begin;
    knownSince = around.ticks().now();
  }

  int size() {
    return places.size();
  }

  /** A repeat keeps the place that the call has. */
  void enter(Address gateway, ControlMessage.Call call) {
    Place place =
        places.computeIfAbsent(
            call.id(),
            _ -> new Place(gateway, call, around.loop().random().nextLong(), around.ticks().now()));
    if (!place.confirmed) {
      around
          .link()
          .send(
              gateway,
              new ControlMessage.Confirm(
                  call.id(), place.number, quietMillis(gateway), rivalMillis(call)));
    }
    advance();
  }

  void onConfirmed(ControlMessage.Confirmed answer) {
    Place place = places.get(answer.id());
    if (place == null || place.number != answer.place()) {
      return;
    }
    if (answer.wanted()) {
      place.confirmed = true;
    } else {
      places.remove(answer.id());
    }
    advance();
  }

  /** Begins the changes whose turn it is. */
  void advance() {
    while (!places.isEmpty()) {
      Place first = places.firstEntry().getValue();
      if (!first.confirmed && around.ticks().since(first.takenAt) < PATIENCE_TICKS) {
        return;
      }
      places.pollFirstEntry();
      if (first.confirmed) {
        lastBegunAt.put(first.gateway, around.ticks().now());
        rivals.onBegun(first.call.request());
        begin.accept(first.gateway, first.call);
      }
    }
  }

  private Optional<Long> rivalMillis(ControlMessage.Call call) {
    return rivals.millisSince(
        call,
        places.values().stream()
            .takeWhile(place -> place.call.id() != call.id())
            .map(place -> place.call.request()));
  }

  private long quietMillis(Address gateway) {
    boolean relayed = isRelay.test(gateway);
    long latest =
        lastBegunAt.entrySet().stream()
            .filter(other -> relayed || !other.getKey().equals(gateway))
            .mapToLong(Map.Entry::getValue)
            .max()
            .orElse(knownSince);
    return Math.max(0, around.ticks().since(latest) - 1) * Ticks.PERIOD.toMillis();
  }
}
