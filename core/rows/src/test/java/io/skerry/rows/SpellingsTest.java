package io.skerry.rows;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Slice;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SpellingsTest {
  private static final Schema LONG = Schema.ofLine("a_b", List.of("c"));
  private static final Schema SHORT = Schema.ofLine("a", List.of("b_c"));
  private static final Slice HERE = key("one", "here");
  private static final Slice THERE = key("one", "there");
  private static final Slice OTHER_DB = key("two", "here");

  private Spellings spellings = new Spellings();

  @Test
  void theFirstSpellingOfASeriesKeepsTheName() {
    assertThat(stored(Schema.ofLine("a_b", List.of("c_d", "e")), HERE)).isEqualTo("a_b_c_d a_b_e");
    assertThat(stored(Schema.ofLine("a", List.of("x", "b_c_d")), HERE)).isEqualTo("a_x a_b_c_d::a");
    restart();
    assertThat(stored(Schema.ofLine("a_b_c", List.of("d")), HERE)).isEqualTo("a_b_c_d::a_b_c");
    assertThat(stored(Schema.ofLine("a_b", List.of("c_d")), HERE)).isEqualTo("a_b_c_d");
    assertThat(spellings.of("a_b_c_d", HERE)).isEqualTo("a_b");
    assertThat(spellings.of("a_b_c_d::a", HERE)).isEqualTo("a");
    assertThat(spellings.of("a_b_c_d", THERE)).isEmpty();
  }

  @Test
  void seriesWithOtherLabelsDoNotClash() {
    assertThat(stored(LONG, HERE)).isEqualTo("a_b_c");
    assertThat(stored(SHORT, THERE)).isEqualTo("a_b_c");
    assertThat(stored(SHORT, HERE)).isEqualTo("a_b_c::a");
    assertThat(stored(SHORT, THERE)).isEqualTo("a_b_c");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, Spellings.SERIES_END - 1, Spellings.NAMES_END - 1, 200_000})
  void howeverManyNamesCameBefore(int names) {
    flood("before", names);
    assertThat(stored(LONG, HERE)).isEqualTo("a_b_c");
    flood("between", Spellings.RECENT_MAX - 1);
    restart();
    assertThat(stored(SHORT, OTHER_DB)).isEqualTo("a_b_c");
    assertThat(stored(SHORT, HERE)).isEqualTo("a_b_c::a");
    flood("after", 100_000);
    restart();
    assertThat(stored(SHORT, HERE)).isEqualTo("a_b_c::a");
    assertThat(stored(LONG, HERE)).isEqualTo("a_b_c");
    assertThat(spellings.save().length()).isLessThan(1 << 20);
  }

  @Test
  void atLevel4ASpellingBelongsToANameAndIsSavedAsThen() {
    stored(Schema.ofLineAtLevel4("a_b", List.of("c")), HERE);
    assertThat(stored(Schema.ofLineAtLevel4("a", List.of("b_c")), THERE)).isEqualTo("a_b_c::a");
    ByteWriter entry = new ByteWriter();
    entry.writeLong(Partitioner.hash("a_b_c".getBytes(UTF_8), 0, 5));
    entry.writeInt(3);
    assertThat(spellings.save()).isEqualTo(entry.slice());

    flood("finalized", 1);
    restart();
    assertThat(stored(SHORT, THERE)).isEqualTo("a_b_c::a");
    assertThat(stored(LONG, HERE)).isEqualTo("a_b_c");
  }

  @Test
  void aGatewayThatMissedTheFinalizeChangesNoName() {
    stored(LONG, HERE);
    Schema old = Schema.ofLineAtLevel4("a", List.of("b_c"));
    assertThat(stored(old, THERE)).isEqualTo("a_b_c");
    assertThat(stored(old, HERE)).isEqualTo("a_b_c::a");
    assertThat(stored(LONG, HERE)).isEqualTo("a_b_c");
  }

  @Test
  void aSenderGoesOnUnderTheNameThatAnImportGaveIt() {
    assertThat(stored(Schema.ofKeptApart("a_b_c::a"), HERE)).isEqualTo("a_b_c::a");
    assertThat(spellings.of("a_b_c::a", HERE)).isEmpty();
    assertThat(stored(SHORT, HERE)).isEqualTo("a_b_c::a");
    assertThat(stored(LONG, HERE)).isEqualTo("a_b_c");
    assertThat(stored(SHORT, THERE)).isEqualTo("a_b_c");
  }

  @Test
  void anImportDoesNotRenameASenderThatHasTheName() {
    stored(Schema.ofLineAtLevel4("a", List.of("b_c")), HERE);
    stored(Schema.ofKeptApart("a_b_c::a"), HERE);
    assertThat(stored(SHORT, HERE)).isEqualTo("a_b_c");

    flood("full", Spellings.SERIES_END);
    Schema ofDb = Schema.ofLine("x", List.of("y_z"));
    stored(ofDb, HERE);
    stored(Schema.ofKeptApart("x_y_z::x"), HERE);
    assertThat(stored(ofDb, HERE)).isEqualTo("x_y_z");
  }

  @Test
  void otherProtocolsReachALinesSeries() {
    stored(LONG, HERE);
    assertThat(stored(Schema.of("a_", List.of("b_c")), HERE)).isEqualTo("a_b_c");
  }

  @Test
  void aSchemaWithoutSomeFieldsKeepsItsSpelling() {
    BitSet first = BitSet.valueOf(new long[] {1});
    assertThat(Schema.ofLine("a", List.of("x", "b_c")).without(first)).isEqualTo(SHORT);
  }

  @Test
  void aSeriesMayBeOfAnotherMeasurementIfThatMadeItOrItIsForgotten() {
    stored(LONG, HERE);
    stored(SHORT, THERE);
    restart();
    assertThat(spellings.mayBeOfAnother("a_b", "a_b_c", THERE)).isTrue();
    assertThat(spellings.mayBeOfAnother("a_b", "a_b_c", OTHER_DB)).as("of no line").isFalse();
    flood("before", Spellings.NAMES_END);
    stored(SHORT, OTHER_DB);
    flood("after", 2 * Spellings.RECENT_MAX);
    assertThat(spellings.mayBeOfAnother("a_b", "a_b_c", OTHER_DB)).isTrue();
    assertThat(spellings.mayBeOfAnother("a_b", "a_b_c", HERE)).isFalse();
  }

  @Test
  void namesThatCannotClashTakeNoRoom() {
    stored(Schema.ofLine("meter", List.of("volts")), HERE);
    assertThat(spellings.save().length()).isZero();
  }

  @Test
  void aNewNameDoesNotCopyAllTheOthers() {
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = threads.getCurrentThreadAllocatedBytes();
    flood("many", 16_000);
    assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(16_000 * 2000);
  }

  private void flood(String word, int names) {
    List<String> fields = IntStream.range(0, names).mapToObj(field -> "f" + field).toList();
    assertThat(stored(Schema.ofLine(word + "_x", fields), key("flood", ""))).doesNotContain("::");
  }

  private void restart() {
    spellings = new Spellings(spellings.save(), _ -> {});
  }

  private static Slice key(String db, String site) {
    return Keys.encode(Map.of("db", db, "site", site));
  }

  private String stored(Schema schema, Slice key) {
    SpelledNames spelled = SpelledNames.of(schema);
    BitSet apart = spelled == null ? new BitSet() : spellings.keptApart(spelled, key);
    List<String> names = new ArrayList<>();
    schema.forEachName(
        (field, name) -> {
          name.write(apart.get(field) ? spelled.suffix() : Slice.EMPTY);
          names.add(new String(name.toArray(), UTF_8));
        });
    return String.join(" ", names);
  }
}
