package io.skerry.bench.load;

/**
 * When the requests of an open loop fall due. Every ten seconds begin with two at the burst's rate,
 * and the other eight make up the mean. Equal rates give an even flow.
 */
public record Tempo(double meanPerSecond, double burstPerSecond) {
  private static final double CYCLE_SECONDS = 10;
  private static final double BURST_SECONDS = 2;

  /** The burst's rate must stay under this many times the mean, to leave the lull something. */
  public static final int MAX_BURST_FACTOR = (int) (CYCLE_SECONDS / BURST_SECONDS);

  /** With no rate, each writer sends as soon as it has an answer. */
  boolean isClosedLoop() {
    return meanPerSecond == 0;
  }

  /** How long after the start a request is due. */
  long nanosUntil(long request) {
    if (isClosedLoop()) {
      return 0;
    }
    double perCycle = meanPerSecond * CYCLE_SECONDS;
    double cycles = Math.floor(request / perCycle);
    double rest = request - cycles * perCycle;
    double inBurst = Math.min(rest, burstPerSecond * BURST_SECONDS);
    double seconds = inBurst / burstPerSecond + (rest - inBurst) / lullPerSecond();
    return (long) ((cycles * CYCLE_SECONDS + seconds) * 1e9);
  }

  /** How many requests fall due in this much time from the start. */
  long requestsWithin(long nanos) {
    double cycles = Math.floor(nanos / 1e9 / CYCLE_SECONDS);
    double rest = nanos / 1e9 - cycles * CYCLE_SECONDS;
    double inBurst = Math.min(rest, BURST_SECONDS);
    double inCycle = inBurst * burstPerSecond + (rest - inBurst) * lullPerSecond();
    return (long) (cycles * CYCLE_SECONDS * meanPerSecond + inCycle);
  }

  private double lullPerSecond() {
    return (meanPerSecond * CYCLE_SECONDS - burstPerSecond * BURST_SECONDS)
        / (CYCLE_SECONDS - BURST_SECONDS);
  }
}
