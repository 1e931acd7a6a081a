package io.skerry.lsm.scan;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.skerry.base.Spelling;
import io.skerry.base.bytes.Slice;
import io.skerry.rows.ReplicaMarks;
import io.skerry.series.Labels;
import io.skerry.series.Matcher;
import io.skerry.series.Reservation;
import io.skerry.series.ScanGuard;
import io.skerry.series.ScanScope;
import io.skerry.series.Selection;
import io.skerry.series.SeriesKey;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds the {@link Spelling} of each of some series. A series' replicas and rollups count as the
 * series. It has the lines of one measurement at most, so the first source with lines settles it.
 */
public final class SpellingSearch {
  private static final int HEAP_PER_SERIES = 256;

  /** A name is also in the matcher, as an expression and as bytes. */
  private static final int HEAP_PER_CHARACTER = 4;

  private static final int BATCH_KEYS = 16 << 10;

  private record Series(String metric, Slice key) {}

  /** What is known of a series so far. */
  public static final class Wanted {
    private final Series series;
    private int spelling = Spelling.NO_LINE;
    private boolean exists;
    private @Nullable Wanted unless;

    private Wanted(Series series) {
      this.series = series;
    }

    public String metric() {
      return series.metric;
    }

    public int spelling() {
      return spelling;
    }

    public boolean exists() {
      return exists;
    }

    /** Takes in an older part's spelling. */
    public void found(int older) {
      exists = true;
      spelling = Spelling.join(older, spelling);
    }

    private boolean isOpen() {
      return unless == null ? !Spelling.isOfLines(spelling) : !exists && unless.isOpen();
    }

    private SeriesKey key() {
      return new SeriesKey()
          .set(series.metric, series.key.array(), series.key.offset(), series.key.length());
    }
  }

  /** A search names every label, and would take the few places of a buffer's index. */
  private record Guard(ScanGuard of) implements ScanGuard {
    @Override
    public void check() {
      of.check();
    }

    @Override
    public void reserve(long bytes) {
      of.reserve(bytes);
    }

    @Override
    public void release(long bytes) {
      of.release(bytes);
    }

    @Override
    public void beforeFetch() {
      of.beforeFetch();
    }

    @Override
    public boolean indexesLabels() {
      return false;
    }
  }

  private final ScanGuard guard;
  private final Reservation memory;
  private final int bytesMax;
  private final Map<Series, Wanted> wanted = new LinkedHashMap<>();
  private long bytes;

  /** The selection is made anew when half of its series are settled. */
  private long untilStale;

  private boolean isStale;
  private @Nullable Selection selection;

  public SpellingSearch(ScanGuard guard) {
    this.guard = guard;
    memory = new Reservation(guard);
    bytesMax = guard.batchBytes();
  }

  /** It keeps the key's bytes. */
  public Wanted add(String metric, Slice key) {
    isStale = true;
    bytes += HEAP_PER_SERIES + (long) HEAP_PER_CHARACTER * metric.length() + 2L * key.length();
    memory.growTo(bytes);
    return wanted.computeIfAbsent(new Series(metric, ReplicaMarks.seriesOf(key)), Wanted::new);
  }

  /** Asks only whether a series exists, and only as long as no lines of another are found. */
  public Wanted addUnless(Wanted other, String metric, Slice key) {
    int count = wanted.size();
    Wanted added = add(metric, key);
    added.unless = wanted.size() > count ? other : added.unless;
    return added;
  }

  /** Whether it takes the guard's {@link ScanGuard#batchBytes}. */
  public boolean isFull() {
    return bytes > bytesMax;
  }

  public void clear() {
    wanted.clear();
    bytes = 0;
    isStale = true;
  }

  /** It has the series that are still open, and few others. Null if there are none. */
  public @Nullable Selection selection() {
    if (isStale) {
      List<Wanted> open = wanted.values().stream().filter(Wanted::isOpen).toList();
      untilStale = (open.stream().filter(each -> each.unless == null).count() + 1) / 2;
      isStale = false;
      var labels = new CommonLabels(Integer.MAX_VALUE, ScanGuard.NONE);
      open.stream().filter(each -> each.unless == null).forEach(each -> labels.add(each.key()));
      List<String> names = open.stream().map(Wanted::metric).distinct().toList();
      selection =
          open.isEmpty()
              ? null
              : Selection.of(Matcher.anyOf(Labels.METRIC_NAME, names)).and(labels.matchers());
    }
    return selection;
  }

  /** Blocks. Sources come newest first. */
  public void read(Source source) {
    read(source, Selection.of());
  }

  void read(Source source, Selection range) {
    Selection open = selection();
    if (open != null) {
      list(source, range.and(open.matchers()), guard, this::take);
    }
  }

  private void take(SeriesKey stored) {
    Slice key = ReplicaMarks.seriesOf(new Slice(stored.bytes(), stored.offset(), stored.length()));
    Wanted series = wanted.get(new Series(stored.metric(), key));
    if (series != null && series.isOpen()) {
      series.found(stored.spelling());
      isStale |= !series.isOpen() && series.unless == null && --untilStale == 0;
    }
  }

  /** Blocks. Gives a source's selected series as they are stored, maybe repeatedly. */
  public static void list(
      Source source, Selection selection, ScanGuard guard, Consumer<SeriesKey> found) {
    try (ScanScope scope = new ScanScope(guard)) {
      SourceScan scan =
          source.scan(selection.withNeed(Selection.Need.LABELS), new Guard(scope)).orElse(null);
      for (int from = 0; scan != null && from < scan.keyCount(); from += BATCH_KEYS) {
        scan.startBatch(from, Math.min(scan.keyCount(), from + BATCH_KEYS));
        listBatch(scan, scope, found);
      }
    }
  }

  private static void listBatch(SourceScan scan, ScanGuard guard, Consumer<SeriesKey> found) {
    SeriesKey key = new SeriesKey();
    for (Slice name; (name = scan.nextMetric()) != null; ) {
      guard.check();
      String metric = new String(name.array(), name.offset(), name.length(), UTF_8);
      int[] last = {-1};
      scan.listPieces(
          (number, _, _) -> {
            int spelling = number == last[0] ? SourceScan.UNNAMED : scan.spelling(number);
            last[0] = number;
            if (spelling != SourceScan.UNNAMED) {
              scan.key(number, metric, key);
              found.accept(key.spelled(spelling));
            }
          });
    }
  }
}
