package io.skerry.control.timing;

import io.skerry.base.env.Network.Packets;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * One gateway's recent timings of one node.
 *
 * <p>A ping counts only if it was sent after the last answer that counted. So one pause, however
 * long, makes one late answer, and only a node that is late again and again gathers several.
 */
final class Examinee {
  static final long WINDOW_NANOS = 5_000_000_000L;

  /** Under the 200 ms that TCP takes to send a lost packet again. */
  private static final long LATE_NANOS = 100_000_000;

  private static final long GIVE_UP_NANOS = 1_000_000_000;
  private static final long DISK_WINDOW_NANOS = 2_500_000_000L;

  private static final long LONGEST_SPAN_NANOS = 250_000_000;

  private record Sample(long atNanos, long nanos) {}

  /** What an answer said of the disk, and the time before it for which that is taken to hold. */
  private record DiskTime(long atNanos, long spanNanos, long nanos) {}

  private final Deque<Sample> lateAnswers = new ArrayDeque<>();
  private final Deque<DiskTime> diskTimes = new ArrayDeque<>();
  private final Losses fromNode = new Losses();
  private final Losses toNode = new Losses();
  private boolean awaited;
  private long askedNanos = -GIVE_UP_NANOS;
  private long answeredNanos = -WINDOW_NANOS;
  private long busyNanos = Long.MAX_VALUE;
  private long networkNanos;

  /** Says whether to send a ping now, given how far apart pings should be. */
  boolean ask(long nowNanos, long gapNanos) {
    if (nowNanos - askedNanos < (awaited ? GIVE_UP_NANOS : gapNanos)) {
      return false;
    }
    awaited = true;
    askedNanos = nowNanos;
    return true;
  }

  void onPong(TimingMessage.Pong pong, Packets packetsToNode, long tcpNanos, long nowNanos) {
    if (pong.sentNanos() < answeredNanos) {
      return;
    }
    // Time in which the node worked is not held against it: its load would follow its regions. A
    // first answer does not count, since it may have waited for a connection.
    long workedNanos = pong.busyNanos() - busyNanos;
    long idleWaitNanos = unexplained(nowNanos - pong.sentNanos(), workedNanos);
    // TCP's round trip is a moving mean, so it may still remember a delay that is over.
    networkNanos = Math.min(tcpNanos, nowNanos - pong.sentNanos());
    long lateNanos = Math.max(idleWaitNanos, networkNanos);
    if (workedNanos >= 0 && lateNanos > LATE_NANOS) {
      lateAnswers.addLast(new Sample(nowNanos, lateNanos));
    }
    long spanNanos = Math.min(nowNanos - answeredNanos, LONGEST_SPAN_NANOS);
    diskTimes.addLast(new DiskTime(nowNanos, spanNanos, pong.diskNanos()));
    fromNode.record(pong.packets(), nowNanos);
    toNode.record(packetsToNode, nowNanos);
    awaited = false;
    answeredNanos = nowNanos;
    busyNanos = pong.busyNanos();
  }

  /**
   * Work that fills a round trip explains it. Work that leaves the loop idle for much of it comes
   * in short turns, each of which would have let the ping through, so it explains far less than its
   * length. The cube is a smooth step between the two.
   */
  private static long unexplained(long roundTripNanos, long workedNanos) {
    double share = Math.min(1, (double) workedNanos / (double) Math.max(1, roundTripNanos));
    return (long) ((double) roundTripNanos * (1 - share * share * share));
  }

  void forgetOld(long nowNanos) {
    lateAnswers.removeIf(sample -> nowNanos - sample.atNanos > WINDOW_NANOS);
    diskTimes.removeIf(sample -> nowNanos - sample.atNanos > DISK_WINDOW_NANOS);
    fromNode.forgetOld(nowNanos);
    toNode.forgetOld(nowNanos);
  }

  /** Whether it has shown any trouble lately, and so is worth pinging closely. */
  boolean doubtful(long nowNanos) {
    return !lateAnswers.isEmpty() || fromNode.doubtful(nowNanos) || toNode.doubtful(nowNanos);
  }

  Losses fromNode() {
    return fromNode;
  }

  Losses toNode() {
    return toNode;
  }

  boolean answers(long nowNanos) {
    return nowNanos - answeredNanos < WINDOW_NANOS;
  }

  boolean stillLate(long nowNanos) {
    return !lateAnswers.isEmpty() && nowNanos - lateAnswers.getLast().atNanos < WINDOW_NANOS / 3;
  }

  /** Whether the network alone was enough to make its last answer late. */
  boolean delayedByNetwork() {
    return networkNanos > LATE_NANOS;
  }

  int lateCount() {
    return lateAnswers.size();
  }

  long lateNanos() {
    return lateAnswers.stream().mapToLong(Sample::nanos).sum();
  }

  /** The mean time of its writes to the disk, or 0 if it makes none. */
  long usualDiskNanos() {
    double sum = 0;
    long spanNanos = 0;
    for (DiskTime time : diskTimes) {
      if (time.nanos > 0) {
        sum += (double) time.nanos * (double) time.spanNanos;
        spanNanos += time.spanNanos;
      }
    }
    return (long) (sum / (double) Math.max(1, spanNanos));
  }

  /** Whether its writes take longer than this, and did for most of the last seconds. */
  boolean diskSlowerThan(long limitNanos) {
    long slowNanos =
        diskTimes.stream()
            .filter(time -> time.nanos > limitNanos)
            .mapToLong(DiskTime::spanNanos)
            .sum();
    return slowNanos > DISK_WINDOW_NANOS * 2 / 3 && diskTimes.getLast().nanos > limitNanos;
  }
}
