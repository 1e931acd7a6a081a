package io.skerry.controller.health;

import io.skerry.base.env.Network.Packets;
import io.skerry.control.wire.RollCallMessage.Link;
import java.util.Arrays;
import java.util.Optional;

/** What one round can show of a link. Between a fault and its absence lies a wide margin. */
enum LinkFault {
  CUT,
  LOSS,
  DELAY;

  private static final int LOSSY_COUNT = 3;
  private static final int LOSSY_PERCENT = 4;
  private static final int SOUND_PERCENT = 1;
  private static final long LONG_NANOS = 100_000_000;

  static Optional<LinkFault> of(Link link) {
    return Arrays.stream(values()).filter(fault -> fault.showsIn(link)).findFirst();
  }

  private boolean showsIn(Link link) {
    return switch (this) {
      case CUT -> !link.answered() && !link.busy();
      case LOSS -> lossy(link.sent()) || lossy(link.received());
      case DELAY -> !link.busy() && link.roundTripNanos() > LONG_NANOS;
    };
  }

  boolean spares(Link link) {
    return link.answered()
        && switch (this) {
          case CUT -> true;
          case LOSS -> sound(link.sent()) && sound(link.received());
          case DELAY -> link.roundTripNanos() < LONG_NANOS / 4;
        };
  }

  /** Whether this share of sound links clears their common end. A lossy one may be so by chance. */
  boolean clears(double soundShare) {
    return this == LOSS ? soundShare > 0.5 : soundShare >= 0.5;
  }

  /** Completes "its link to a node". */
  String describe(Link link) {
    Packets both = link.sent().plus(link.received());
    return switch (this) {
      case CUT -> "is cut";
      case LOSS -> "lost %d of the last %d packets".formatted(both.lost(), both.sent());
      case DELAY -> "takes %d ms for a round trip".formatted(link.roundTripNanos() / 1_000_000);
    };
  }

  private static boolean lossy(Packets packets) {
    return packets.lost() >= LOSSY_COUNT && 100 * packets.lost() >= LOSSY_PERCENT * packets.sent();
  }

  private static boolean sound(Packets packets) {
    return 100 * packets.lost() < SOUND_PERCENT * packets.sent();
  }
}
