package io.skerry.lsm;

import io.skerry.base.bytes.Slice;
import io.skerry.lsm.buffer.BufferContents;
import io.skerry.lsm.scan.CopiesApart;
import io.skerry.lsm.scan.SpellingSearch;
import io.skerry.series.ScanGuard;
import io.skerry.series.Selection;
import io.skerry.series.SeriesKey;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * The spellings of a region's series, as its buffers and files record them. Expired points count,
 * since a longer period may show them again. Deleted ones do not.
 */
record StoredSpellings(RegionView view) {
  /** Blocks. One of the view's buffers, with all of its names decided. */
  BufferContents named(int buffer, ScanGuard guard) {
    return view.buffers()
        .get(buffer)
        .contents()
        .named(search -> read(search, buffer, guard), guard);
  }

  /** Reads so many of the oldest buffers, and then the files, until nothing is open. */
  private void read(SpellingSearch search, int buffers, ScanGuard guard) {
    IntStream.range(0, buffers)
        .mapToObj(each -> named(each, guard))
        .toList()
        .reversed()
        .forEach(search::read);
    List<Part> parts = search.selection() == null ? List.of() : parts(Selection.of()).reversed();
    parts.stream().filter(part -> part.place() == null).forEach(part -> search.read(part.shown()));
    for (DescribedParts described : DescribedParts.among(parts, view.indexes())) {
      Selection open = search.selection();
      if (open != null) {
        BitSet holders = described.ask(open, guard).toOpen();
        described.parts().stream()
            .filter(part -> holders.get(part.number()))
            .forEach(part -> search.read(part.shown()));
      }
    }
  }

  private List<Part> parts(Selection range) {
    return view.fileParts(range, view.erasures().withoutRules(), Long.MIN_VALUE, Long.MAX_VALUE);
  }

  /** Implements {@link io.skerry.series.SeriesSnapshot#spellings}. */
  void list(Selection asked, ScanGuard guard, Consumer<SeriesKey> found) {
    var search = new SpellingSearch(guard);
    Runnable answer =
        () -> {
          read(search, view.buffers().size(), guard);
          search.forEach(found);
          search.clear();
        };
    Consumer<SeriesKey> ask =
        stored -> {
          Slice key = new Slice(stored.bytes(), stored.offset(), stored.length());
          search.add(stored.metric(), Slice.of(key.toArray())).found(stored.spelling());
          if (search.isFull()) {
            answer.run();
          }
        };
    Selection selection = CopiesApart.ofAllCopies(asked);
    Selection ofPoints = selection.withNeed(Selection.Need.ALL_POINTS);
    DescribedParts.leftToOpen(parts(selection), view.indexes(), each -> each.ask(ofPoints, guard))
        .forEach(part -> SpellingSearch.list(part.shown(), selection, guard, ask));
    for (int buffer = 0; buffer < view.buffers().size(); buffer++) {
      SpellingSearch.list(named(buffer, guard), selection, guard, ask);
    }
    answer.run();
  }
}
