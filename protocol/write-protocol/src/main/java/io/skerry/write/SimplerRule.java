package io.skerry.write;

import java.util.List;

/**
 * The parts of a simpler control of the write buffer, on trial. Each replaces its counterpart when
 * the property {@code skerry.simpler} names it, so that it can be judged alone and with the others.
 * They are off until then: see journal/simpler-write-buffer.md.
 */
public enum SimplerRule {
  /** Leaders have 60% of the budget, and replays and followers 40% each. Nothing is lent. */
  POOLS,

  /** Nothing is lent for what a slowed region holds over its share. */
  NO_LOAN_FOR_EXCESS,

  /** Nothing is lent for entries that other nodes took in. */
  NO_LOAN_FOR_REPLAYS,

  /** The largest buffer is flushed once live ones hold 30%, which is half of the leaders' pool. */
  FLUSH,

  /** A region's credit is its fair share less what it holds. Gateways spend it smallest first. */
  CREDIT,

  /** With {@link #CREDIT}: a request may take only a 32nd of the credit that is left. */
  FRACTION,

  /** Failed flushes take turns at one slot. */
  RETRIES,

  /** The rate that makes a sender heavy follows from the room that is left, with no search. */
  RATE;

  private final boolean on =
      List.of(System.getProperty("skerry.simpler", "").split(",", -1)).contains(name());

  public boolean on() {
    return on;
  }
}
