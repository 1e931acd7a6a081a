package io.skerry.series.retention;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.env.ObjectStore.OldVersions;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class TracesTest {
  @Test
  void aPurgeWaitsOnlyForTheVersionsThatWereOldAtItsEnd() {
    Traces traces = Traces.NONE.after(1, deleted(100, 200)).after(2, deleted(200, 300));
    assertThat(traces.goneThrough()).isZero();
    assertThat(traces.after(2, deleted(201, 900)).goneThrough()).isEqualTo(1);
    assertThat(traces.after(2, deleted(301, 900)).goneThrough()).isEqualTo(2);
    assertThat(traces.after(3, Optional.empty()).goneThrough()).isEqualTo(3);
  }

  private static Optional<OldVersions> deleted(long firstMillis, long lastMillis) {
    return Optional.of(new OldVersions(firstMillis, lastMillis));
  }
}
