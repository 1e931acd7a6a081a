package io.skerry.lsm;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.rows.Digests;
import io.skerry.rows.Spellings;
import io.skerry.series.Matcher;
import io.skerry.series.ScanGuard;
import io.skerry.series.Selection;
import io.skerry.series.SeriesSnapshot;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Awkward traffic in several revisions, read in every way: in parts, small batches and latest. */
final class RevisedScansTest {
  private final FileStore store = new Fixtures().start(LsmSettings.defaults());
  private final SeriesTable table = new SeriesTable(1, new Digests(0));
  private final List<FileInfo> files = new ArrayList<>();
  private final NavigableMap<Integer, Model> byRevision = new TreeMap<>();
  private WriteBuffer live = new WriteBuffer(table, 0, new Spellings());

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("skerry.seeds", 16));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void theHighestRevisionShows(long seed) throws IOException {
    Random random = new Random(seed * 0x9e3779b97f4a7c15L);
    RandomWrites writes = new RandomWrites(random, List.of(3, 40, 300), List.of(40, 600));
    boolean areMany = seed % 4 == 3;
    for (int step = 0; step < 8; step++) {
      for (int batches = areMany ? 20 : 3; batches > 0; batches--) {
        int revision = random.nextInt(3) == 0 ? 0 : random.nextInt(1, areMany ? 256 : 4);
        live.append(writes.batch(byRevision.computeIfAbsent(revision, _ -> new Model()), revision));
      }
      if (random.nextBoolean()) {
        files.add(store.flush(live.freeze(), "f" + files.size()));
        live = new WriteBuffer(table, 0, new Spellings());
      }
      check(writes.selection());
      check(writes.selection().withMatchers(List.of()));
      assertThat(areMany || !view().open(Selection.of(), ScanGuard.NONE).joinsCopies()).isTrue();
    }
  }

  private void check(Selection selection) {
    Model shown = new Model();
    byRevision.forEach(
        (revision, own) -> {
          shown.putAll(own);
          if (revision < 3 || revision % 50 == 0) {
            shown.check(view(), selection.and(List.of(Matcher.upToRevision(revision))));
          }
        });
    shown.check(view(), selection);
    shown.checkLabels(view());
  }

  private SeriesSnapshot view() {
    return store.view(List.copyOf(files), List.of(live.snapshot()), Long.MIN_VALUE, () -> {});
  }
}
