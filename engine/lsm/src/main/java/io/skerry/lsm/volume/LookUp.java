package io.skerry.lsm.volume;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.skerry.base.bytes.Slice;
import io.skerry.lsm.coding.Column;
import io.skerry.lsm.file.ChunkWalk;
import io.skerry.lsm.file.TimeRuns;
import io.skerry.lsm.scan.Source;
import io.skerry.lsm.scan.SourceScan;
import io.skerry.lsm.scan.Stretch;
import io.skerry.lsm.volume.VolumeEntry.Verdict;
import io.skerry.rows.ReplicaMarks;
import io.skerry.series.LabelSink;
import io.skerry.series.ScanGuard;
import io.skerry.series.Selection;
import io.skerry.series.SeriesKey;
import io.skerry.series.retention.Erasure;
import io.skerry.series.retention.TimeRanges;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Stands in for some of a volume's files in one scan that needs only labels. It has the series that
 * those files would surely list. For the rest, its {@link UndecidedSeries} say which files must be
 * opened.
 */
public final class LookUp implements SourceScan {
  /** What is asked of one file, and which of its points are gone. */
  public record Question(VolumeEntry coding, long fromNanos, long toNanos, Erasure erasure) {}

  private final ChunkWalk volume;
  private final @Nullable Question[] questions;
  private final ScanGuard guard;
  private final UndecidedSeries doubts;
  private final BitSet listedKeys = new BitSet();

  /** The runs whose verdict is known, and is the same for every series. */
  private final BitSet judgedRuns = new BitSet();

  private final BitSet listedRuns = new BitSet();
  private final long[] presences = new long[Column.CHUNK_POINTS];
  private final BitSet filesInDoubt = new BitSet();
  private final SeriesKey key = new SeriesKey();
  private String metric = "";
  private boolean hasClaims;
  private int batchStart;
  private int batchEnd;

  /**
   * Reads all that it needs of the volume.
   *
   * @param questions by the number of the file; null if nothing is asked of it
   */
  public LookUp(ChunkWalk volume, @Nullable Question[] questions, ScanGuard guard) {
    this.volume = volume;
    this.questions = questions;
    this.guard = guard;
    doubts = new UndecidedSeries(guard);
    while (nextMetric() != null) {
      volume.visitChunks(
          0,
          volume.keyCount(),
          (number, run) -> {
            if (isListed(number, run)) {
              listedKeys.set(number);
            } else if (!filesInDoubt.isEmpty()) {
              doubts.add(volume.key(number, metric, key), filesInDoubt);
            }
            return true;
          });
    }
    // A damaged page must show now, while the files can still be asked instead.
    for (int number = 0; number < volume.keyCount(); number++) {
      volume.key(number, "", key);
      int unmarked = ReplicaMarks.seriesLength(key.bytes(), key.offset(), key.length());
      hasClaims |=
          ReplicaMarks.isClaim(
              new Slice(key.bytes(), key.offset() + unmarked, key.length() - unmarked));
    }
  }

  /** Whether a selected key is that of {@linkplain ReplicaMarks#isClaim claims}. */
  public boolean hasClaims() {
    return hasClaims;
  }

  public UndecidedSeries doubts() {
    return doubts;
  }

  /** If not, it leaves the files that may yet list the series in {@link #filesInDoubt}. */
  private boolean isListed(int number, int run) {
    filesInDoubt.clear();
    if (judgedRuns.get(run)) {
      return listedRuns.get(run);
    }
    TimeRuns times = volume.times(run);
    times.read(presences, 0);
    boolean listed = false;
    boolean bySeries = false;
    // The newest files have had the fewest points deleted.
    for (int at = times.count() - 1; at >= 0 && !listed; at--) {
      int file = VolumeEntry.fileOf(presences[at]);
      Question asked = questions[file];
      if (asked != null) {
        TimeRanges gone = TimeRanges.NONE;
        if (!asked.erasure.isEmpty()) {
          bySeries = true;
          guard.admitKeys(1);
          gone = asked.erasure.of(volume.key(number, metric, key));
        }
        Verdict verdict = asked.coding.judge(presences[at], asked.fromNanos, asked.toNanos, gone);
        listed = verdict == Verdict.YES;
        filesInDoubt.set(
            file, verdict == Verdict.IN_DOUBT || (!listed && maySpare(asked.erasure, gone)));
      }
    }
    if (!bySeries && (listed || filesInDoubt.isEmpty())) {
      judgedRuns.set(run);
      listedRuns.set(run, listed);
    }
    return listed;
  }

  /** Whether less is gone of the series at hand if it has some spelling, which only files know. */
  private boolean maySpare(Erasure erasure, TimeRanges gone) {
    return !gone.isEmpty()
        && erasure.deleted() != null
        && !gone.equals(erasure.of(key.spelled(Integer.MAX_VALUE)));
  }

  /** Gives each key that has a listed series. */
  private void forEachKey(Consumer<SeriesKey> action) {
    guard.admitKeys(listedKeys.cardinality());
    listedKeys.stream().forEach(number -> action.accept(volume.key(number, "", key)));
  }

  /** Reports each metric that has a listed series. */
  private void metrics(LabelSink names) {
    volume.rewind();
    for (Slice name = nextMetric(); name != null; name = nextMetric()) {
      if (!volume.visitChunks(0, volume.keyCount(), (number, run) -> !isListed(number, run))
          && !names.accept(name)) {
        return;
      }
    }
  }

  @Override
  public int keyCount() {
    return volume.keyCount();
  }

  @Override
  public void key(int number, String name, SeriesKey into) {
    volume.key(number, name, into);
  }

  @Override
  public boolean handsOver() {
    return false;
  }

  /** A volume's keys are in order. */
  @Override
  public void sortKeys() {}

  @Override
  public void startBatch(int from, int to) {
    batchStart = from;
    batchEnd = to;
    volume.rewind();
  }

  @Override
  public @Nullable Slice nextMetric() {
    Slice name = volume.nextMetric();
    if (name != null) {
      metric = new String(name.array(), name.offset(), name.length(), UTF_8);
    }
    return name;
  }

  @Override
  public void listPieces(PieceSink sink) {
    volume.visitChunks(
        batchStart,
        batchEnd,
        (number, run) -> {
          if (isListed(number, run)) {
            sink.accept(number, run, Long.MAX_VALUE);
          }
          return true;
        });
  }

  @Override
  public boolean read(long handle, int weightMax, Column into) {
    throw new UnsupportedOperationException("a volume has no points");
  }

  @Override
  public List<Stretch> split(long handle, int points) {
    throw new UnsupportedOperationException("a volume has no points");
  }

  /** For the one scan or listing that it was made for. */
  public Source asSource() {
    Source whole = volume.wholeFile();
    boolean listsEveryKey = listedKeys.cardinality() == volume.storedKeyCount();
    return new Source() {
      @Override
      public Optional<SourceScan> scan(Selection selection, ScanGuard ignored) {
        return listedKeys.isEmpty() ? Optional.empty() : Optional.of(LookUp.this);
      }

      @Override
      public void metrics(ScanGuard ignored, LabelSink names) {
        LookUp.this.metrics(names);
      }

      @Override
      public void labelNames(ScanGuard ignored, LabelSink names) {
        if (listsEveryKey) {
          whole.labelNames(guard, names);
        } else {
          forEachKey(each -> names.acceptNames(each.bytes(), each.offset(), each.length()));
        }
      }

      @Override
      public void labelValues(byte[] name, ScanGuard ignored, LabelSink values) {
        if (listsEveryKey) {
          whole.labelValues(name, guard, values);
        } else {
          forEachKey(each -> values.acceptValue(each.bytes(), each.offset(), each.length(), name));
        }
      }
    };
  }
}
