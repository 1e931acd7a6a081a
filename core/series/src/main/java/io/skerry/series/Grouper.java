package io.skerry.series;

import java.util.List;

/** Numbers the groups that series fall into by the values of some labels. */
public interface Grouper {
  /** In UTF-8. Series that agree in these labels are in one group, whatever their metrics. */
  List<byte[]> labelNames();

  /** Not negative, and always the same for one group. */
  int groupOf(SeriesKey key);
}
