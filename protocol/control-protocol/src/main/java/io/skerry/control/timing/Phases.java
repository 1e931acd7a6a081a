package io.skerry.control.timing;

import io.skerry.base.env.Address;
import io.skerry.base.env.Metrics;

/** Where the time of one kind of a gateway's work goes. {@code tools/bench/phases.py} prints it. */
public final class Phases {
  /**
   * Times work that is spread over nodes: until half, 90% and all of its pieces have ended. Of
   * under ten pieces, all but one count as 90%.
   */
  public final class Spread {
    private final long beganNanos;
    private final int pieces;
    private boolean halfEnded;
    private boolean mostEnded;
    private long mostEndedNanos;

    private Spread(long beganNanos, int pieces) {
      this.beganNanos = beganNanos;
      this.pieces = pieces;
    }

    /** Told whenever fewer pieces are open. */
    public void onOpen(int open, long nowNanos) {
      if (!halfEnded && open <= pieces / 2) {
        halfEnded = true;
        half.recordNanos(nowNanos - beganNanos);
      }
      if (!mostEnded && open <= Math.max(pieces / 10, Math.min(1, pieces / 2))) {
        mostEnded = true;
        mostEndedNanos = nowNanos;
        most.recordNanos(nowNanos - beganNanos);
      }
    }

    /**
     * Told once, when no piece is open.
     *
     * @param cause why the last was last, in one of a few words
     * @param nodes those that it waited for. They count only if it came after the others
     */
    public void onLast(long nowNanos, String cause, Address... nodes) {
      onOpen(0, nowNanos);
      all.recordNanos(nowNanos - beganNanos);
      metrics
          .durations(
              "skerry_gateway_tail_seconds",
              "From 90% of a cut's parts or a read's nodes to the last, by its cause",
              "of",
              subject,
              "cause",
              cause)
          .recordNanos(nowNanos - mostEndedNanos);
      for (int index = 0; nowNanos != mostEndedNanos && index < nodes.length; index++) {
        metrics
            .counter(
                "skerry_gateway_last_total",
                "Times that a cut or a read waited for this node last",
                "node",
                nodes[index].toString(),
                "of",
                subject)
            .increment();
      }
    }
  }

  private final Metrics metrics;
  private final String subject;
  private final Metrics.Durations half;
  private final Metrics.Durations most;
  private final Metrics.Durations all;

  /** For work that is spread over nodes. */
  public Phases(Metrics metrics, String subject) {
    this.metrics = metrics;
    this.subject = subject;
    half = of(metrics, subject, "half");
    most = of(metrics, subject, "most");
    all = of(metrics, subject, "all");
  }

  /** One phase of any work. */
  public static Metrics.Durations of(Metrics metrics, String subject, String phase) {
    return metrics.durations(
        "skerry_gateway_phase_seconds",
        "Time in each phase of a write, a cut or a read",
        "phase",
        phase,
        "of",
        subject);
  }

  public Spread begin(long nowNanos, int pieces) {
    return new Spread(nowNanos, pieces);
  }
}
