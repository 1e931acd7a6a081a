package io.skerry.controller.cluster;

import io.skerry.controller.process.Ticks;

/** The verdict of {@code SlowNodes} on one storage or log node. It is not recorded. */
public final class Pace {
  /** A node stays aside until it has been well for this long, doubled at each relapse. */
  private static final long FIRST_REST_TICKS = 15 * Ticks.PER_SECOND;

  private static final long LONGEST_REST_TICKS = 900 * Ticks.PER_SECOND;

  private String evidence = "";
  private long restTicks;
  private long restUntil;

  /** Whether it is set aside: it leads nothing that another node can. */
  public boolean slow() {
    return !evidence.isEmpty();
  }

  /** Why it is slow; empty if it is not. */
  public String evidence() {
    return evidence;
  }

  public void onSlow(String latestEvidence, long now) {
    if (!slow()) {
      boolean relapse = now - restUntil < LONGEST_REST_TICKS;
      restTicks = Math.clamp(relapse ? 2 * restTicks : 0, FIRST_REST_TICKS, LONGEST_REST_TICKS);
    }
    evidence = latestEvidence;
    restUntil = now + restTicks;
  }

  /** For how long it has not been found slow. */
  public long wellTicks(long now) {
    return now - (restUntil - restTicks);
  }

  public boolean rested(long now) {
    return now >= restUntil;
  }

  public void takeBack() {
    evidence = "";
  }
}
