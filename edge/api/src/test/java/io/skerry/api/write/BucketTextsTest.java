package io.skerry.api.write;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.skerry.base.bytes.Slice;
import io.skerry.base.cluster.ClusterSettings;
import io.skerry.base.format.Feature;
import io.skerry.ingest.json.BucketRows;
import io.skerry.series.RollupMark;
import io.skerry.series.retention.RolledUpTimes;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BucketTextsTest {
  @Test
  void aBucketAtAnOpenTimeBecomesItsLastPointOnlyIfThatIsAskedFor() throws Exception {
    assertThatThrownBy(() -> rowsOf("1000 5 2 1 0 0 1 0 1 0 ALL", false))
        .hasMessageContaining("no such rollups");
    assertThat(rowsOf("1000 5 2 1 0 0 1 0 1 0 ALL"))
        .extracting(BucketRows.Row::nanos)
        .containsExactly(9L);
  }

  @Test
  void aNoteOnAPairsSampleKeepsItsColumn() throws Exception {
    Slice key = rowsOf("HIDES 1000 OF_COUNTERS 5").getFirst().key();
    assertThat(RollupMark.of(key.array(), key.offset(), key.length()))
        .isEqualTo(new RollupMark(1000, RollupMark.Readers.OF_COUNTERS, RollupMark.Column.HIDES));
  }

  @Test
  void aNoteThatThePreviousReleaseCannotReadWaitsForTheFinalize() {
    assertThatThrownBy(() -> rowsOf("NEIGHBOURS 1000 OF_COUNTERS 5"))
        .hasMessageContaining("finalize");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "1000 5 2 1 0 0 1 0 1 0",
        "SUM 1000 ALL 5",
        "HIDES 0 ALL 5",
        "HIDES 1000 ALL 0",
        "HIDES 1000 NOBODY 5",
        "1000 5 2 1 0 0 1 0 1 0 ALL more",
        "1000 5 2 x 0 0 1 0 1 0 ALL",
        "1000 -3000000000 2 1 0 0 1 0 1 0 ALL",
        "0 5 2 1 0 0 1 0 1 0 ALL",
        "1000 5 2 1 9 0 1 0 1 0 ALL",
        "1000 5 0 1 0 0 1 0 1 0 ALL",
        "1000 5 1 1 0 0 1 0 1 0 ALL",
        "1000 9 2 1 0 0 1 0 1 0 ALL",
        "1000 10 2 1 0 0 1 0 1 0 ALL",
        "1000 -9223372036854775808 2 1 0 0 1 0 1 0 ALL"
      })
  void aMalformedBucketGivesNoRows(String text) throws Exception {
    assertThat(rowsOf(text)).isEmpty();
  }

  private static List<BucketRows.Row> rowsOf(String text) throws Exception {
    return rowsOf(text, true);
  }

  private static List<BucketRows.Row> rowsOf(String text, boolean mayFlatten) throws Exception {
    return new BucketTexts(
            new RolledUpTimes(ClusterSettings.NONE),
            mayFlatten,
            Feature.SHOWN_SAMPLES_NOTED.level() - 1)
        .of("m", Slice.EMPTY, 9, Slice.of(text.getBytes(UTF_8)));
  }
}
