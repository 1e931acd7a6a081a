package io.skerry.cli.admin;

import io.skerry.control.admin.AdminRequest.HoldRollups.Step;
import io.skerry.series.retention.RollupHolds;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;

/** One of a cluster's {@link RollupHolds}, which is renewed until it is closed. */
final class RollupHold implements AutoCloseable {
  private static final Duration RENEWAL = Duration.ofMinutes(1);

  private final ClusterClient client;
  private final String gateway;
  private final long id = new SecureRandom().nextLong();
  private final Thread renewer;

  RollupHold(ClusterClient client, String gateway, Step beginning) throws IOException {
    this.client = client;
    this.gateway = gateway;
    ask(beginning);
    renewer = Thread.ofPlatform().daemon().start(this::renew);
  }

  long id() {
    return id;
  }

  private void ask(Step step) throws IOException {
    client.post(gateway + "/admin/rollup-hold?id=" + id + "&step=" + step);
  }

  private void renew() {
    while (true) {
      try {
        Thread.sleep(RENEWAL);
        ask(Step.RENEW);
      } catch (InterruptedException closed) {
        return;
      } catch (IOException failure) {
        System.err.println("cannot renew the hold on rollups: " + failure.getMessage());
      }
    }
  }

  @Override
  public void close() {
    renewer.interrupt();
    try {
      ask(Step.END);
    } catch (IOException failure) {
      System.err.printf(
          "Warning: rollups may wait for %d minutes more, after %s%n",
          RollupHolds.TERM.toMinutes(), failure.getMessage());
    }
  }
}
