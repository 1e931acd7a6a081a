package io.skerry.control.timing;

import io.skerry.base.env.Network.Packets;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.stream.IntStream;

/**
 * The packets lost lately in one direction between a gateway and a node. Pings alone show little of
 * that on a busy connection, where the next packet has a lost one sent again within milliseconds.
 */
final class Losses {
  private static final long SECOND_NANOS = 1_000_000_000;

  /** Loss counts if each of this many seconds had some, so a burst that fills a queue does not. */
  private static final int SECONDS = 3;

  private static final double LOSSY_SHARE = 0.03;
  private static final int LOSSY_COUNT = 4;
  private static final double SOUND_SHARE = 0.01;

  /** Among fewer packets, a lossy link could well lose none by chance. */
  private static final int SOUND_COUNT = 40;

  /** What happened between two answers. */
  private record Sample(long atNanos, Packets packets) {}

  private final Deque<Sample> samples = new ArrayDeque<>();
  private Packets counted = Packets.NONE;
  private long doubtedUntilNanos;

  static boolean many(Packets packets) {
    return packets.lost() > 0 && (double) packets.lost() >= LOSSY_SHARE * (double) packets.sent();
  }

  void record(Packets now, long nowNanos) {
    // The counts begin again with each connection.
    if (counted.sent() > 0 && now.sent() >= counted.sent()) {
      samples.addLast(new Sample(nowNanos, now.minus(counted)));
      if (now.lost() > counted.lost() && many(between(nowNanos - SECOND_NANOS, nowNanos))) {
        doubtedUntilNanos = nowNanos + SECONDS * SECOND_NANOS;
      }
    }
    counted = now;
  }

  void forgetOld(long nowNanos) {
    samples.removeIf(sample -> nowNanos - sample.atNanos > SECONDS * SECOND_NANOS);
  }

  /** Whether it is worth a closer look. */
  boolean doubtful(long nowNanos) {
    return nowNanos < doubtedUntilNanos;
  }

  /** It leaves out the first of the seconds, in which the loss may only have begun. */
  Packets lately(long nowNanos) {
    return between(nowNanos - (SECONDS - 1) * SECOND_NANOS, nowNanos);
  }

  boolean lossy(long nowNanos) {
    Packets packets = lately(nowNanos);
    return many(packets)
        && packets.lost() >= LOSSY_COUNT
        && IntStream.range(0, SECONDS)
            .mapToLong(ago -> nowNanos - ago * SECOND_NANOS)
            .allMatch(endNanos -> between(endNanos - SECOND_NANOS, endNanos).lost() > 0);
  }

  boolean sound(long nowNanos) {
    Packets packets = lately(nowNanos);
    return packets.sent() >= SOUND_COUNT
        && (double) packets.lost() < SOUND_SHARE * (double) packets.sent();
  }

  private Packets between(long afterNanos, long throughNanos) {
    return samples.stream()
        .filter(sample -> sample.atNanos > afterNanos && sample.atNanos <= throughNanos)
        .map(Sample::packets)
        .reduce(Packets.NONE, Packets::plus);
  }
}
