package io.skerry.lsm;

import java.util.HashSet;
import java.util.Set;

/**
 * Decides, for one scan of one file, whether a page that is not cached is fetched alone. A look-up
 * touches a few scattered pages, and fetching a megabyte for each would cost 60 times the bytes.
 */
final class ReadAhead {
  private static final int SINGLE_PAGES_MAX = 32;

  private final Set<Integer> fetchedAlone = new HashSet<>();
  private boolean wantsSegments;

  /** Notes a miss. From the third page in a row on, or after many, segments are fetched. */
  boolean wantsSegments(int page) {
    wantsSegments |=
        fetchedAlone.size() == SINGLE_PAGES_MAX
            || (fetchedAlone.contains(page - 1) && fetchedAlone.contains(page - 2));
    if (!wantsSegments) {
      fetchedAlone.add(page);
    }
    return wantsSegments;
  }
}
