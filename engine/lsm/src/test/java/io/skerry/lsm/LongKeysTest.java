package io.skerry.lsm;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.lsm.Compaction.Coding;
import io.skerry.rows.BatchBuilder;
import io.skerry.rows.Keys;
import io.skerry.rows.Rows;
import io.skerry.series.Labels;
import io.skerry.series.Matcher;
import io.skerry.series.Selection;
import io.skerry.series.SeriesSnapshot;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Any keys that a writer takes can be flushed, merged and read, whatever their neighbours. */
final class LongKeysTest {
  private final FileStore store = new Fixtures().start(LsmSettings.defaults());
  private final Model model = new Model();
  private final List<FileInfo> files = new ArrayList<>();

  @Test
  void aKeyThatIsLongAtItsEndMayComeBeforeOneThatIsLongAtItsStart() throws IOException {
    flush(List.of(fullAt("z", Map.of("a", "1", "z", "")), fullAt("a", Map.of("a", "2", "z", "9"))));
    checkBeforeAndAfterAMerge();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void keysOfAnyShapeUpToTheLimitAreKept(long seed) throws IOException {
    Random random = new Random(seed);
    for (int file = 0; file < 3; file++) {
      List<Map<String, String>> keys = new ArrayList<>();
      for (int key = 0; key < 40; key++) {
        Map<String, String> labels = new HashMap<>(Map.of("a", "" + random.nextInt(3)));
        String last = "a";
        for (int count = random.nextInt(1 << random.nextInt(9)); count > 0; count--) {
          last = "l" + random.nextInt(300);
          labels.put(last, "v" + random.nextInt(1000));
        }
        keys.add(random.nextInt(4) == 0 ? labels : fullAt(last, labels));
      }
      flush(keys);
    }
    checkBeforeAndAfterAMerge();
  }

  /** Lengthens one label until the key is as long as a key may be. */
  private static Map<String, String> fullAt(String name, Map<String, String> labels) {
    Map<String, String> full = new HashMap<>(labels);
    full.merge(name, "x".repeat(200), String::concat);
    full.merge(name, "x".repeat(Rows.MAX_KEY_BYTES - Keys.encode(full).length()), String::concat);
    assertThat(Keys.encode(full).length()).isEqualTo(Rows.MAX_KEY_BYTES);
    return full;
  }

  private void flush(List<Map<String, String>> keys) throws IOException {
    BatchBuilder batch = new BatchBuilder();
    for (Map<String, String> key : keys) {
      batch.point("m", key, files.size(), 1.5);
      Labels.Builder labels = Labels.builder().set(Labels.METRIC_NAME, "m");
      key.forEach(labels::set);
      model.put(labels.build(), files.size(), 1.5);
    }
    files.add(store.flush(Fixtures.buffer(batch.build()), "f" + files.size()));
  }

  private void checkBeforeAndAfterAMerge() throws IOException {
    check(files);
    check(Fixtures.merge(store, new Compaction(files, 0, Coding.DENSE), "merged"));
  }

  private void check(List<FileInfo> listed) {
    SeriesSnapshot view = store.view(listed, List.of(), Long.MIN_VALUE, () -> {});
    model.check(view, Selection.of());
    model.check(view, Selection.of(Matcher.equal("a", "1")));
    model.checkLabels(view);
  }
}
