package io.skerry.series.retention;

import io.skerry.series.SeriesKey;

/** Points that one rewrite takes out of its files, though no rule or tombstone covers them. */
public interface TakenPoints {
  /** Adds their times under a stored key. */
  TimeRanges addTo(TimeRanges gone, SeriesKey stored);
}
