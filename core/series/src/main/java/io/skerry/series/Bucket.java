package io.skerry.series;

/**
 * What a rollup keeps of consecutive points of one series. A scan gives NaN for the values that its
 * {@link Selection.Use} does not need.
 *
 * @param resolutionMillis zero for a raw point
 * @param count at least two in what a scan gives, which has single points among its others
 * @param lastKind with {@code lastBits}, the last value as {@link Points} have it
 * @param falls the sum of the values that a lower one followed: what a counter lost by its resets
 */
public record Bucket(
    long resolutionMillis,
    long firstNanos,
    long lastNanos,
    long count,
    double first,
    byte lastKind,
    long lastBits,
    double sum,
    double min,
    double max,
    double falls,
    RollupMark.Readers readers) {
  public Bucket(
      long resolutionMillis,
      long firstNanos,
      long lastNanos,
      long count,
      double first,
      byte lastKind,
      long lastBits,
      double sum,
      double min,
      double max,
      double falls) {
    this(
        resolutionMillis,
        firstNanos,
        lastNanos,
        count,
        first,
        lastKind,
        lastBits,
        sum,
        min,
        max,
        falls,
        RollupMark.Readers.ALL);
  }

  public Bucket onlyFor(RollupMark.Readers some) {
    return some == readers
        ? this
        : new Bucket(
            resolutionMillis,
            firstNanos,
            lastNanos,
            count,
            first,
            lastKind,
            lastBits,
            sum,
            min,
            max,
            falls,
            some);
  }

  public static Bucket ofPoint(long resolutionMillis, long nanos, byte kind, long bits) {
    double value = Points.number(kind, bits);
    return new Bucket(resolutionMillis, nanos, nanos, 1, value, kind, bits, value, value, value, 0);
  }

  /** Takes one of the points as which a bucket is stored. */
  public interface FieldSink {
    void accept(RollupMark.Column column, long nanos, byte kind, long bits);

    private void acceptFloat(RollupMark.Column column, long nanos, double number) {
      accept(column, nanos, Points.FLOAT, Double.doubleToRawLongBits(number));
    }
  }

  public void forEachField(FieldSink sink) {
    if (count == 1) {
      sink.accept(RollupMark.Column.POINTS, lastNanos, lastKind, lastBits);
      return;
    }
    sink.accept(RollupMark.Column.COUNT, lastNanos, Points.INTEGER, count);
    sink.acceptFloat(RollupMark.Column.FIRST, firstNanos, first);
    sink.accept(RollupMark.Column.LAST, lastNanos, lastKind, lastBits);
    sink.acceptFloat(RollupMark.Column.SUM, lastNanos, sum);
    sink.acceptFloat(RollupMark.Column.MIN, lastNanos, min);
    sink.acceptFloat(RollupMark.Column.MAX, lastNanos, max);
    sink.acceptFloat(RollupMark.Column.FALLS, lastNanos, falls);
  }

  public double last() {
    return Points.number(lastKind, lastBits);
  }

  public boolean isStaleMarker() {
    return lastBits == Points.STALE_BITS && lastKind == Points.FLOAT;
  }
}
