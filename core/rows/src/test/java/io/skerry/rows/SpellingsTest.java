package io.skerry.rows;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Slice;
import java.lang.management.ManagementFactory;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SpellingsTest {
  private static final Schema LONG = Schema.ofLine("a_b", List.of("c"));
  private static final Schema SHORT = Schema.ofLine("a", List.of("b_c"));

  private Spellings spellings = new Spellings();

  @ParameterizedTest
  @ValueSource(ints = {1, Spellings.NAMES_MAX - 1, 200_000})
  void onlyANameWithTwoSpellingsIsInDoubt(int namesBefore) {
    flood("before", namesBefore);
    assertThat(isInDoubt(LONG)).isFalse();
    flood("between", 100_000);
    restart();
    assertThat(isInDoubt(Schema.ofLine("a", List.of("x_c")))).isFalse();
    assertThat(isInDoubt(SHORT)).isTrue();
    restart();
    assertThat(isInDoubt(LONG)).isTrue();
  }

  @Test
  void anotherDbPutsNoNameInDoubt() {
    assertThat(isInDoubt(LONG, "one")).isFalse();
    assertThat(isInDoubt(SHORT, "two")).isFalse();
    assertThat(isInDoubt(LONG, "two")).isTrue();
    assertThat(isInDoubt(LONG, "one")).isFalse();
  }

  @Test
  void withNoRoomLeftEveryFurtherNameIsInDoubt() {
    isInDoubt(LONG);
    for (int count = 0; count < 2 * Spellings.MEASUREMENTS_MAX; count++) {
      isInDoubt(Schema.ofLine("job_" + count, List.of("seconds")));
    }
    restart();
    assertThat(isInDoubt(Schema.ofLine("x", List.of("y_z")))).isTrue();
    assertThat(isInDoubt(LONG)).isFalse();
    assertThat(spellings.save().length()).isLessThan(1 << 20);
  }

  @Test
  void atLevel4ASpellingBelongsToANameAndIsSavedAsThen() {
    Schema second = Schema.ofLineAtLevel4("a", List.of("b_c"));
    assertThat(isInDoubt(Schema.ofLineAtLevel4("a_b", List.of("c")))).isFalse();
    assertThat(isInDoubt(second)).isFalse();
    assertThat(spellings.note(SpelledNames.of(second), 0).get(0)).isTrue();
    ByteWriter entry = new ByteWriter();
    entry.writeLong(Partitioner.hash("a_b_c".getBytes(UTF_8), 0, 5));
    entry.writeInt(3);
    assertThat(spellings.save()).isEqualTo(entry.slice());

    assertThat(isInDoubt(LONG)).isFalse();
    restart();
    assertThat(spellings.note(SpelledNames.of(second), 0).get(0)).isFalse();
    assertThat(isInDoubt(second)).isTrue();
  }

  @Test
  void aSchemaWithoutSomeFieldsKeepsItsSpelling() {
    BitSet first = BitSet.valueOf(new long[] {1});
    assertThat(Schema.ofLine("a", List.of("x", "b_c")).without(first)).isEqualTo(SHORT);
  }

  @Test
  void namesThatCannotClashTakeNoRoom() {
    isInDoubt(Schema.ofLine("meter", List.of("volts")));
    assertThat(spellings.save().length()).isZero();
  }

  @Test
  void aNewNameDoesNotCopyAllTheOthers() {
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = threads.getCurrentThreadAllocatedBytes();
    flood("many", 16_000);
    assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(16_000 * 2000);
  }

  @Test
  void whatIsSavedOfARivalsKeyIsTheSameForOneKeyIn256() {
    SpelledNames first = requireNonNull(SpelledNames.of(LONG));
    SpelledNames rival = requireNonNull(SpelledNames.of(SHORT));
    Map<Slice, Integer> customers = new HashMap<>();
    for (int customer = 0; customer < 25_600; customer++) {
      Slice key = Keys.encode(Map.of("customer", Integer.toString(customer)));
      Spellings region = new Spellings();
      region.note(first, Spellings.dbOf(key));
      region.note(rival, Spellings.dbOf(key));
      region.noteRival(rival, key);
      customers.merge(region.save(), 1, Integer::sum);
    }
    assertThat(customers.values()).hasSize(256).allMatch(alike -> alike >= 50);
  }

  private void flood(String word, int names) {
    List<String> fields = IntStream.range(0, names).mapToObj(field -> "f" + field).toList();
    assertThat(isInDoubt(Schema.ofLine(word + "_x", fields))).isFalse();
  }

  private void restart() {
    spellings = new Spellings(spellings.save(), _ -> {});
  }

  private boolean isInDoubt(Schema schema) {
    return isInDoubt(schema, "one");
  }

  private boolean isInDoubt(Schema schema, String dbName) {
    int db = Spellings.dbOf(Keys.encode(Map.of("a", "b", "db", dbName)));
    SpelledNames names = SpelledNames.of(schema);
    if (names == null) {
      return false;
    }
    spellings.note(names, db);
    return !spellings.inDoubt(names, db).isEmpty();
  }
}
