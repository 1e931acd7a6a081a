package io.skerry.lsm.volume;

import io.skerry.lsm.scan.CommonLabels;
import io.skerry.series.Matcher;
import io.skerry.series.ScanGuard;
import io.skerry.series.SeriesKey;
import java.util.BitSet;
import java.util.List;

/** The series of a {@link LookUp} that only their files can decide. */
public final class UndecidedSeries {
  /** With more values than this, a label is not worth narrowing a scan by. */
  private static final int VALUES_MAX = 256;

  private final BitSet files = new BitSet();
  private final CommonLabels labels;

  UndecidedSeries(ScanGuard guard) {
    labels = new CommonLabels(VALUES_MAX, guard);
  }

  void add(SeriesKey series, BitSet inFiles) {
    files.or(inFiles);
    labels.add(series);
  }

  /** The files to ask, by number. */
  public BitSet files() {
    return files;
  }

  /** They accept all of the series, and few others. */
  public List<Matcher> matchers() {
    return labels.matchers();
  }
}
