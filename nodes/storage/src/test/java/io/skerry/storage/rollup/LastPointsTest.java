package io.skerry.storage.rollup;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.promql.model.Row;
import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class LastPointsTest {
  @Test
  void aScanThatSkipsToTheNewestFileLooksPastAStaleMarker() throws IOException {
    var region = new RolledUpRegion(16 << 20);
    region.write("kwh", "m", "", 1_000, 7.0);
    region.flush();
    region.write("kwh", "m", "", 2_000, Row.ABSENT);
    region.flush();

    assertThat(region.query("last_over_time(kwh[1y])", 3_000, 3_000, 1).get("m"))
        .isEqualTo(Map.of(3_000L, 7.0));
    assertThat(region.query("kwh", 3_000, 3_000, 1)).isEmpty();
  }
}
