package io.skerry.gateway.limits;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.bytes.Slice;
import io.skerry.rows.Keys;
import io.skerry.rows.ReplicaMarks;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KnownReplicasTest {
  @ParameterizedTest
  @CsvSource({"3000,2,3000", "3000,3000,1024", "20000,2,16384"})
  void aFleetsPairsAreFreeAtOnceButNotEndlessCopies(int replicas, int perSite, int free) {
    var known = new KnownReplicas(0);

    assertThat(
            IntStream.range(0, replicas)
                .mapToObj(replica -> keyOf(replica / perSite, replica))
                .filter(key -> known.countedAs(key, 0).length() < key.length())
                .count())
        .isEqualTo(free);
  }

  private static Slice keyOf(int site, int replica) {
    return ReplicaMarks.replaceLabel(
        "replica".getBytes(UTF_8),
        Keys.encode(Map.of("site", "s" + site, "replica", "r" + replica)));
  }
}
