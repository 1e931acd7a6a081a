package io.skerry.lsm.scan;

import io.skerry.series.Bucket;
import io.skerry.series.Floats;
import io.skerry.series.FloatsTaker;
import io.skerry.series.GroupedValues;
import io.skerry.series.Grouper;
import io.skerry.series.Points;
import io.skerry.series.SeriesCursor;
import io.skerry.series.SeriesKey;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The series that have no marked key, and then those that have. The two share no key. */
public final class CursorSequence implements SeriesCursor {
  private final boolean joinsCopies;
  private SeriesCursor current;

  /** Null once it is the current one. */
  private @Nullable SeriesCursor marked;

  private long earlierBatches;

  public CursorSequence(SeriesCursor unmarked, SeriesCursor marked) {
    current = unmarked;
    this.marked = marked;
    joinsCopies = marked.joinsCopies();
  }

  @Override
  public boolean next() {
    return current.next() || (turnToMarked() && current.next());
  }

  @Override
  public boolean next(Predicate<SeriesKey> wanted) {
    return current.next(wanted) || (turnToMarked() && current.next(wanted));
  }

  @Override
  public int nextLatest(Grouper grouper, GroupedValues into) {
    return current.nextLatest(grouper, into);
  }

  @Override
  public void nextFloats(Grouper grouper, FloatsTaker taker) {
    current.nextFloats(grouper, taker);
  }

  private boolean turnToMarked() {
    if (marked == null) {
      return false;
    }
    earlierBatches = current.batch();
    current = marked;
    marked = null;
    return true;
  }

  @Override
  public long batch() {
    return earlierBatches + current.batch();
  }

  @Override
  public boolean joinsCopies() {
    return joinsCopies;
  }

  @Override
  public SeriesKey key() {
    return current.key();
  }

  @Override
  public int spelling() {
    return current.spelling();
  }

  @Override
  public int group(Grouper grouper) {
    return current.group(grouper);
  }

  @Override
  public Points points() {
    return current.points();
  }

  @Override
  public int pointCount() {
    return current.pointCount();
  }

  @Override
  public @Nullable Floats floats() {
    return current.floats();
  }

  @Override
  public List<Bucket> buckets() {
    return current.buckets();
  }

  @Override
  public boolean nextPart() {
    return current.nextPart();
  }

  @Override
  public void rewind() {
    current.rewind();
  }
}
