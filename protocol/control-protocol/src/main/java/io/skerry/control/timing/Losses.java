package io.skerry.control.timing;

import io.skerry.base.env.Network.Packets;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * The packets lost lately in one direction between a gateway and a node. Pings alone show little of
 * that on a busy connection, where the next packet has a lost one sent again within milliseconds.
 */
final class Losses {
  private static final double LOSSY_SHARE = 0.03;
  private static final int LOSSY_COUNT = 6;

  /** A burst that overflows a queue is over sooner, and by then the witnesses have a sample. */
  private static final long LOSSY_NANOS = 2_000_000_000;

  private static final double SOUND_SHARE = 0.01;

  /** Among fewer packets, a lossy link could lose none by chance. */
  private static final int SOUND_COUNT = 60;

  /** What happened between two answers. */
  private record Sample(long atNanos, long sent, long lost) {}

  private final Deque<Sample> samples = new ArrayDeque<>();
  private Packets counted = Packets.NONE;

  void record(Packets now, long nowNanos) {
    // The counts begin again with each connection.
    if (counted.sent() > 0 && now.sent() >= counted.sent()) {
      samples.addLast(
          new Sample(nowNanos, now.sent() - counted.sent(), now.lost() - counted.lost()));
    }
    counted = now;
  }

  void forgetOld(long nowNanos) {
    samples.removeIf(sample -> nowNanos - sample.atNanos > Examinee.WINDOW_NANOS);
  }

  /** When the first of the losses that are remembered was seen. */
  long beganNanos() {
    return samples.stream()
        .filter(sample -> sample.lost > 0)
        .mapToLong(Sample::atNanos)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  Packets since(long nanos) {
    long sent = 0;
    long lost = 0;
    for (Sample sample : samples) {
      if (sample.atNanos >= nanos) {
        sent += sample.sent;
        lost += sample.lost;
      }
    }
    return new Packets(sent, lost);
  }

  /** Whether it is worth a closer look. */
  boolean doubtful() {
    Packets packets = since(beganNanos());
    return packets.lost() > 0 && (double) packets.lost() >= LOSSY_SHARE * (double) packets.sent();
  }

  /** Whether it has lost many packets for some time, and still does. */
  boolean lossy(long nowNanos) {
    long beganNanos = beganNanos();
    return doubtful()
        && since(beganNanos).lost() >= LOSSY_COUNT
        && since(Math.max(beganNanos + LOSSY_NANOS, nowNanos - Examinee.STILL_NANOS)).lost() > 0;
  }

  boolean soundSince(long nanos) {
    Packets packets = since(nanos);
    return packets.sent() >= SOUND_COUNT
        && (double) packets.lost() < SOUND_SHARE * (double) packets.sent();
  }
}
