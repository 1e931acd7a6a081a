package io.skerry.gateway.limits;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.rows.BatchBuilder;
import io.skerry.rows.Partitioner;
import io.skerry.rows.RoutedRows;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class KnownRowsTest {
  @Test
  void whatIsLeftOfAWriteHasItsKeysPackedIfTheWriteHad() {
    var partitioner = new Partitioner(1, List.of());
    var batch = new BatchBuilder().point("m", Map.of("id", "1"), 1, 1.5).build();
    RoutedRows rows = RoutedRows.of(batch, partitioner);

    assertThat(new KnownRows(rows.withPackedKeys(true)).build(partitioner).packsKeys()).isTrue();
    assertThat(new KnownRows(rows).build(partitioner).packsKeys()).isFalse();
  }
}
