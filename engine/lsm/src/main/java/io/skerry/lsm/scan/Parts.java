package io.skerry.lsm.scan;

import io.skerry.series.Points;

/** One series' points, a part in time after another. */
interface Parts {
  /** Fills in the next part, which is not empty, or returns false at the end. */
  boolean next(Points into);

  /** Goes back to before the first part. */
  void rewind();
}
