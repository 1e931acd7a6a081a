package io.skerry.systemtests.history;

/** What a fault may cost writers. None excuses a wrong answer. */
public enum Expectation {
  /** Every write is acknowledged, within 10 s, and no read fails. */
  INVISIBLE(10_000),
  /** As above, but a read may need a store that is away. */
  INVISIBLE_TO_WRITERS(10_000),
  /** Another client or a machine misbehaves. As above, and reads go on too. */
  BYSTANDER(10_000),
  RESUMES_IN_2_S(2_000),
  RESUMES_IN_5_S(5_000),
  RESUMES_IN_10_S(10_000),
  /** Memory or disks are full. Writes may be refused, but none is left in doubt. */
  MEMORY_PRESSURE(Long.MAX_VALUE),
  /** A majority is gone, or may be. */
  OUTAGE(Long.MAX_VALUE);

  private final long pauseLimitMillis;

  Expectation(long pauseLimitMillis) {
    this.pauseLimitMillis = pauseLimitMillis;
  }

  /** Returns how long any writer may go without an acknowledgement. */
  long pauseLimitMillis() {
    return pauseLimitMillis;
  }

  boolean allows(Event.Write write) {
    return switch (this) {
      case INVISIBLE, INVISIBLE_TO_WRITERS, BYSTANDER -> write.acknowledged();
      case MEMORY_PRESSURE -> write.acknowledged() || write.status() == 503;
      default -> true;
    };
  }
}
