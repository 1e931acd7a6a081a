package io.skerry.cli.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.skerry.base.bytes.ByteWriter;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SeriesReaderTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 7, 1000})
  void valuesKeepTheirTextHoweverLittleFitsInMemory(int memoryBytes) throws IOException {
    String text =
        """
        {"metric":{},"values":[-0,1.50,NaN,null,"a\\n,é"],"timestamps":[1,2,3,4,5]}
        {"metric":{},"values":[],"timestamps":[]}
        {"timestamps": [6, 7],
         "values": [18446744073709551615, 1e-3], "metric": {}}
        """;
    assertThat(read(text, memoryBytes))
        .containsExactly(
            "1 -0",
            "2 1.50",
            "3 NaN",
            "4 null",
            "5 \"a\\n,é\"",
            "6 18446744073709551615",
            "7 1e-3");
  }

  @Test
  void aRunOfNansIsQuoted() throws IOException {
    String line = "{\"metric\":{},\"values\":[NaN,1,NaN,NaN],\"timestamps\":[1,2,3,4]}";
    try (var reader = new SeriesReader("", new ByteArrayInputStream(line.getBytes(UTF_8)), 100)) {
      Spool values = Objects.requireNonNull(reader.next()).values();
      ByteWriter out = new ByteWriter();
      for (int left = 4; left > 0; left--) {
        values.copyNext(out);
      }
      assertThat(new String(out.toArray(), UTF_8)).isEqualTo("NaN1\"NaN\"\"NaN\"");
    }
  }

  @Test
  void bareInfinitiesAreReadWhereverABlockEnds() throws IOException {
    String text =
        "{\"metric\":{},\"values\":[+Inf,\"+Inf\",-Infinity,-Inf],\"timestamps\":[1,2,3,4]}";
    for (int blanks = 7900; blanks < 8000; blanks++) {
      assertThat(read(" ".repeat(blanks) + text, 100))
          .containsExactly("1 +INF", "2 \"+Inf\"", "3 -Infinity", "4 -INF");
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {7, 1 << 20})
  void aTimestampWithTwoValuesIsFoundHoweverFarApartTheyAre(int memoryBytes) throws IOException {
    String values = "1,".repeat(5000);
    String times = IntStream.range(0, 5000).mapToObj(time -> time + ",").collect(joining());
    String line =
        "{\"metric\":{},%s\"values\":[" + values + "%s],\"timestamps\":[" + times + "%s]}";
    String lines =
        line.formatted("", "2", "7")
            + line.formatted("", "2", "7.0")
            + line.formatted("", "0,-0", "0.5,0.50")
            + line.formatted("\"integers\":true,", "1.0", "7")
            + line.formatted("", "1.0,2", "7,-1")
            + line.formatted("\"buckets\":true,", "2", "7");

    List<String> found = new ArrayList<>();
    try (var reader =
        new SeriesReader("", new ByteArrayInputStream(lines.getBytes(UTF_8)), memoryBytes)) {
      for (SeriesReader.Series series; (series = reader.next()) != null; ) {
        found.add(series.twiceValued());
      }
    }
    assertThat(found).containsExactly("7", "7.0", "0.50", "7", null, null);
    assertThat(read(line.formatted("", "2", "-1"), memoryBytes))
        .hasSize(5001)
        .startsWith("0 1")
        .endsWith("4999 1", "-1 2");
  }

  @ParameterizedTest
  @CsvSource({
    "0,500000,true",
    "0,30000000.5,true",
    "500000,500001,false",
    "500000,1800000000,false",
    "0,1800000000000,false"
  })
  void aLineThatOnlyInPartLooksLikeHoursNamesItsUnitForItsPieces(
      String first, String last, boolean names) throws IOException {
    String line = "{\"metric\":{},\"values\":[1,2],\"timestamps\":[%s,%s]}".formatted(first, last);
    try (var reader = new SeriesReader("", new ByteArrayInputStream(line.getBytes(UTF_8)), 100)) {
      reader.presumeMilliseconds();
      String head = new String(Objects.requireNonNull(reader.next()).head().toArray(), UTF_8);
      assertThat(head.contains("\"milliseconds\":true")).isEqualTo(names);
    }
  }

  @Test
  void aFileThatIsCutShortIsAnError() {
    assertThatThrownBy(() -> read("\n{\"metric\":{},\"values\":[1,2", 100))
        .hasMessageStartingWith("file, line 2: ");
  }

  private static List<String> read(String text, int memoryBytes) throws IOException {
    List<String> points = new ArrayList<>();
    try (var reader =
        new SeriesReader("file", new ByteArrayInputStream(text.getBytes(UTF_8)), memoryBytes)) {
      for (SeriesReader.Series series; (series = reader.next()) != null; ) {
        for (long left = series.values().count(); left > 0; left--) {
          ByteWriter point = new ByteWriter();
          series.timestamps().copyNext(point);
          point.writeByte(' ');
          series.values().copyNext(point);
          points.add(new String(point.toArray(), UTF_8));
        }
      }
    }
    return points;
  }
}
