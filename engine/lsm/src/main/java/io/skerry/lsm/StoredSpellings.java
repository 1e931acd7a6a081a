package io.skerry.lsm;

import io.skerry.lsm.buffer.BufferContents;
import io.skerry.lsm.scan.CopiesApart;
import io.skerry.lsm.scan.SpellingSearch;
import io.skerry.rows.ReplicaMarks;
import io.skerry.series.ScanGuard;
import io.skerry.series.Selection;
import io.skerry.series.SeriesKey;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import org.agrona.collections.LongHashSet;

/**
 * The spellings of a region's series, as its buffers and files record them. Expired points count,
 * since a longer period may show them again. Deleted ones do not.
 */
record StoredSpellings(RegionView view) {
  /** Each search passes over the buffers, so it must grow with them. The flush has this heap. */
  private static final int SEARCH_SHARE = 4;

  private static final int SEARCH_BYTES_MAX = 128 << 20;

  private record Searches(int batchBytes) implements ScanGuard {
    @Override
    public void check() {}
  }

  /** Decides a buffer's names, given a way to search what is older. */
  private interface Namer {
    BufferContents name(BufferContents buffer, Consumer<SpellingSearch> older);
  }

  /** Blocks. Decides all names of the view's buffers, for good. */
  void nameAll() {
    long bytes = view.buffers().stream().mapToLong(BufferSnapshot::memoryBytes).max().orElse(0);
    var guard =
        new Searches(
            Math.clamp(bytes / SEARCH_SHARE, ScanGuard.NONE.batchBytes(), SEARCH_BYTES_MAX));
    named(view.buffers(), ScanGuard.NONE, (buffer, older) -> buffer.named(older, guard));
  }

  /** May block. So many of the oldest buffers, in which a selection's series have their names. */
  List<BufferContents> buffersFor(int count, Selection selection, ScanGuard guard) {
    List<BufferSnapshot> buffers = view.buffers().subList(0, count);
    LongHashSet names = new LongHashSet();
    buffers.forEach(buffer -> buffer.contents().namesInDoubt(selection, names::add));
    if (names.isEmpty()) {
      return named(buffers, guard, (buffer, _) -> buffer);
    }
    Selection keys =
        Selection.of()
            .and(
                CopiesApart.ofAllCopies(selection).matchers().stream()
                    .filter(each -> !each.onMetricName() && !each.limitsRevision())
                    .toList());
    return named(
        buffers, guard, (buffer, older) -> buffer.namedFor(keys, names::contains, older, guard));
  }

  private List<BufferContents> named(List<BufferSnapshot> buffers, ScanGuard guard, Namer namer) {
    List<BufferContents> named = new ArrayList<>();
    for (BufferSnapshot buffer : buffers) {
      named.add(namer.name(buffer.contents(), search -> read(search, named, guard)));
    }
    return named;
  }

  /** Reads some buffers, and then the files, until nothing is open. */
  private void read(SpellingSearch search, List<BufferContents> buffers, ScanGuard guard) {
    buffers.reversed().forEach(search::read);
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
    var series = new SeriesKey();
    Consumer<SeriesKey> unmark =
        key -> {
          int length = ReplicaMarks.seriesLength(key.bytes(), key.offset(), key.length());
          found.accept(
              series.set(key.metric(), key.bytes(), key.offset(), length).spelled(key.spelling()));
        };
    Selection selection = CopiesApart.ofAllCopies(asked);
    Selection ofPoints = selection.withNeed(Selection.Need.ALL_POINTS);
    DescribedParts.leftToOpen(parts(selection), view.indexes(), each -> each.ask(ofPoints, guard))
        .forEach(part -> SpellingSearch.list(part.shown(), selection, guard, unmark));
    buffersFor(view.buffers().size(), selection, guard)
        .forEach(buffer -> SpellingSearch.list(buffer, selection, guard, unmark));
  }
}
