package io.skerry.lsm;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.rows.BatchBuilder;
import io.skerry.series.LabelSink;
import io.skerry.series.ScanGuard;
import io.skerry.series.Selection;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

/** A merge that is cut within a range of keys leaves no series' labels in a file without it. */
final class CutFilesTest {
  @Test
  void eachFileListsOnlyTheLabelsOfItsOwnSeries() throws IOException {
    BatchBuilder batch = new BatchBuilder();
    for (int customer = 0; customer < 15; customer++) {
      batch.point("bill", Map.of("customer", "gone-" + customer), 1, 1);
    }
    Random random = new Random(1);
    for (int time = 0; time < 40_000; time++) {
      batch.point("load", Map.of("customer", "kept"), time, random.nextDouble());
    }
    // These take no room, so the merge underrates the others and puts them in one range.
    for (int time = 0; time < 400_000; time++) {
      batch.point("still", Map.of("flat_line", "yes"), time, 0);
    }
    FileStore store = new Fixtures().start(LsmSettings.tiny());
    FileInfo flushed = store.flush(Fixtures.buffer(batch.build()), "f");
    List<FileInfo> parts =
        Fixtures.merge(
            store, new Compaction(List.of(flushed), Long.MIN_VALUE, Compaction.Coding.QUICK), "m");

    assertThat(parts).hasSizeGreaterThan(1);
    assertThat(parts.stream().mapToLong(FileInfo::points).sum()).isEqualTo(440_015);
    assertThat(customers(store, parts.subList(0, 1))).contains("gone-0");
    assertThat(customers(store, parts.subList(1, parts.size()))).containsExactly("kept");
  }

  private static Set<String> customers(FileStore store, List<FileInfo> files) {
    Set<String> found = new TreeSet<>();
    store
        .view(files, List.of(), Long.MIN_VALUE, () -> {})
        .labelValues("customer", Selection.of(), ScanGuard.NONE, LabelSink.of(found::add));
    return found;
  }
}
