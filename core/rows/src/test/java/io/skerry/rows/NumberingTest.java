package io.skerry.rows;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.bytes.ByteReader;
import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Slice;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class NumberingTest {
  private final SplittableRandom random = new SplittableRandom(1);
  private final Numbering numbering = new Numbering();
  private final NumberedTexts table = new NumberedTexts(new Digests(0));

  private final List<Slice> defined = new ArrayList<>();

  @Test
  void rowsReadBackAndEachTextIsDefinedOnce() {
    Set<Slice> texts = new HashSet<>();
    for (int round = 0; round < 200; round++) {
      BatchBuilder batch = new BatchBuilder();
      for (int row = random.nextInt(1, 50); row > 0; row--) {
        long nanos = random.nextLong() >> random.nextInt(64);
        Map<String, String> labels = Map.of("id", "d".repeat(random.nextInt(400 + 4 * round)));
        Object value = random.nextBoolean() ? "x".repeat(random.nextInt(300)) : random.nextDouble();
        batch.point("m" + random.nextInt(300), labels, nanos, value);
      }
      assertReadsBack(batch.build(), texts);
      // From halfway on, a table follows at a distance.
      if (round > 100) {
        defined
            .subList(table.count(), Math.max(table.count(), defined.size() - random.nextInt(3)))
            .forEach(table::intern);
        numbering.leaveTo(table);
      }
    }
    assertThat(defined).hasSameSizeAs(texts);
  }

  private void assertReadsBack(Slice batch, Set<Slice> texts) {
    HashedRows hashed = HashedRows.of(batch);
    BatchReader plain = new BatchReader();
    ByteWriter definitions = new ByteWriter();
    ByteWriter out = new ByteWriter();
    numbering.write(hashed, 0, hashed.count(), definitions, out);
    for (ByteReader in = new ByteReader(definitions.slice()); in.hasRemaining(); ) {
      defined.add(in.readSized());
    }
    byte[] exact = out.toArray();
    NumberedRows rows = new NumberedRows();
    rows.reset(exact, 0, exact.length);
    for (plain.reset(batch); plain.next(); ) {
      assertThat(rows.next()).isTrue();
      assertThat(defined.get(rows.key())).isEqualTo(plain.key());
      assertThat(defined.get(rows.schema())).isEqualTo(plain.schema().bytes());
      assertThat(rows.nanos()).isEqualTo(plain.timestamp());
      int valuesLength = Rows.valuesLength(plain.array(), plain.bodyOffset());
      assertThat(new Slice(exact, rows.valuesOffset(), rows.valuesLength()))
          .isEqualTo(new Slice(plain.array(), plain.valuesOffset(), valuesLength));
      texts.addAll(List.of(plain.key(), plain.schema().bytes()));
    }
    assertThat(rows.next()).isFalse();
  }
}
