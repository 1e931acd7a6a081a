package io.skerry.systemtests.faults;

import io.skerry.systemtests.history.Expectation;

/** One named way to disturb a healthy cluster. It leaves every process running again. */
record Scenario(String name, Expectation expectation, Action action) {
  interface Action {
    void run() throws Exception;
  }
}
