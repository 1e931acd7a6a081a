package io.skerry.promql.model;

import java.util.regex.Pattern;

/**
 * The names of OTLP's deltas, whose points are amounts since the one before. Those of a histogram
 * end like a counter's, so tools take their {@code rate}, and steady traffic then shows as none.
 */
public final class DeltaNames {
  /** Those that end like a counter's, as a matcher's pattern. */
  public static final String OF_HISTOGRAMS = ".+_delta_(count|sum|bucket)";

  private static final Pattern ANY = Pattern.compile(".+_delta|" + OF_HISTOGRAMS, Pattern.DOTALL);

  private DeltaNames() {}

  public static boolean includes(String metric) {
    return ANY.matcher(metric).matches();
  }
}
