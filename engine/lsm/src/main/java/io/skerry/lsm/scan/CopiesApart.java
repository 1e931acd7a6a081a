package io.skerry.lsm.scan;

import io.skerry.base.bytes.Slice;
import io.skerry.rows.ReplicaMarks;
import io.skerry.series.LabelKeys;
import io.skerry.series.Matcher;
import io.skerry.series.Selection;
import io.skerry.series.SeriesKey;
import java.util.Collection;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Goes through the copies of a series that a selection with {@linkplain Matcher#onReplica matchers
 * on the replica} asks for. Each is a series of its own, with the label that it was sent with.
 */
public final class CopiesApart {
  private final boolean asStored;
  private final boolean forImport;
  private final Selection onReplica;
  private final byte[] label;
  private final SeriesKey key = new SeriesKey();
  private String metric = "";
  private byte[] series = new byte[0];
  private @Nullable Iterator<Slice> marks;
  private boolean whole;
  private boolean withOverwritten;

  private CopiesApart(List<Matcher> matchers) {
    asStored = matchers.contains(Matcher.COPIES_AS_STORED);
    forImport = asStored || matchers.contains(Matcher.COPIES_FOR_IMPORT);
    onReplica = Selection.of().withMatchers(matchers);
    label = matchers.getFirst().nameBytes();
  }

  static @Nullable CopiesApart of(Selection selection) {
    return selection.namesReplica()
        ? new CopiesApart(selection.matchers().stream().filter(Matcher::onReplica).toList())
        : null;
  }

  /** A scan needs every copy, since what an import needs of one depends on the others. */
  public static Selection ofAllCopies(Selection selection) {
    return !selection.namesReplica()
        ? selection
        : selection.withMatchers(
            selection.matchers().stream().filter(matcher -> !matcher.onReplica()).toList());
  }

  void begin(SeriesKey unmarked, Collection<Slice> all) {
    metric = unmarked.metric();
    series = new Slice(unmarked.bytes(), unmarked.offset(), unmarked.length()).toArray();
    whole =
        all.stream().allMatch(mark -> mark.length() == 0)
            || LabelKeys.find(series, 0, series.length, label) != LabelKeys.ABSENT;
    withOverwritten =
        forImport && all.stream().allMatch(mark -> ReplicaMarks.isClaim(mark) || selects(mark));
    // A claimed sample is stored as an unmarked one, and deletes take it for one too.
    marks =
        whole
            ? List.of(Slice.EMPTY).iterator()
            : all.stream()
                .filter(mark -> !ReplicaMarks.isClaim(mark))
                .sorted(Comparator.comparing(mark -> asStored && mark.length() == 0))
                .toList()
                .iterator();
  }

  /** Whether the series has no copies to tell apart, or has the label as an ordinary one. */
  boolean isWhole() {
    return whole;
  }

  /** Whether the series' revisions come apart too. They go with its unmarked copy. */
  boolean givesRevisions() {
    return forImport && selects(Slice.EMPTY);
  }

  /** The mark of the next selected copy, or null at the series' end. */
  @Nullable Slice next() {
    while (marks != null && marks.hasNext()) {
      Slice mark = marks.next();
      if (selects(mark)) {
        return mark;
      }
    }
    marks = null;
    return null;
  }

  private boolean selects(Slice mark) {
    byte[] labels = mark.length() == 0 ? series : keyWith(mark);
    return onReplica.matches(key.set(metric, labels, 0, labels.length));
  }

  private byte[] keyWith(Slice mark) {
    return label.length == 0
        ? StoredKey.of(key.set(metric, series, 0, series.length), mark).key().toArray()
        : LabelKeys.with(series, label, ReplicaMarks.replicaOf(mark).toArray());
  }

  /** See {@link Matcher#COPIES_AS_STORED}. */
  boolean areAsStored() {
    return asStored;
  }

  boolean isForImport() {
    return forImport;
  }

  /**
   * Whether copies keep the times of their overwritten points, which they may only all together.
   */
  boolean keepsOverwritten() {
    return withOverwritten && !whole;
  }

  /** Points {@code into} at the current copy's labels. */
  void key(SeriesKey into) {
    into.set(metric, key.bytes(), 0, key.length());
  }
}
