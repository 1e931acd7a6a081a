package io.skerry.lsm.scan;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.skerry.series.ByteKeyTable;
import io.skerry.series.LabelSink;
import io.skerry.series.Labels;
import io.skerry.series.Matcher;
import io.skerry.series.Reservation;
import io.skerry.series.ScanGuard;
import io.skerry.series.ScanScope;
import io.skerry.series.Selection;
import io.skerry.series.SeriesCursor;
import io.skerry.series.SeriesKey;
import io.skerry.series.retention.Cutoffs;
import io.skerry.series.retention.DeletedPoints;
import io.skerry.series.retention.Erasure;
import io.skerry.series.retention.SelectorIndex;
import io.skerry.series.retention.TimeRanges;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the names or values that a file's index still lists, though all their series were deleted.
 * Only those of deleted series are in doubt, and one series that is left clears each, so it seldom
 * reads more than the deleted series and the start of the file.
 */
final class VanishedLabels {
  /** Stands in place of a label, for the names of all labels. */
  static final String NAMES = "";

  /** Past this, a scan of what is left is as quick, and needs no memory. */
  private static final int DOUBTED_BYTES_MAX = 1 << 20;

  private static final int REMEMBERED_LABELS_MAX = 16;
  private static final int REMEMBERED_BYTES_MAX = 64 << 10;

  private final Source source;
  private final DeletedPoints deleted;
  private final String label;
  private final byte[] labelBytes;
  private final ScanGuard guard;
  private final ByteKeyTable doubted = new ByteKeyTable();

  private VanishedLabels(Source source, DeletedPoints deleted, String label, ScanGuard guard) {
    this.source = source;
    this.deleted = deleted;
    this.label = label;
    this.guard = guard;
    labelBytes = label.getBytes(UTF_8);
  }

  /** Null if too many are in doubt. */
  static @Nullable ByteKeyTable find(
      Source source, DeletedPoints deleted, String label, ScanGuard guard) {
    ByteKeyTable vanished = deleted.vanished().get(label);
    if (vanished == null) {
      var search = new VanishedLabels(source, deleted, label, guard);
      vanished = search.gatherDoubted() ? search.withoutSurvivors() : null;
      if (vanished != null
          && vanished.heapBytes() <= REMEMBERED_BYTES_MAX
          && deleted.vanished().size() < REMEMBERED_LABELS_MAX) {
        deleted.vanished().put(label, vanished);
      }
    }
    return vanished;
  }

  private boolean gatherDoubted() {
    Reservation memory = new Reservation(guard);
    LabelSink doubt =
        (bytes, from, to) -> {
          memory.growTo(doubted.heapBytesToAdd(to - from));
          doubted.intern(bytes, from, to);
          return true;
        };
    for (Selection covering : deleted.index().covering()) {
      try (ScanScope scope = new ScanScope(guard)) {
        if (label.equals(Labels.METRIC_NAME)) {
          doubtMetrics(covering, scope, doubt);
        } else {
          doubtKeys(covering, scope, doubt);
        }
      }
    }
    return !tooManyDoubted();
  }

  private boolean tooManyDoubted() {
    return doubted.heapBytes() > DOUBTED_BYTES_MAX;
  }

  private void doubtMetrics(Selection covering, ScanGuard scope, LabelSink doubt) {
    int steps = deleted.index().stepsPerKey();
    SeriesCursor series = open(source, covering, scope);
    while (!tooManyDoubted() && series.next()) {
      guard.admitKeys(steps);
      if (deleted.index().namesReplicas()
          || !deleted.addTo(TimeRanges.NONE, series.key()).isEmpty()) {
        report(series.key(), doubt);
      }
    }
  }

  /**
   * It goes by keys, since a merge's output may list keys whose series are in the other outputs.
   */
  private void doubtKeys(Selection covering, ScanGuard scope, LabelSink doubt) {
    SelectorIndex index = deleted.index();
    int steps = index.stepsPerKey();
    List<Matcher> onKeys = covering.matchers().stream().filter(m -> !m.onMetricName()).toList();
    SourceScan scan = source.scan(covering.withMatchers(onKeys), scope).orElse(null);
    var key = new SeriesKey();
    for (int number = 0; scan != null && number < scan.keyCount() && !tooManyDoubted(); number++) {
      guard.admitKeys(1 + steps);
      scan.key(number, "", key);
      if (index.singlesOutMetrics()
          || index.singlesOutKey(key.bytes(), key.offset(), key.length())) {
        report(key, doubt);
      }
    }
  }

  private ByteKeyTable withoutSurvivors() {
    var vanished = new ByteKeyTable();
    if (doubted.size() == 0) {
      return vanished;
    }
    BitSet left = new BitSet();
    left.set(0, doubted.size());
    LabelSink clear =
        (bytes, from, to) -> {
          int number = doubted.find(bytes, from, to);
          if (number >= 0) {
            left.clear(number);
          }
          return true;
        };
    List<String> texts = IntStream.range(0, doubted.size()).mapToObj(doubted::text).toList();
    SeriesCursor series =
        open(
            new ErasingSource(source, new Erasure(Cutoffs.NONE, deleted, null)),
            label.equals(NAMES) ? Selection.of() : Selection.of(Matcher.anyOf(label, texts)),
            guard);
    while (!left.isEmpty() && series.next()) {
      guard.check();
      report(series.key(), clear);
    }
    left.stream()
        .forEach(each -> vanished.intern(doubted.arena(), doubted.start(each), doubted.end(each)));
    return vanished;
  }

  private static SeriesCursor open(Source of, Selection selection, ScanGuard guard) {
    return SeriesCursors.open(List.of(of), selection.withNeed(Selection.Need.LABELS), guard);
  }

  private void report(SeriesKey key, LabelSink sink) {
    switch (label) {
      case NAMES -> sink.acceptNames(key.bytes(), key.offset(), key.length());
      case Labels.METRIC_NAME -> sink.accept(key.metric());
      default -> sink.acceptValue(key.bytes(), key.offset(), key.length(), labelBytes);
    }
  }
}
