package io.skerry.api.read;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ExportLinesTest {
  @ParameterizedTest
  @CsvSource({
    "1000,false",
    "500000,true",
    "30000000,true",
    "1800000000,true",
    "1800000000000,false"
  })
  void anExactLineNamesItsUnitIfAnImportWouldDoubtIt(long millis, boolean names) {
    var out = new JsonWriter();
    var lines = new ExportLines(out, /* inNanos= */ false, /* exact= */ true);
    lines.timestamps(new long[] {millis * 1_000_000}, 1, /* repeated= */ false);
    lines.end();

    assertThat(new String(out.bytes().toArray(), UTF_8).contains("milliseconds")).isEqualTo(names);
  }
}
