package io.skerry.sim.history;

import io.skerry.testkit.SimHost;
import io.skerry.testkit.Uptime;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** One write request. Every point it carries has its id as the value. */
public final class Write {
  /** A moment that has not come. */
  public static final long NEVER = Long.MAX_VALUE;

  /** What the client was told. */
  public enum Outcome {
    UNANSWERED,
    ACKNOWLEDGED,
    REFUSED,
    IN_DOUBT
  }

  private final int id;
  private final String gateway;
  private final long sentNanos;
  private final List<Batch> batches = new ArrayList<>();
  private Outcome outcome = Outcome.UNANSWERED;
  private long answeredNanos = NEVER;
  private boolean answered;
  private Supplier<Uptime> gatewayUptime = () -> new Uptime(0, 0, false);

  Write(int id, String gateway, long sentNanos) {
    this.id = id;
    this.gateway = gateway;
    this.sentNanos = sentNanos;
  }

  public int id() {
    return id;
  }

  public String gateway() {
    return gateway;
  }

  public long sentNanos() {
    return sentNanos;
  }

  public List<Batch> batches() {
    return batches;
  }

  public Outcome outcome() {
    return outcome;
  }

  public long answeredNanos() {
    return answeredNanos;
  }

  public long acknowledgedNanos() {
    return outcome == Outcome.ACKNOWLEDGED ? answeredNanos : NEVER;
  }

  /** What its gateway went through from taking it until the answer, or with none until now. */
  public Uptime gatewayUptime() {
    return gatewayUptime.get();
  }

  /** Whether its gateway is alive, and has not answered. */
  public boolean owed() {
    return !answered && !gatewayUptime().ended();
  }

  public void handTo(SimHost host) {
    gatewayUptime = host.watch();
  }

  void forgetAnswer() {
    outcome = Outcome.UNANSWERED;
    answeredNanos = NEVER;
  }

  public void answer(Outcome answer, long nowNanos) {
    if (outcome != Outcome.UNANSWERED) {
      throw new IllegalStateException(this + " was answered again: " + answer);
    }
    outcome = answer;
    answeredNanos = nowNanos;
    answered = true;
    Uptime taken = gatewayUptime();
    gatewayUptime = () -> taken;
  }

  @Override
  public String toString() {
    String end = answeredNanos == NEVER ? "" : " at " + answeredNanos / 1_000_000 + " ms";
    return "write %d (via %s at %d ms, %s%s)"
        .formatted(id, gateway, sentNanos / 1_000_000, outcome, end);
  }
}
