package io.skerry.base.env;

/**
 * What a node tells its operators. Labels alternate name and value. Asking twice for one name and
 * labels gives the same instrument, and instruments may be used from any thread.
 */
public interface Metrics {
  /** For work outside a node, which nobody scrapes. */
  Metrics NONE =
      new Metrics() {
        @Override
        public Counter counter(String name, String help, String... labels) {
          return _ -> {};
        }

        @Override
        public Gauge gauge(String name, String help, String... labels) {
          return _ -> {};
        }

        @Override
        public void removeGauge(String name, String... labels) {}

        @Override
        public Durations durations(String name, String help, String... labels) {
          return _ -> {};
        }
      };

  /** A count, with a name such as {@code skerry_log_fenced_total}. */
  Counter counter(String name, String help, String... labels);

  Gauge gauge(String name, String help, String... labels);

  /** Stops showing a gauge whose subject is gone. */
  void removeGauge(String name, String... labels);

  /** A histogram of durations, with a name that ends in {@code _seconds}. */
  Durations durations(String name, String help, String... labels);

  /** A number that only rises. */
  interface Counter {
    void add(long amount);

    default void increment() {
      add(1);
    }
  }

  /** A number that is set. */
  interface Gauge {
    void set(double value);
  }

  /** How long something takes. */
  interface Durations {
    void recordNanos(long nanos);
  }
}
