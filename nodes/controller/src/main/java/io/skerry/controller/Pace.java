package io.skerry.controller;

/** The verdict of {@code SlowNodes} on one storage or log node. It is not recorded. */
final class Pace {
  /** A node stays aside until it has been well for this long, doubled at each relapse. */
  private static final long FIRST_REST_TICKS = 15 * Ticks.PER_SECOND;

  private static final long LONGEST_REST_TICKS = 900 * Ticks.PER_SECOND;

  private String evidence = "";
  private long restTicks;
  private long restUntil;

  /** Whether it is set aside: it leads nothing that another node can. */
  boolean slow() {
    return !evidence.isEmpty();
  }

  /** Why it is slow; empty if it is not. */
  String evidence() {
    return evidence;
  }

  void onSlow(String latestEvidence, long now) {
    if (!slow()) {
      boolean relapse = now - restUntil < LONGEST_REST_TICKS;
      restTicks = Math.clamp(relapse ? 2 * restTicks : 0, FIRST_REST_TICKS, LONGEST_REST_TICKS);
    }
    evidence = latestEvidence;
    restUntil = now + restTicks;
  }

  /** For how long it has not been found slow. */
  long wellTicks(long now) {
    return now - (restUntil - restTicks);
  }

  boolean rested(long now) {
    return now >= restUntil;
  }

  void takeBack() {
    evidence = "";
  }
}
