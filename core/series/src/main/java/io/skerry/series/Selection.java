package io.skerry.series;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.stream.Stream;

/**
 * What a scan asks for.
 *
 * @param matchers all must hold; may be empty, which selects everything
 * @param minNanos inclusive
 * @param maxNanos inclusive
 * @param firstInstantNanos of the points up to this time, the reader needs only the latest that is
 *     not a string
 */
public record Selection(
    List<Matcher> matchers,
    long minNanos,
    long maxNanos,
    Need need,
    Use use,
    long firstInstantNanos) {
  /** Stands for a length that is not known. */
  public static final int ANY_LENGTH = -1;

  /** How much of each series the reader needs. A store may always return more of the range. */
  public enum Need {
    /** Every point in the range. */
    ALL_POINTS,
    /** Only the newest point in the range that is not a string. A stale marker counts as one. */
    LATEST_NUMBER,
    /** No points. Whether a series has a point in the range may be judged by its time bounds. */
    LABELS
  }

  /**
   * What the reader makes of the points, which bears on how an HA pair's copies are joined, and on
   * what it needs of {@linkplain SeriesCursor#buckets rollups}.
   */
  public enum Use {
    /** It may show them as they are. It gets no buckets, but the last point of each. */
    POINTS,
    /** It counts what a delete would take: the same, and a bucket that the range's end cuts. */
    REMOVAL,
    /**
     * It gets {@link #POINTS}, for another engine that may ask of them what {@link #INSTANTS} does.
     */
    REMOTE_READ,
    /** It takes every fall of a value for a reset. */
    COUNTERS,
    /** It gets {@link #POINTS}, for another engine that takes them for {@link #COUNTERS}. */
    REMOTE_COUNTERS,
    /** It wants the value in force at some times, and a stale marker only ends that. */
    INSTANTS,
    /**
     * It wants {@link #INSTANTS}, and takes those for {@link #COUNTERS}, as a subquery under {@code
     * rate} does.
     */
    COUNTER_INSTANTS,
    /** It wants an end, an extreme or the mean of each window, for such a subquery. */
    COUNTER_WINDOWS,
    /** It follows values through time. */
    TRENDS,
    /** It adds them up, or counts them. */
    SUMS,
    MINIMA,
    MAXIMA,
    /**
     * It copies what is stored, and gets each piece of rollups that a delete would take, for all
     * readers.
     */
    RESTORE;

    public boolean isOfCounters() {
      return this == COUNTERS
          || this == REMOTE_COUNTERS
          || this == COUNTER_INSTANTS
          || this == COUNTER_WINDOWS;
    }

    public boolean isOfInstants() {
      return this == INSTANTS || this == COUNTER_INSTANTS;
    }
  }

  public Selection {
    matchers = List.copyOf(matchers);
  }

  public Selection(List<Matcher> matchers, long minNanos, long maxNanos, Need need, Use use) {
    this(matchers, minNanos, maxNanos, need, use, Long.MIN_VALUE);
  }

  public Selection(List<Matcher> matchers, long minNanos, long maxNanos, Need need) {
    this(matchers, minNanos, maxNanos, need, Use.POINTS);
  }

  /** Every point ever written to the matching series. */
  public static Selection of(Matcher... matchers) {
    return new Selection(List.of(matchers), Long.MIN_VALUE, Long.MAX_VALUE, Need.ALL_POINTS);
  }

  public Selection withMatchers(List<Matcher> others) {
    return new Selection(others, minNanos, maxNanos, need, use, firstInstantNanos);
  }

  /** Those of its series that some more matchers accept. */
  public Selection and(List<Matcher> more) {
    return withMatchers(Stream.concat(matchers.stream(), more.stream()).toList());
  }

  public Selection withNeed(Need newNeed) {
    return new Selection(matchers, minNanos, maxNanos, newNeed, use);
  }

  public Selection from(long newMinNanos) {
    return new Selection(matchers, newMinNanos, maxNanos, need, use, firstInstantNanos);
  }

  public Selection between(long newMinNanos, long newMaxNanos) {
    return new Selection(matchers, newMinNanos, newMaxNanos, need, use);
  }

  public Selection withUse(Use newUse) {
    return new Selection(matchers, minNanos, maxNanos, need, newUse);
  }

  public Selection withFirstInstant(long nanos) {
    return new Selection(matchers, minNanos, maxNanos, need, use, nanos);
  }

  public boolean matchesAnyMetric() {
    return keyMatcherCount() == matchers.size();
  }

  public int keyMatcherCount() {
    int count = 0;
    for (int i = 0; i < matchers.size(); i++) {
      count += matchers.get(i).onMetricName() ? 0 : 1;
    }
    return count;
  }

  public boolean namesReplica() {
    for (int i = 0; i < matchers.size(); i++) {
      if (matchers.get(i).onReplica()) {
        return true;
      }
    }
    return false;
  }

  /** Whether it has a matcher {@link Matcher#upToRevision}. */
  public boolean limitsRevision() {
    return matchers.stream().anyMatch(Matcher::limitsRevision);
  }

  /** The bytes in the name of its metric, or {@link #ANY_LENGTH} unless it names just one. */
  public int metricLength() {
    for (int i = 0; i < matchers.size(); i++) {
      Matcher matcher = matchers.get(i);
      if (matcher.onMetricName() && matcher.type() == Matcher.Type.EQUAL) {
        return matcher.value().getBytes(UTF_8).length;
      }
    }
    return ANY_LENGTH;
  }

  /** Whether the matchers on {@code __name__} accept this metric name. */
  public boolean matchesMetric(String metric) {
    for (int i = 0; i < matchers.size(); i++) {
      Matcher matcher = matchers.get(i);
      if (matcher.onMetricName() && !matcher.matches(metric)) {
        return false;
      }
    }
    return true;
  }

  /** The same, for a name in UTF-8. */
  public boolean matchesMetric(byte[] name, int offset, int length) {
    for (int i = 0; i < matchers.size(); i++) {
      Matcher matcher = matchers.get(i);
      if (matcher.onMetricName() && !matcher.matches(name, offset, length)) {
        return false;
      }
    }
    return true;
  }

  /** Whether all the other matchers accept this {@link LabelKeys label key}. */
  public boolean matchesKey(byte[] key, int offset, int length) {
    for (int i = 0; i < matchers.size(); i++) {
      Matcher matcher = matchers.get(i);
      if (!matcher.onMetricName() && !matcher.matchesKey(key, offset, length)) {
        return false;
      }
    }
    return true;
  }

  /**
   * As {@link #matches}, for a key as a scan gives it. A copy has the replica label only there, so
   * an ordinary matcher on that label says nothing of it.
   */
  public boolean yields(SeriesKey key) {
    if (!namesReplica()) {
      return matches(key);
    }
    String label = matchers.stream().filter(Matcher::onReplica).findFirst().orElseThrow().name();
    return withMatchers(
            matchers.stream()
                .filter(each -> each.onReplica() || !each.name().equals(label))
                .toList())
        .matches(key);
  }

  public boolean matches(SeriesKey key) {
    return matchesMetric(key.metric()) && matchesKey(key.bytes(), key.offset(), key.length());
  }
}
