package io.skerry.lsm;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.rows.BatchBuilder;
import io.skerry.rows.Digests;
import io.skerry.rows.Spellings;
import io.skerry.series.Grouper;
import io.skerry.series.Labels;
import io.skerry.series.Matcher;
import io.skerry.series.ScanGuard;
import io.skerry.series.Selection;
import io.skerry.series.SeriesCursor;
import io.skerry.series.SeriesKey;
import io.skerry.series.SeriesSnapshot;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Scans of many of the keys of buffers and files that share a table, which go by its numbers. */
final class WideScansTest {
  private static final List<Matcher> MATCHERS =
      List.of(
          Matcher.metric("m_a"),
          Matcher.metric("m_b"),
          Matcher.metric("other"),
          Matcher.equal("rare", ""),
          new Matcher(Matcher.Type.REGEX, "site", "s0|s1|s2|s3|s5"),
          new Matcher(Matcher.Type.REGEX, "site", "s[^2]"),
          new Matcher(Matcher.Type.NOT_EQUAL, "site", "s1"),
          new Matcher(Matcher.Type.NOT_EQUAL, "area", "d0"),
          new Matcher(Matcher.Type.NOT_EQUAL, "missing", "x"),
          new Matcher(Matcher.Type.NOT_REGEX, "z", ".*1"),
          new Matcher(Matcher.Type.NOT_REGEX, "device", ".*7"));
  private static final List<List<String>> GROUPINGS =
      List.of(
          List.of("site"),
          List.of("area", "rare", "site", "z"),
          List.of("missing", "rare"),
          List.of("device"));

  private static final class ByLabels implements Grouper {
    private final List<String> names;
    private final Map<Labels, Integer> groups = new HashMap<>();
    private int calls;

    ByLabels(List<String> names) {
      this.names = names;
    }

    @Override
    public List<byte[]> labelNames() {
      return names.stream().map(name -> name.getBytes(UTF_8)).toList();
    }

    @Override
    public int groupOf(SeriesKey key) {
      calls++;
      return groups.computeIfAbsent(key.toLabels().retain(names::contains), _ -> groups.size());
    }
  }

  private record Batches(int batchBytes) implements ScanGuard {
    @Override
    public void check() {}
  }

  private final FileStore store = new Fixtures().start(LsmSettings.defaults());
  private final SeriesTable table = new SeriesTable(1, new Digests(0));
  private final List<FileInfo> files = new ArrayList<>();
  private final List<BufferSnapshot> frozen = new ArrayList<>();
  private WriteBuffer live = newBuffer();

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("skerry.seeds", 12));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void readsAndGroupsMatchTheModel(long seed) throws IOException {
    Random random = new Random(seed * 0x9e3779b97f4a7c15L);
    RandomWrites writes = new RandomWrites(random, List.of(200, 600), List.of(600, 2000));
    Model model = new Model();
    for (int step = 0; step < 10; step++) {
      live.append(writes.batch(model));
      if (random.nextBoolean()) {
        freeze(random.nextInt(4) > 0);
      }
      List<Matcher> matchers =
          random.ints(random.nextInt(4), 0, MATCHERS.size()).mapToObj(MATCHERS::get).toList();
      Selection selection = writes.selection().withMatchers(matchers);
      model.check(view(), selection);
      var guard = new Batches(1 << random.nextInt(12, 18));
      for (List<String> names : GROUPINGS) {
        var grouper = new ByLabels(names);
        int count = 0;
        for (SeriesCursor series = view().open(selection, guard); series.next(); count++) {
          grouper = random.nextInt(200) == 0 ? new ByLabels(names) : grouper;
          assertThat(series.group(grouper)).isEqualTo(grouper.groupOf(series.key()));
        }
        assertThat(count).isEqualTo(model.expected(selection).size());
      }
    }
  }

  @Test
  void onlyOneKeyOfEachGroupIsRead() throws IOException {
    writeMeters(1);
    freeze(true);
    writeMeters(2);
    var grouper = new ByLabels(List.of("phase", "zone"));
    for (SeriesCursor series = view().open(Selection.of(), ScanGuard.NONE); series.next(); ) {
      series.group(grouper);
    }
    assertThat(grouper.calls).isEqualTo(30);
  }

  @Test
  void aLabelWithAValueForEachKeyTakesNoMemory() {
    writeMeters(1);
    SeriesCursor series = view().open(Selection.of(), ScanGuard.NONE);
    series.next();
    long before = table.heapBytes();
    series.group(new ByLabels(List.of("device")));
    assertThat(table.heapBytes() - before).isLessThan(1000);
    series.group(new ByLabels(List.of("zone")));
    assertThat(table.heapBytes() - before).isBetween(6000L, 9000L);
  }

  private void writeMeters(long nanos) {
    var batch = new BatchBuilder();
    for (int meter = 0; meter < 3000; meter++) {
      var labels =
          Map.of("device", "m" + meter, "phase", "p" + meter % 3, "zone", "z" + meter % 10);
      batch.point("kwh", labels, nanos, meter);
    }
    live.append(batch.build());
  }

  private WriteBuffer newBuffer() {
    return new WriteBuffer(table, 0, new Spellings());
  }

  private void freeze(boolean flushes) throws IOException {
    frozen.add(live.freeze());
    live = newBuffer();
    while (flushes && !frozen.isEmpty()) {
      files.add(store.flush(frozen.removeFirst(), "f" + files.size()));
    }
  }

  private SeriesSnapshot view() {
    List<BufferSnapshot> buffers = new ArrayList<>(frozen);
    buffers.add(live.snapshot());
    return store.view(List.copyOf(files), buffers, Long.MIN_VALUE, () -> {});
  }
}
