package io.skerry.lsm.migration;

import io.skerry.base.bytes.Slice;
import io.skerry.lsm.scan.KeyChoice;
import io.skerry.lsm.scan.PartOutline;
import io.skerry.lsm.scan.Source;
import io.skerry.lsm.scan.SourceScan;
import io.skerry.series.LabelSink;
import io.skerry.series.Matcher;
import io.skerry.series.ScanGuard;
import io.skerry.series.Selection;
import io.skerry.series.retention.Selector;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A file or buffer with writes from before format level 6. See {@link WriteContests}. */
public record OrderedSource(Source source) implements Source {
  public static Source of(Source source, boolean isOrdered) {
    return isOrdered ? new OrderedSource(source) : source;
  }

  @Override
  public boolean isOrdered() {
    return true;
  }

  @Override
  public Optional<SourceScan> scan(Selection selection, ScanGuard guard) {
    return source.scan(selection, guard);
  }

  @Override
  public @Nullable List<PartOutline> partsOf(
      Slice metric, Selection range, KeyChoice keys, ScanGuard guard) {
    return source.partsOf(metric, range, keys, guard);
  }

  @Override
  public List<Matcher> indexed(List<Matcher> matchers) {
    return source.indexed(matchers);
  }

  @Override
  public Set<Selector> unmatched() {
    return source.unmatched();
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
