package io.skerry.lsm;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.skerry.base.Invariant;
import io.skerry.base.bytes.Slice;
import io.skerry.rows.Aliases;
import io.skerry.rows.BatchBuilder;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Readers load rows into the buffer that all share. */
final class BrokenLoadTest {
  private int lookUps;

  @Test
  void aLoadThatFailsHalfwayEndsTheNodeAndIsNotRepeated() {
    BatchBuilder batch = new BatchBuilder();
    for (long row = 0; row < 200; row++) {
      batch.point("m", Map.of("id", "a"), row, row);
    }
    WriteBuffer buffer = new WriteBuffer();
    Aliases aliases = new Aliases();
    Slice rows = aliases.number(batch.build(), buffer.table().texts());
    buffer.append(
        number -> {
          Invariant.check(++lookUps != 300, "a test");
          return aliases.applyAsInt(number);
        },
        rows);
    BufferSnapshot snapshot = buffer.snapshot();

    assertThatThrownBy(snapshot::load).isInstanceOf(Error.class);
    assertThatThrownBy(snapshot::load).isInstanceOf(Error.class);
  }
}
