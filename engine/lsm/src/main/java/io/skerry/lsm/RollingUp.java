package io.skerry.lsm;

import io.skerry.base.Invariant;
import io.skerry.lsm.file.FileImage;
import io.skerry.lsm.rollup.RollupFiles;
import io.skerry.lsm.scan.StoredSeries;
import io.skerry.series.retention.RollupCutoffs;
import io.skerry.series.retention.RollupRange;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A {@link RollupPlan} at work, one file of buckets a step. It makes them from the points as a read
 * shows them, and then gives the {@link #compactions} that take those points out of their files.
 * The two must be committed at once. For one thread at a time, until a step fails.
 */
public final class RollingUp {
  private record Making(RollupRange range, List<FileInfo> sources, RollupFiles files) {}

  private final RollupPlan plan;
  private final OpenFiles opener;
  private final long heapBytes;
  private final Merge.Sink sink;
  private final List<FileInfo> outputs = new ArrayList<>();
  private @Nullable Making making;
  private @Nullable List<Compaction> compactions;
  private long throughNanos = Long.MAX_VALUE;

  RollingUp(RollupPlan plan, OpenFiles opener, long heapBytes, Merge.Sink sink) {
    this.plan = plan;
    this.opener = opener;
    this.heapBytes = heapBytes;
    this.sink = sink;
  }

  public boolean isDone() {
    return compactions != null;
  }

  /** What is written so far. */
  public List<FileInfo> outputs() {
    return List.copyOf(outputs);
  }

  /** Once it is done. Oldest first, and none if nothing was due. */
  public List<Compaction> compactions() {
    return Objects.requireNonNull(compactions);
  }

  /** Once it is committed, nothing is due up to this time. */
  public long throughNanos() {
    return throughNanos;
  }

  /**
   * The outputs of the last compaction, and the buckets as further ones. So any later delete of
   * their points covers them too.
   */
  public List<FileInfo> after(List<FileInfo> lastOutputs) {
    List<FileInfo> all = new ArrayList<>(lastOutputs);
    for (FileInfo file : outputs) {
      Compaction last = compactions().getLast();
      all.add(last.place(file.asPart(all.size()), last.inputs().getFirst().window()).withTable(0));
    }
    return all;
  }

  /** Writes the next file, unless no point was left. Blocks. */
  public Optional<FileInfo> writeNext(String name) throws IOException {
    Optional<FileImage> image;
    try {
      image = nextImage();
    } catch (UncheckedIOException e) {
      throw new IOException(e.getMessage(), e);
    }
    if (image.isEmpty()) {
      return Optional.empty();
    }
    sink.store(name, image.get());
    outputs.add(FileInfo.of(name, image.get(), 0, false));
    return Optional.of(outputs.getLast());
  }

  private Optional<FileImage> nextImage() {
    if (making == null) {
      long firstNanos = firstDueNanos();
      if (firstNanos == plan.cutoffs().latestNanos()) {
        compactions = List.of();
        return Optional.empty();
      }
      making = begin(plan.rangeFrom(firstNanos));
      throughNanos = making.range.maxNanos();
    }
    Optional<FileImage> image = making.files.next(heapBytes / 2);
    if (making.files.isDone()) {
      compactions = compactionsAfter(making);
      making = null;
    }
    return image;
  }

  /** The oldest go first, since an HA pair's sample is judged by the next ones too. */
  private long firstDueNanos() {
    long firstNanos = plan.cutoffs().latestNanos();
    for (FileInfo file :
        plan.files().stream().sorted(Comparator.comparingLong(FileInfo::minNanos)).toList()) {
      if (file.minNanos() < firstNanos
          && plan.times().stream()
              .anyMatch(span -> file.overlaps(span.minNanos(), span.maxNanos()))) {
        for (StoredSeries series = read(List.of(file), Long.MIN_VALUE, firstNanos - 1);
            series.next(); ) {
          for (RollupCutoffs.Level level : plan.cutoffs().levels()) {
            long beforeNanos = Math.min(firstNanos, plan.cutoffs().dueNanos(series.key(), level));
            firstNanos =
                series.firstFiner(level.resolutionMillis(), beforeNanos).orElse(firstNanos);
          }
        }
      }
    }
    return firstNanos;
  }

  private StoredSeries read(List<FileInfo> files, long minNanos, long maxNanos) {
    long fromNanos = Math.max(minNanos, plan.erasures().cutoffs().earliestNanos());
    return new StoredSeries(
        files.stream()
            .map(file -> plan.erasures().shown(file, opener.source(file), fromNanos, maxNanos))
            .toList(),
        fromNanos,
        maxNanos,
        plan.pairInterval().toNanos());
  }

  private Making begin(RollupRange range) {
    long marginNanos =
        plan.pairInterval().multipliedBy(2).plusMillis(plan.coarsestMillis()).toNanos();
    long minNanos = Math.max(range.minNanos(), Long.MIN_VALUE + marginNanos) - marginNanos;
    long maxNanos = range.maxNanos() + marginNanos;
    List<FileInfo> sources =
        plan.files().stream().filter(file -> file.overlaps(minNanos, maxNanos)).toList();
    return new Making(
        range,
        sources,
        new RollupFiles(
            read(sources, minNanos, maxNanos),
            range,
            plan.pairInterval().toNanos(),
            plan.notesShown()));
  }

  /** They leave expired points to the planner, which minds their {@linkplain ExpiryOrder order}. */
  private List<Compaction> compactionsAfter(Making work) {
    List<FileInfo> holders = work.files.replacedSources().mapToObj(work.sources::get).toList();
    Invariant.check(!holders.isEmpty(), "a point that is due leaves its file");
    return CompactionPlanner.unitsOf(plan.files())
        .filter(group -> group.stream().anyMatch(holders::contains))
        .map(
            group ->
                new Compaction(
                    group,
                    Long.MIN_VALUE,
                    group.getFirst().provisional()
                        ? Compaction.Coding.QUICK
                        : Compaction.Coding.THRIFTY))
        .map(rewrite -> rewrite.erasing(plan.erasures().withoutRules()).without(work.range))
        .toList();
  }
}
