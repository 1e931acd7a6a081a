package io.skerry.controller.cluster;

import io.skerry.controller.process.Ticks;

/** The verdict of {@code StoreChecks} on one storage node. It is not recorded. */
public final class StoreHealth {
  /** Regions leave after this many rounds running in which the node failed and others did not. */
  private static final int ROUNDS_UNTIL_RELIEF = 2;

  /**
   * It then stays empty for this long, doubled at each relapse, since it may only fail under load.
   */
  private static final long FIRST_REST_TICKS = 10 * Ticks.PER_SECOND;

  private static final long LONGEST_REST_TICKS = 900 * Ticks.PER_SECOND;

  /** The tick before which it is not probed on its own account. */
  public long checkAt;

  private String cause = "";
  private int roundsAlone;
  private boolean relieved;
  private long restTicks;
  private long restUntil;

  public boolean sick() {
    return !cause.isEmpty();
  }

  /** Why it is sick; empty if it is not. */
  public String cause() {
    return cause;
  }

  /** Whether its regions should go elsewhere. */
  public boolean relieved() {
    return relieved;
  }

  public void onFault(String fault, boolean othersAreWell, long now) {
    cause = fault;
    roundsAlone = othersAreWell ? roundsAlone + 1 : 0;
    if (roundsAlone >= ROUNDS_UNTIL_RELIEF && !relieved) {
      relieved = true;
      boolean relapse = now - restUntil < LONGEST_REST_TICKS;
      restTicks = Math.clamp(relapse ? 2 * restTicks : 0, FIRST_REST_TICKS, LONGEST_REST_TICKS);
      restUntil = now + restTicks;
    }
  }

  public void onPass(long now) {
    roundsAlone = 0;
    if (now >= restUntil) {
      cause = "";
      relieved = false;
    }
  }
}
