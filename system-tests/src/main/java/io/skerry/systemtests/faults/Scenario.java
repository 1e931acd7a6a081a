package io.skerry.systemtests.faults;

/** One named way to disturb a healthy cluster. It leaves every process running again. */
record Scenario(String name, Expectation expectation, Action action) {
  /** What writers may suffer. No scenario excuses a wrong answer. */
  enum Expectation {
    INVISIBLE(10_000, false),
    RESUMES_IN_2_S(2_000, true),
    RESUMES_IN_10_S(10_000, true),
    /** A majority is gone, or the client's own gateway is. */
    OUTAGE(0, true),
    FROZEN_GATEWAY(0, true);

    final long pauseLimitMillis;
    final boolean errorsAllowed;

    Expectation(long pauseLimitMillis, boolean errorsAllowed) {
      this.pauseLimitMillis = pauseLimitMillis;
      this.errorsAllowed = errorsAllowed;
    }
  }

  interface Action {
    void run() throws Exception;
  }
}
