package io.skerry.lsm;

import static java.util.Objects.requireNonNull;

import io.skerry.lsm.buffer.BufferContents;
import io.skerry.lsm.migration.OrderedSource;
import io.skerry.lsm.scan.ErasingSource;
import io.skerry.lsm.scan.Source;
import io.skerry.lsm.scan.SourceScan;
import io.skerry.series.LabelSink;
import io.skerry.series.Matcher;
import io.skerry.series.ScanGuard;
import io.skerry.series.Selection;
import io.skerry.series.retention.Erasure;
import java.util.List;
import java.util.Optional;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * A file or buffer that a read needs.
 *
 * @param file null for a buffer
 * @param place null unless a volume describes it
 * @param stored with its expired and deleted points
 * @param inVolume the part of the erasure that its volume still lists
 * @param shown without those, but for the ones before the view's {@code retainFromNanos}
 * @param beginsBefore whether it may have a point before a time
 */
record Part(
    @Nullable FileInfo file,
    Volumes.@Nullable Place place,
    Source stored,
    Erasure erasure,
    Erasure inVolume,
    Source shown,
    LongPredicate beginsBefore) {
  static Part of(
      FileInfo file,
      Volumes.@Nullable Place place,
      Source stored,
      Erasure erasure,
      Erasure inVolume,
      boolean isOrdered) {
    return new Part(
        file,
        place,
        stored,
        erasure,
        inVolume,
        OrderedSource.of(ErasingSource.of(stored, erasure), isOrdered),
        nanos -> file.minNanos() < nanos);
  }

  static Part of(BufferContents stored, Erasure erasure, boolean isOrdered) {
    return new Part(
        null,
        null,
        stored,
        erasure,
        erasure,
        OrderedSource.of(ErasingSource.of(stored, erasure), isOrdered),
        nanos -> nanos > Long.MIN_VALUE && stored.overlaps(Long.MIN_VALUE, nanos - 1));
  }

  /** Its volume's number for it. */
  int number() {
    return requireNonNull(place).number();
  }

  /** Whether it is a file whose points are all in the selection's range. */
  boolean liesIn(Selection range) {
    return file != null
        && range.minNanos() <= file.minNanos()
        && file.maxNanos() <= range.maxNanos();
  }

  /** The same, but that its scans show only the series that these accept too. */
  Part narrowed(List<Matcher> matchers) {
    return matchers.isEmpty()
        ? this
        : new Part(
            file, place, stored, erasure, inVolume, new Narrowed(shown, matchers), beginsBefore);
  }

  private record Narrowed(Source source, List<Matcher> matchers) implements Source {
    @Override
    public Optional<SourceScan> scan(Selection selection, ScanGuard guard) {
      return source.scan(selection.and(matchers), guard);
    }

    @Override
    public boolean isOrdered() {
      return source.isOrdered();
    }

    @Override
    public void metrics(ScanGuard guard, LabelSink names) {
      source.metrics(guard, names);
    }

    @Override
    public void labelNames(ScanGuard guard, LabelSink names) {
      source.labelNames(guard, names);
    }

    @Override
    public void labelValues(byte[] name, ScanGuard guard, LabelSink values) {
      source.labelValues(name, guard, values);
    }
  }
}
