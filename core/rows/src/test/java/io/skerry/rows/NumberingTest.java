package io.skerry.rows;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Bytes;
import io.skerry.base.bytes.Slice;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class NumberingTest {
  private final SplittableRandom random = new SplittableRandom(1);
  private final Numbering numbering = new Numbering();
  private final Definitions definitions = new Definitions();

  @Test
  void rowsReadBackAndEachTextIsDefinedOnce() {
    Set<Slice> texts = new HashSet<>();
    for (int round = 0; round < 200; round++) {
      BatchBuilder batch = new BatchBuilder();
      for (int row = random.nextInt(1, 50); row > 0; row--) {
        long nanos = random.nextLong() >> random.nextInt(64);
        Map<String, String> labels = Map.of("id", "d".repeat(random.nextInt(400)));
        Object value = random.nextBoolean() ? "x".repeat(random.nextInt(300)) : random.nextDouble();
        batch.point("m" + random.nextInt(300), labels, nanos, value);
      }
      assertReadsBack(batch.build(), texts);
    }
    assertThat(definitions.all().length())
        .isEqualTo(texts.stream().mapToInt(t -> Bytes.varLongSize(t.length()) + t.length()).sum());
  }

  private void assertReadsBack(Slice batch, Set<Slice> texts) {
    HashedRows hashed = HashedRows.of(batch);
    BatchReader plain = new BatchReader();
    ByteWriter defined = new ByteWriter();
    ByteWriter out = new ByteWriter();
    numbering.write(hashed, 0, hashed.count(), defined, out);
    definitions.add(defined.slice());

    byte[] exact = out.toArray();
    NumberedRows rows = new NumberedRows();
    rows.reset(exact, 0, exact.length);
    for (plain.reset(batch); plain.next(); ) {
      assertThat(rows.next()).isTrue();
      assertThat(definitions.text(rows.key())).isEqualTo(plain.key());
      assertThat(definitions.text(rows.schema())).isEqualTo(plain.schema().bytes());
      assertThat(rows.nanos()).isEqualTo(plain.timestamp());
      int valuesLength = Rows.valuesLength(plain.array(), plain.bodyOffset());
      assertThat(new Slice(exact, rows.valuesOffset(), rows.valuesLength()))
          .isEqualTo(new Slice(plain.array(), plain.valuesOffset(), valuesLength));
      texts.addAll(List.of(plain.key(), plain.schema().bytes()));
    }
    assertThat(rows.next()).isFalse();
  }
}
