package io.skerry.lsm;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.bytes.Slice;
import io.skerry.base.codec.Codec;
import io.skerry.lsm.Compaction.Coding;
import io.skerry.series.Selection;
import io.skerry.series.SeriesSnapshot;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Any history of writes, flushes, merges, expiry and restarts reads the same as a plain map. */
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
  private int nextName;

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("skerry.seeds", 250));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void readsMatchTheModel(long seed) throws IOException {
    Random random = new Random(seed * 0x9e3779b97f4a7c15L);
    RandomWrites writes = new RandomWrites(random);
    SeriesSnapshot early = view();
    Model earlyModel = model.copy();
    for (int step = 0; step < 100; step++) {
      switch (random.nextInt(20)) {
        case 0, 1, 2 -> freeze();
        case 3, 4, 5 -> flush();
        case 6 -> mergeAnyNeighbours(random);
        case 7 -> followPlan();
        case 8, 9 -> model.check(view(), writes.selection());
        case 10 -> store = fixtures.start(SETTINGS.get(random.nextInt(SETTINGS.size())));
        case 11 -> {
          if (seed % 4 == 0) {
            retainFromNanos = Math.max(retainFromNanos, writes.someTime() / 2);
          }
        }
        default -> new BufferFeed(live).append(writes.batch(model));
      }
      model.dropBefore(retainFromNanos);
      if (step == 50) {
        early = view();
        earlyModel = model.copy();
      }
    }
    earlyModel.check(early, Selection.of());
    earlyModel.check(early, writes.selection());
    model.check(view(), Selection.of());
    model.checkLabels(view(), retainFromNanos == Long.MIN_VALUE);
    freeze();
    flush();
    compact(new Compaction(files, retainFromNanos, Coding.DENSE));
    model.check(view(), Selection.of());
    model.checkLabels(view(), true);
    for (int query = 0; query < 5; query++) {
      model.check(view(), writes.selection());
    }
  }

  private SeriesSnapshot view() {
    List<BufferSnapshot> buffers = new ArrayList<>(frozen);
    buffers.add(live.snapshot());
    return store.view(files, buffers, retainFromNanos, () -> {});
  }

  private void freeze() {
    frozen.add(live.freeze());
    live = new WriteBuffer();
  }

  private void flush() throws IOException {
    Codec<FileInfo> codec = Codec.of(FileInfo.class);
    for (BufferSnapshot buffer : frozen) {
      FileInfo file = store.flush(buffer, "f" + nextName++);
      assertThat(codec.decode(Slice.of(codec.encode(file)))).isEqualTo(file);
      files.add(file);
    }
    frozen.clear();
  }

  private void mergeAnyNeighbours(Random random) throws IOException {
    if (!files.isEmpty()) {
      int first = random.nextInt(files.size());
      int end = random.nextInt(first, files.size()) + 1;
      compact(
          new Compaction(
              files.subList(first, end), retainFromNanos, Coding.values()[random.nextInt(3)]));
    }
  }

  private void followPlan() throws IOException {
    files.removeAll(CompactionPlanner.expired(files, retainFromNanos));
    for (int rounds = 0; ; rounds++) {
      Optional<Compaction> plan =
          CompactionPlanner.plan(files, retainFromNanos, LsmSettings.tiny());
      if (plan.isEmpty()) {
        return;
      }
      assertThat(rounds).as("the planner comes to rest").isLessThan(50);
      compact(plan.get());
    }
  }

  private void compact(Compaction compaction) throws IOException {
    files =
        new ArrayList<>(
            compaction.applyTo(files, Fixtures.merge(store, compaction, "f" + nextName++)));
  }
}
