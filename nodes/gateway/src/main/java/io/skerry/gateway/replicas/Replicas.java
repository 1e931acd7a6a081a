package io.skerry.gateway.replicas;

import io.skerry.base.cluster.Setting;
import io.skerry.rows.ReplicaMarks;
import java.time.Duration;
import java.util.List;

/**
 * The label of an HA pair's rows that parsers turn into a {@linkplain ReplicaMarks mark}. Every row
 * is then written like any other, and reads choose between the copies.
 */
public final class Replicas {
  public static final Setting<String> LABEL = ReplicaMarks.LABEL;
  public static final Setting<Long> INTERVAL = ReplicaMarks.INTERVAL;

  private static final int INTERVAL_DAYS_MAX = 366;

  private Replicas() {}

  /** The setting's value for a name or for {@code none}, or an IllegalArgumentException. */
  public static String labelOf(String name, List<String> partitionBy) {
    if (name.equals("none")) {
      return "";
    } else if (!name.matches("[a-zA-Z_][a-zA-Z0-9_]{0,127}") || name.equals("__name__")) {
      throw new IllegalArgumentException("the replica label must be a label's name, or none");
    } else if (ReplicaMarks.SENDER_LABELS.contains(name)) {
      throw new IllegalArgumentException(
          "the replica label cannot be " + name + ", which tells different senders apart");
    } else if (partitionBy.contains(name)) {
      throw new IllegalArgumentException(
          "the replica label cannot be " + name + ", which is a partition label");
    }
    return name;
  }

  /**
   * The {@link ReplicaMarks#INTERVAL} for a time, or an IllegalArgumentException. Reads find a
   * shorter interval than an hour from the samples, and look that far to judge skewed clocks.
   */
  public static long intervalOf(Duration interval) {
    if (!interval.isPositive() || interval.toDays() > INTERVAL_DAYS_MAX) {
      throw new IllegalArgumentException(
          "a pair's interval must be a time such as 15s or 1d, of up to a year");
    }
    return Math.max(interval.toMillis(), ReplicaMarks.DEFAULT_INTERVAL.toMillis());
  }
}
