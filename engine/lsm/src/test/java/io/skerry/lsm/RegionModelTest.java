package io.skerry.lsm;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.bytes.Slice;
import io.skerry.base.codec.Codec;
import io.skerry.lsm.Compaction.Coding;
import io.skerry.rows.ReplicaMarks;
import io.skerry.series.Selection;
import io.skerry.series.SeriesSnapshot;
import io.skerry.series.retention.Cutoffs;
import io.skerry.series.retention.Deletion;
import io.skerry.series.retention.Policy;
import io.skerry.series.retention.Selector;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Any history of writes, flushes, merges, settling, expiry, deletes and restarts reads the same as
 * a plain map.
 */
final class RegionModelTest {
  /** Under the last, most merges write several files. */
  private static final List<LsmSettings> SETTINGS =
      List.of(
          LsmSettings.defaults(),
          LsmSettings.tiny(),
          LsmSettings.tiny().withMergeHeapBytes(40_000));

  private final Fixtures fixtures = new Fixtures();
  private final Model model = new Model();
  private final List<BufferSnapshot> frozen = new ArrayList<>();
  private FileStore store = fixtures.start(LsmSettings.tiny());
  private WriteBuffer live = new WriteBuffer();
  private List<FileInfo> files = new ArrayList<>();
  private long retainFromNanos = Long.MIN_VALUE;
  private Tombstones tombstones = Tombstones.NONE;
  private Cutoffs cutoffs = Cutoffs.NONE;

  /** What a rule of retention has expired, whenever it was written. */
  private Optional<Selection> ruled = Optional.empty();

  private Months months = Months.of(Duration.ofDays(1));
  private List<Volume> volumes = List.of();
  private int nextName;
  private int nextSerial;

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("skerry.seeds", 250));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void readsMatchTheModel(long seed) throws IOException {
    Random random = new Random(seed * 0x9e3779b97f4a7c15L);
    RandomWrites writes = new RandomWrites(random);
    months = writes.months();
    SeriesSnapshot early = view();
    Model earlyModel = model.copy();
    for (int step = 0; step < 110; step++) {
      switch (random.nextInt(24)) {
        case 0, 1, 2 -> freeze();
        case 3, 4, 5 -> flush();
        case 6 -> mergeAnyNeighbours(random);
        case 7 -> followPlan(0, false);
        case 8, 9 -> {
          Selection selection = writes.selection();
          model.check(view(), selection);
          compareLookUps(selection, new Random(seed + step));
        }
        case 10 -> store = fixtures.start(SETTINGS.get(random.nextInt(SETTINGS.size())));
        case 11 -> {
          if (seed % 4 == 0) {
            retainFromNanos = Math.max(retainFromNanos, writes.someTime() / 2);
          }
        }
        case 12 -> {
          if (seed % 2 == 1) {
            delete(writes.selection(), random);
          }
        }
        case 13 -> {
          if (seed % 3 == 0 && ruled.isEmpty()) {
            addRule(writes.selection(), writes.someTime());
          }
        }
        case 14 -> mergeAnyNeighbours(random);
        case 15 -> followPlan(writes.someTime(), true);
        default -> new BufferFeed(live).append(writes.batch(model));
      }
      if (step % 7 == 0) {
        index();
      }
      model.dropBefore(retainFromNanos);
      ruled.ifPresent(model::delete);
      if (step == 50) {
        early = view();
        earlyModel = model.copy();
      }
    }
    earlyModel.check(early, Selection.of());
    earlyModel.check(early, writes.selection());
    model.check(view(), Selection.of());
    model.checkLabels(view());
    freeze();
    flush();
    if (seed % 2 == 1 && retainFromNanos == Long.MIN_VALUE) {
      purge();
      model.check(view(), Selection.of());
      model.checkLabels(view());
    }
    for (List<FileInfo> window : Settling.byWindow(List.copyOf(files))) {
      compact(new Compaction(window, retainFromNanos, Coding.DENSE));
    }
    forgetErasures();
    model.check(view(), Selection.of());
    model.checkLabels(view());
    for (int query = 0; query < 5; query++) {
      model.check(view(), writes.selection());
    }
  }

  /** One step only, so that the volumes are often behind. */
  private void index() throws IOException {
    volumes = store.indexing(files, volumes, Ownership.WHOLE).run("v" + nextName++);
  }

  /** Also over ranges that are short, or end at a file's bounds. */
  private void compareLookUps(Selection selection, Random random) {
    long[] times =
        LongStream.concat(
                LongStream.of(selection.minNanos(), selection.maxNanos()),
                files.stream()
                    .flatMapToLong(
                        file ->
                            LongStream.of(file.minNanos(), file.medianNanos(), file.maxNanos())))
            .toArray();
    long one = times[random.nextInt(times.length)] + random.nextInt(-1, 2);
    long other =
        random.nextBoolean()
            ? times[random.nextInt(times.length)]
            : one + (random.nextLong() >> random.nextInt(20, 64));
    var edgy =
        new Selection(
            selection.matchers(), Math.min(one, other), Math.max(one, other), selection.need());
    for (Selection each : List.of(selection, edgy, edgy.withMatchers(List.of()))) {
      assertThat(Model.lookUps(view(), each))
          .as("%s", each)
          .isEqualTo(Model.lookUps(view(Volumes.NONE), each));
    }
  }

  private SeriesSnapshot view() {
    return view(new Volumes(volumes));
  }

  private SeriesSnapshot view(Volumes through) {
    List<BufferSnapshot> buffers = new ArrayList<>(frozen);
    buffers.add(live.snapshot());
    return store.view(
        files,
        through,
        buffers,
        retainFromNanos,
        ReplicaMarks.DEFAULT_INTERVAL,
        erasures(),
        () -> {});
  }

  private Erasures erasures() {
    return new Erasures(cutoffs, tombstones);
  }

  private void forgetErasures() {
    tombstones = Tombstones.NONE;
    cutoffs = Cutoffs.NONE;
  }

  /** Sometimes a merge that knows nothing of the delete ends after it. */
  private void delete(Selection selection, Random random) throws IOException {
    Optional<Compaction> running = anyNeighbours(random).map(plan -> plan.erasing(erasures()));
    freeze();
    flush();
    var deletion =
        new Deletion(
            List.of(Selector.of(selection.matchers())), selection.minNanos(), selection.maxNanos());
    tombstones = tombstones.with(tombstones.appliedThrough() + 1, deletion, nextSerial);
    model.delete(selection);
    if (running.isPresent() && random.nextBoolean()) {
      merge(running.get());
    }
  }

  private void addRule(Selection series, long someTime) {
    Policy policy = Policy.KEEP_ALL.withRule(Selector.of(series.matchers()), 0);
    cutoffs = new Cutoffs(List.of(policy), someTime / 1_000_000);
    long last = cutoffs.latestNanos() - 1;
    ruled =
        Optional.of(new Selection(series.matchers(), Long.MIN_VALUE, last, series.need()))
            .filter(_ -> cutoffs.latestNanos() != Cutoffs.NEVER);
  }

  /** Rewrites only the groups that a search finds, after which the files alone must be right. */
  private void purge() throws IOException {
    for (List<FileInfo> group : CompactionPlanner.groupsOf(List.copyOf(files))) {
      var rewrite = new Compaction(group, retainFromNanos, Coding.THRIFTY).erasing(erasures());
      if (store.erasesAny(rewrite)) {
        merge(rewrite);
      }
    }
    forgetErasures();
  }

  private void freeze() {
    frozen.add(live.freeze());
    live = new WriteBuffer();
  }

  private void flush() throws IOException {
    Codec<FileInfo> codec = Codec.of(FileInfo.class);
    for (BufferSnapshot buffer : frozen) {
      FileInfo file = store.flush(buffer, "f" + nextName++).withSerial(nextSerial++);
      assertThat(codec.decode(Slice.of(codec.encode(file)))).isEqualTo(file);
      files.add(file);
    }
    frozen.clear();
  }

  private void mergeAnyNeighbours(Random random) throws IOException {
    Optional<Compaction> plan = anyNeighbours(random);
    if (plan.isPresent()) {
      compact(plan.get());
    }
  }

  private Optional<Compaction> anyNeighbours(Random random) {
    if (files.isEmpty()) {
      return Optional.empty();
    }
    List<List<FileInfo>> windows = Settling.byWindow(files);
    List<FileInfo> window =
        random.nextBoolean() ? windows.getLast() : windows.get(random.nextInt(windows.size()));
    boolean settles = !window.getFirst().isSettled() && random.nextBoolean();
    int first = settles ? 0 : random.nextInt(window.size());
    int end = random.nextInt(first, window.size()) + 1;
    var plan =
        new Compaction(
            window.subList(first, end), retainFromNanos, Coding.values()[random.nextInt(3)]);
    return Optional.of(settles ? plan.settlingInto(months) : plan);
  }

  private void followPlan(long nowNanos, boolean maySettle) throws IOException {
    files.removeAll(CompactionPlanner.expired(files, retainFromNanos));
    LsmSettings settings = LsmSettings.tiny().withDay(Duration.ofNanos(months.longestNanos() / 4));
    var settling =
        new Settling(settings, months, Duration.ofMillis(Policy.FOREVER), Cutoffs.NONE, nowNanos);
    for (int rounds = 0; ; rounds++) {
      var choice = new MergeChoice(files, List.of(files), settling, maySettle, false);
      Optional<Compaction> plan =
          choice
              .ofRecent(0)
              .or(() -> choice.ofHistory().stream().findFirst())
              .or(
                  () ->
                      Settling.byWindow(files).stream()
                          .flatMap(
                              window ->
                                  CompactionPlanner.plan(window, retainFromNanos, settings)
                                      .stream())
                          .findFirst());
      if (plan.isEmpty()) {
        return;
      }
      assertThat(rounds).as("the planner comes to rest").isLessThan(50);
      compact(plan.get());
    }
  }

  private void compact(Compaction compaction) throws IOException {
    merge(compaction.erasing(erasures()));
  }

  private void merge(Compaction compaction) throws IOException {
    List<FileInfo> outputs = Fixtures.merge(store, compaction, "f" + nextName++);
    files = new ArrayList<>(compaction.applyTo(files, outputs));
    tombstones = tombstones.covering(files);
  }
}
