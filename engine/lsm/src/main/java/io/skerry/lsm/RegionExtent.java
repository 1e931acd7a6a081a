package io.skerry.lsm;

import io.skerry.lsm.buffer.BufferContents;
import io.skerry.lsm.scan.SpellingSearch;
import io.skerry.series.ScanGuard;
import io.skerry.series.Selection;
import io.skerry.series.SeriesKey;
import io.skerry.series.SeriesSnapshot;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * The files of a {@link RegionView}, by name, and how many streams each of its buffers had. Files
 * never change and streams are only added, so whatever a later view adds lies beyond these.
 */
record RegionExtent(Set<String> files, Map<Object, Integer> streamsByBuffer)
    implements SeriesSnapshot.Extent {

  /** Implements {@link SeriesSnapshot#seriesBeyond}. */
  static RegionExtent advance(
      SeriesSnapshot.Extent earlier, RegionView view, long sinceNanos, Consumer<SeriesKey> found) {
    RegionExtent seen =
        earlier instanceof RegionExtent extent ? extent : new RegionExtent(Set.of(), Map.of());
    RegionExtent next = new RegionExtent(new HashSet<>(), new HashMap<>());
    var recent = new Selection(List.of(), sinceNanos, Long.MAX_VALUE, Selection.Need.LABELS);
    for (FileInfo file : view.files()) {
      next.files.add(file.name());
      if (!seen.files.contains(file.name()) && file.overlaps(sinceNanos, Long.MAX_VALUE)) {
        SpellingSearch.list(view.opener().source(file), recent, ScanGuard.NONE, found);
      }
    }
    for (BufferSnapshot buffer : view.buffers()) {
      BufferContents contents = buffer.contents();
      int first = seen.streamsByBuffer.getOrDefault(contents.identity(), 0);
      next.streamsByBuffer.put(contents.identity(), contents.seriesFromStream(first, found));
    }
    return next;
  }
}
