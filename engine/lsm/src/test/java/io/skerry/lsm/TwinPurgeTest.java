package io.skerry.lsm;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.bytes.Slice;
import io.skerry.rows.BatchBuilder;
import io.skerry.rows.Keys;
import io.skerry.rows.ReplicaMarks;
import io.skerry.rows.Schema;
import io.skerry.series.Matcher;
import io.skerry.series.retention.Cutoffs;
import io.skerry.series.retention.Deletion;
import io.skerry.series.retention.Selector;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class TwinPurgeTest {
  private static final long SECOND = 1_000_000_000L;

  /** If none is left, a rewrite of the older file alone would end the tombstone before its void. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRewriteGoesPastALapseOnlyIfNoPointFromBeforeItIsLeft(boolean pointIsLeft)
      throws IOException {
    BatchBuilder batch = new BatchBuilder();
    for (long scrape = 0; scrape < 3; scrape++) {
      batch.row(Schema.of("kw"), keyOf("a"), 15 * scrape * SECOND, (double) scrape);
      batch.row(Schema.of("kw"), keyOf("b"), (15 * scrape + 3) * SECOND, (double) scrape);
    }
    if (pointIsLeft) {
      batch.point("other", Map.of(), 0, 0);
    }
    FileStore store = new Fixtures().start(LsmSettings.defaults());
    FileInfo older = store.flush(Fixtures.buffer(batch.build()), "1.data");
    var deletion =
        new Deletion(List.of(Selector.of(List.of(Matcher.metric("kw")))), 0, 30 * SECOND);
    String name = "2" + FileInfo.stampFor(1) + ".data";
    FileInfo voids =
        store.voidTwins(List.of(older), Erasures.NONE, List.of(deletion), name).orElseThrow();
    List<FileInfo> files = List.of(older, voids);
    Tombstones tombstones = Tombstones.NONE.with(1, deletion, 1);

    Compaction rewrite =
        store
            .nextRewrite(
                new TwinPurge(files, tombstones.list()),
                inputs ->
                    new Compaction(inputs, Long.MIN_VALUE, Compaction.Coding.THRIFTY)
                        .erasing(files, new Erasures(Cutoffs.NONE, tombstones)))
            .orElseThrow();
    assertThat(rewrite.inputs()).isEqualTo(pointIsLeft ? List.of(older) : files);
    assertThat(store.merge(rewrite).writeNext("3.data").isPresent()).isEqualTo(pointIsLeft);
  }

  private static Slice keyOf(String replica) {
    Slice key = Keys.encode(Map.of("device", "m1"));
    byte[] marked = Arrays.copyOf(key.toArray(), key.length() + 16);
    return new Slice(
        marked, 0, ReplicaMarks.put(Slice.of(replica.getBytes(UTF_8)), marked, key.length()));
  }
}
