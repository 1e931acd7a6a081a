package io.skerry.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.bytes.Slice;
import io.skerry.base.cluster.ClusterSpec;
import io.skerry.ingest.request.Limits;
import io.skerry.ingest.request.Precision;
import io.skerry.ingest.request.RequestLabels;
import io.skerry.rows.Partitioner;
import io.skerry.rows.RoutedRows;
import io.skerry.testkit.Heap;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Text whose names all differ takes far more heap once parsed than it did as text. */
class ParsedHeapTest {
  private static final Partitioner PARTITIONER =
      new Partitioner(new ClusterSpec("test", 4, List.of(), List.of(List.of("l1"))));

  @Test
  void aSmallBodyOfManySchemasCountsAsLargeAndIsChargedForThem() {
    String lines =
        IntStream.range(0, 100_000)
            .mapToObj(line -> "m" + line + " a=1\n")
            .collect(Collectors.joining());
    assertThat(lines.length()).isLessThan(Limits.LARGE_BYTES / 3);
    boolean[] large = {false};
    long before = Heap.inUse();
    RoutedRows rows =
        new WriteParser(PARTITIONER, () -> large[0] = true)
            .lineProtocol(
                Slice.of(lines.getBytes(UTF_8)),
                false,
                Precision.NANOSECONDS,
                RequestLabels.NONE,
                1)
            .rows();
    assertThat(Heap.inUse() - before).isLessThan(rows.heapBytes() + (2 << 20));
    assertThat(large[0]).isTrue();
    assertThat(rows.count()).isEqualTo(100_000);
  }
}
