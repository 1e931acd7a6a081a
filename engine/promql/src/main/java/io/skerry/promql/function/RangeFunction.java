package io.skerry.promql.function;

import io.skerry.base.format.Since;
import io.skerry.promql.model.Row;
import io.skerry.series.Selection;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The functions from a window of points to one value. */
public enum RangeFunction {
  /** What an instant selector does. */
  LATEST,
  /** What {@code timestamp} does to an instant selector. */
  LATEST_TIMESTAMP,
  RATE,
  INCREASE,
  DELTA,
  IRATE,
  IDELTA,
  DERIV,
  PREDICT_LINEAR,
  DOUBLE_EXPONENTIAL_SMOOTHING,
  CHANGES,
  RESETS,
  SUM_OVER_TIME,
  AVG_OVER_TIME,
  MIN_OVER_TIME,
  MAX_OVER_TIME,
  COUNT_OVER_TIME,
  PRESENT_OVER_TIME,
  FIRST_OVER_TIME,
  LAST_OVER_TIME,
  STDDEV_OVER_TIME,
  STDVAR_OVER_TIME,
  QUANTILE_OVER_TIME,
  MAD_OVER_TIME,
  TS_OF_MIN_OVER_TIME,
  TS_OF_MAX_OVER_TIME,
  TS_OF_FIRST_OVER_TIME,
  TS_OF_LAST_OVER_TIME,
  /** What a register rose by, or NaN where its readings cannot tell. It is always anchored. */
  @Since(6)
  CONSUMPTION;

  private static final Map<String, RangeFunction> BY_NAME =
      Stream.of(values())
          .filter(function -> !function.seesStaleMarkers())
          .collect(Collectors.toMap(f -> f.name().toLowerCase(Locale.ROOT), f -> f));

  public static @Nullable RangeFunction named(String name) {
    return BY_NAME.get(name);
  }

  public boolean seesStaleMarkers() {
    return this == LATEST || this == LATEST_TIMESTAMP;
  }

  public Selection.Use use() {
    return switch (this) {
      case LATEST, LATEST_TIMESTAMP -> Selection.Use.INSTANTS;
      case RATE, INCREASE, IRATE, RESETS, CONSUMPTION -> Selection.Use.COUNTERS;
      case SUM_OVER_TIME, AVG_OVER_TIME, COUNT_OVER_TIME, PRESENT_OVER_TIME -> Selection.Use.SUMS;
      case MIN_OVER_TIME, TS_OF_MIN_OVER_TIME -> Selection.Use.MINIMA;
      case MAX_OVER_TIME, TS_OF_MAX_OVER_TIME -> Selection.Use.MAXIMA;
      default -> Selection.Use.TRENDS;
    };
  }

  public boolean dropsName() {
    return this != LATEST && this != FIRST_OVER_TIME && this != LAST_OVER_TIME;
  }

  public int scalarArguments() {
    return switch (this) {
      case PREDICT_LINEAR, QUANTILE_OVER_TIME -> 1;
      case DOUBLE_EXPONENTIAL_SMOOTHING -> 2;
      default -> 0;
    };
  }

  double apply(Window window) {
    return switch (this) {
      case LATEST, LAST_OVER_TIME -> window.last();
      case LATEST_TIMESTAMP ->
          Row.present(window.last()) ? window.epochSeconds(window.to - 1) : Row.ABSENT;
      case RATE -> Trends.extrapolatedChange(window, true, window.rangeMillis / 1e3);
      case INCREASE -> Trends.extrapolatedChange(window, true, 1);
      case DELTA -> Trends.extrapolatedChange(window, false, 1);
      case CONSUMPTION -> Trends.consumption(window);
      case IRATE -> Trends.lastChange(window, true);
      case IDELTA -> Trends.lastChange(window, false);
      case DERIV -> Trends.regression(window, false);
      case PREDICT_LINEAR -> Trends.regression(window, true);
      case DOUBLE_EXPONENTIAL_SMOOTHING -> Trends.smoothed(window);
      case CHANGES -> Trends.countSteps(window, false);
      case RESETS -> Trends.countSteps(window, true);
      case SUM_OVER_TIME -> Statistics.sum(window.values, window.from, window.to, 1);
      case AVG_OVER_TIME -> Statistics.mean(window.values, window.from, window.to);
      case MIN_OVER_TIME -> Statistics.extreme(window.values, window.from, window.to, -1);
      case MAX_OVER_TIME -> Statistics.extreme(window.values, window.from, window.to, 1);
      case COUNT_OVER_TIME -> window.count();
      case PRESENT_OVER_TIME -> 1;
      case FIRST_OVER_TIME -> window.first();
      case STDDEV_OVER_TIME ->
          Math.sqrt(Statistics.variance(window.values, window.from, window.to));
      case STDVAR_OVER_TIME -> Statistics.variance(window.values, window.from, window.to);
      case QUANTILE_OVER_TIME -> Statistics.quantile(window.firstArgument, window.copyValues());
      case MAD_OVER_TIME -> Statistics.medianAbsoluteDeviation(window.copyValues());
      case TS_OF_MIN_OVER_TIME ->
          window.epochSeconds(Statistics.indexOfExtreme(window.values, window.from, window.to, -1));
      case TS_OF_MAX_OVER_TIME ->
          window.epochSeconds(Statistics.indexOfExtreme(window.values, window.from, window.to, 1));
      case TS_OF_FIRST_OVER_TIME -> window.epochSeconds(window.from);
      case TS_OF_LAST_OVER_TIME -> window.epochSeconds(window.to - 1);
    };
  }
}
