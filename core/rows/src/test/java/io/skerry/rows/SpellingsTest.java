package io.skerry.rows;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.bytes.Slice;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;

class SpellingsTest {
  private final List<String> reported = new ArrayList<>();
  private Spellings spellings = new Spellings(Slice.EMPTY, reported::add);

  @Test
  void theFirstSpellingKeepsTheName() {
    assertThat(stored("a_b", "c_d", "e")).containsExactly("a_b_c_d", "a_b_e");
    assertThat(stored("a", "x", "b_c_d")).containsExactly("a_x", "a_b_c_d::a");
    spellings = new Spellings(spellings.save(), reported::add);
    assertThat(stored("a_b_c", "d")).containsExactly("a_b_c_d::a_b_c");
    assertThat(stored("a_b", "c_d")).containsExactly("a_b_c_d");
    assertThat(reported).containsExactly("a_b_c_d::a", "a_b_c_d::a_b_c");
  }

  @Test
  void otherProtocolsNameASeriesDirectly() {
    stored("a_b", "c");
    Slice direct = Schema.of("a_", List.of("b_c")).bytes();
    assertThat(spellings.stored(direct)).isEqualTo(direct);
  }

  @Test
  void aSchemaWithoutSomeFieldsKeepsItsSpelling() {
    assertThat(Schema.ofLine("a", List.of("x", "b_c")).without(BitSet.valueOf(new long[] {1})))
        .isEqualTo(Schema.ofLine("a", List.of("b_c")));
  }

  @Test
  void onlyNamesThatCanClashTakeRoomAndOnlyUpToALimit() {
    stored("meter", "volts");
    assertThat(spellings.save().length()).isZero();
    for (int field = 0; field <= Spellings.NAMES_MAX; field++) {
      stored("a_b", "c" + field);
    }
    for (int field = 0; field < Spellings.NAMES_MAX; field++) {
      assertThat(stored("a", "b_c" + field)).containsExactly("a_b_c" + field + "::a");
    }
    assertThat(stored("a", "b_c" + Spellings.NAMES_MAX))
        .containsExactly("a_b_c" + Spellings.NAMES_MAX);
  }

  private List<String> stored(String measurement, String... fields) {
    return new Schema(spellings.stored(Schema.ofLine(measurement, List.of(fields)).bytes()))
        .names();
  }
}
