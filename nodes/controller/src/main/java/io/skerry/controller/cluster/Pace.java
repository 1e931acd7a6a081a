package io.skerry.controller.cluster;

import io.skerry.controller.process.Ticks;

/** The verdict of {@code SlowNodes} or {@code BusyGateways} on one node. It is not recorded. */
public final class Pace {
  /** A node stays aside until it has been well for this long, doubled at each relapse. */
  private static final long FIRST_REST_TICKS = 15 * Ticks.PER_SECOND;

  private static final long LONGEST_REST_TICKS = 900 * Ticks.PER_SECOND;

  /** Findings of lateness go on for up to this long after a leader has given up its load. */
  private static final long RELIEF_TICKS = 4 * Ticks.PER_SECOND;

  private static final long WELL_TICKS = 2 * Ticks.PER_SECOND;

  /** A load that makes every leader late does so again within this time. */
  private static final long LOAD_TICKS = 10 * Ticks.PER_SECOND;

  /** After this many rests another leader is tried, in case the present one does have a fault. */
  private static final int RESTS_UNTIL_RETRIAL = 4;

  private String evidence = "";
  private long slowSince;
  private long loadedUntil;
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
      slowSince = now;
      onLoadElsewhere(now);
    }
    evidence = latestEvidence;
    restUntil = now + restTicks;
  }

  /** For how long it has not been found slow. */
  public long wellTicks(long now) {
    return now - (restUntil - restTicks);
  }

  /** Whether it is set aside, but no longer found slow. */
  public boolean resting(long now) {
    return slow() && wellTicks(now) > WELL_TICKS;
  }

  /** Whether it was well as soon as it was set aside, and its load may be slowing another now. */
  public boolean wasOnlyLoaded(long now) {
    return resting(now)
        && now - wellTicks(now) - slowSince <= RELIEF_TICKS
        && now < Math.min(loadedUntil, slowSince + RESTS_UNTIL_RETRIAL * restTicks);
  }

  /** It does not get its load back while that lasts. */
  public void onLoadElsewhere(long now) {
    loadedUntil = now + LOAD_TICKS;
  }

  public boolean rested(long now) {
    return now >= Math.max(restUntil, loadedUntil);
  }

  public void takeBack() {
    evidence = "";
  }
}
