package io.skerry.ingest.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.skerry.base.bytes.Slice;
import io.skerry.ingest.Point;
import io.skerry.ingest.WriteParser;
import io.skerry.ingest.request.Limits;
import io.skerry.ingest.request.Parsed;
import io.skerry.ingest.request.Precision;
import io.skerry.ingest.request.RequestLabels;
import io.skerry.rows.Schema;
import java.math.BigInteger;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class JsonLinesTest {
  private static final String GOOD = "{'metric':{'__name__':'m'},'values':[1],'timestamps':[1]}";

  private final WriteParser parser = new WriteParser(Point.PARTITIONER);

  @Test
  void readsEveryKindOfValue() {
    List<Point> points =
        Point.all(
            parse(
                "{'timestamps':[-1,2,3,4,5,6,7,8,9,10],'metric':{'k':'é','__name__':'m','e':''},"
                    + "'values':[2,-0,0.1,9007199254740993,18446744073709551615,"
                    + "100000000000000000000,'-Infinity',NaN,'a\\n',null]}",
                RequestLabels.NONE));
    assertThat(points.getFirst()).isEqualTo(new Point("m", Map.of("k", "é"), -1_000_000, 2.0));
    assertThat(points)
        .extracting(Point::value)
        .containsExactly(
            2.0,
            -0.0,
            0.1,
            9007199254740993L,
            new BigInteger("18446744073709551615"),
            1e20,
            Double.NEGATIVE_INFINITY,
            Double.NaN,
            "a\n",
            Double.NaN);
    assertThat(Double.doubleToRawLongBits((Double) points.getLast().value()))
        .isEqualTo(0x7FF0000000000002L);
  }

  @Test
  void readsWhatOnlyAnExactExportOrVictoriaMetricsWrites() {
    String line =
        "{'metric':{'__name__':'m','k':'\\'+Inf]'},%s'values':[%s],'timestamps':[-0.000001,1700000000000.1,3,4]}\n";
    List<Point> points =
        Point.all(
            parse(
                line.formatted("'integers':true,", "2,2.0,'NaN',{'text':'Infinity'}")
                    + line.formatted("", "+Inf,-Inf,-Infinity,{'integer':2}"),
                RequestLabels.NONE));
    double infinity = Double.POSITIVE_INFINITY;
    assertThat(points)
        .allMatch(point -> point.labels().equals(Map.of("k", "\"+Inf]")))
        .extracting(Point::value)
        .containsExactly(2L, 2.0, Double.NaN, "Infinity", infinity, -infinity, -infinity, 2L);
    assertThat(points).extracting(Point::nanos).startsWith(-1L, 1_700_000_000_000_100_000L);
  }

  @Test
  void aLineWhoseTimesAllLookLikeMinutesOrHoursNeedsAPrecision() {
    String line = "{%s'metric':{'__name__':'m'},'values':[1,1],'timestamps':[%s]}\n";
    Parsed parsed =
        parse(
            line.formatted("", "499888,499889")
                + line.formatted("", "29993329,29993330")
                + line.formatted("", "0,600000")
                + line.formatted("'milliseconds':true,", "499888,499889"),
            RequestLabels.NONE);

    assertThat(parsed.causes()).hasSize(2).allMatch(cause -> cause.contains("minutes or hours"));
    assertThat(Point.all(parsed)).hasSize(4);
  }

  @Test
  void aLoneNanWithoutQuotesIsAStaleMarker() {
    String line =
        "{'metric':{'__name__':'m'},'values':[5,NaN,5,NaN,NaN,5,'NaN',5,NaN],'timestamps':[1,2,3,4,5,6,7,8,9]}";
    long stale = 0x7FF0000000000002L;
    long nan = Double.doubleToRawLongBits(Double.NaN);
    assertThat(Point.all(parse(line, RequestLabels.NONE)))
        .map(point -> (Double) point.value())
        .filteredOn(value -> value.isNaN())
        .map(Double::doubleToRawLongBits)
        .containsExactly(stale, nan, nan, nan, stale);
  }

  @Test
  void aLineSaysWhichLabelIsItsReplica() {
    parser.setReplicaLabel("r");
    String line = "{'metric':{'__name__':'m','r':'a','t':'b'},%s'values':[1],'timestamps':[1]}\n";
    String body =
        line.formatted("'replica_label':'',")
            + line.formatted("")
            + line.formatted("'replica_label':'t',");
    var rows = parse(body, RequestLabels.NONE).rows();
    assertThat(List.of(rows.key(0), rows.key(1), rows.key(2)))
        .map(key -> HexFormat.of().formatHex(key.toArray()))
        .containsExactly("0172016101740162", "01740162000261ff", "01720161000262ff");
  }

  @Test
  void aLineCannotTakeOffTheLabelThatConfinesIt() {
    String line = GOOD.replace("'values'", "'replica_label':'db','values'");
    Parsed parsed = parse(line, RequestLabels.of(Map.of("db", "grid")));
    assertThat(parsed.causes()).singleElement().asString().contains("the request adds");
    assertThat(Point.all(parsed)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"job", "db", "instance", "cluster"})
  void aLineCannotMakeReplicasOfDifferentSenders(String label) {
    String line =
        "{'metric':{'__name__':'m','%1$s':'a'},'replica_label':'%1$s','values':[1],'timestamps':[1]}"
            .formatted(label);
    Parsed parsed = parse(line, RequestLabels.NONE);
    assertThat(parsed.causes()).singleElement().asString().contains("senders apart");
  }

  @Test
  void aLineMaySayLastThatItHasIntegers() {
    String line = "{'values':[1,2.0],'timestamps':[1,2],'metric':{'__name__':'m'},'integers':true}";
    assertThat(Point.all(parse("\uFEFF" + line + "\n " + line, RequestLabels.NONE)))
        .extracting(Point::value)
        .containsExactly(1L, 2.0, 1L, 2.0);
  }

  @Test
  void takesWindowsFilesAndTheRequestsLabels() {
    String line = GOOD.replace("'m'", "'m','db':'own'");
    Parsed parsed =
        parse("\uFEFF" + line + "\r\n\r\n  " + line, RequestLabels.of(Map.of("db", "grid")));
    assertThat(parsed.causes()).isEmpty();
    assertThat(Point.all(parsed))
        .hasSize(2)
        .allMatch(point -> point.labels().equals(Map.of("db", "grid", "exported_db", "own")));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          [1]               | [1,2]                  | 2 values and 1 timestamps
          [1]               | [[1]]                  | not a number
          [1]               | [1e999]                | too large
          [1]               | ['\\ud800']            | UTF-8
          [1]               | ['1.5']                | a number in quotes
          [1]               | [' -2e3']              | a number in quotes
          [1]               | [{'integer':1.5}]      | one text or one integer
          [1]}              | [1.7E12]}              | plain digits
          [1]}              | [1.0000001]}           | finer than a nanosecond
          [1]}              | [1800000000000000000]} | precision
          [1]}              | [1800000000]}          | looks like seconds
          [1]}              | [1                     | JSON
          'm'               | 'm','k':1              | not a string
          'm'               | 'm','k':'a','k':'b'    | Duplicate
          '__name__'        | 'name'                 | no metric name
          'values'          | 'value'                | 'value' is none of
          ,'timestamps':[1] | ` `                    | needs each
          """)
  void aBadLineIsNamedAndCostsNoOther(String part, String replacement, String cause) {
    String bad = GOOD.replaceFirst(Pattern.quote(part), Matcher.quoteReplacement(replacement));
    Parsed parsed = parse(GOOD + "\n" + bad + "\n" + GOOD, RequestLabels.NONE);
    assertThat(parsed.causes()).singleElement().asString().startsWith("line 2: ").contains(cause);
    assertThat(Point.all(parsed)).hasSize(2);
  }

  @Test
  void theLongestNameThatIsKeptApartIsTaken() {
    String measurement = "m".repeat(Limits.NAME_BYTES);
    String name = measurement + "_" + "f_".repeat(Limits.NAME_BYTES / 2) + "::" + measurement;
    Parsed parsed = parse(GOOD.replace("'m'", "'" + name + "'"), RequestLabels.NONE);
    assertThat(parsed.rows().schemas()).containsExactly(Schema.ofKeptApart(name));
  }

  @ParameterizedTest
  @CsvSource({"a_b_c, ::a", "a_b_c::a, a", "a_other_name, ::a"})
  void anEditedNameOverrulesTheSpellingThatWasExported(String name, String spelling) {
    String line =
        "{'metric':{'__name__':'%s'},'spelling':'%s','values':[1],'timestamps':[1]}"
            .formatted(name, spelling);
    assertThat(parse(line, RequestLabels.NONE).rows().schemas())
        .containsExactly(name.endsWith("::a") ? Schema.ofKeptApart(name) : Schema.of(name));
  }

  @ParameterizedTest
  @CsvSource({"a_b_c, a", "a_b_c::a, ::a"})
  void aLineThatStatesItsSpellingIsNamedByItsRegion(String name, String spelling) {
    String line = "{'metric':{'__name__':'%s'},'spelling':'%s','values':[1],'timestamps':[1]}";
    assertThat(parse(line.formatted(name, spelling), RequestLabels.NONE).rows().schemas())
        .containsExactly(
            name.endsWith("::a")
                ? Schema.ofRenamed("a_b_c", "a")
                : Schema.ofLine("a", List.of("b_c")));
    assertThat(parse(line.formatted(name, "b"), RequestLabels.NONE).rows().schemas())
        .as("an export whose metric was given another name")
        .containsExactly(name.endsWith("::a") ? Schema.ofKeptApart(name) : Schema.of(name));
  }

  @Test
  void aVoidNeedsNoReplicaLabel() {
    String line =
        "{'metric':{'__name__':'m'},'values':[{'overwritten':true}],'timestamps':[1800000000000]}";
    assertThat(parse(line, RequestLabels.NONE).causes()).isEmpty();
  }

  @Test
  void aBodyOfAnotherFormatIsRefusedWhole() {
    assertThatThrownBy(() -> parse("m f=1\n".repeat(20_000), RequestLabels.NONE))
        .hasMessageContaining("not JSON");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "1,2,3 | 5,5,6 | 0",
        "1,2,3 | 6,5,6 | 0",
        "1,2,1.0 | 6,5,6 | 3",
        "1,2,3 | 7,6,5 | 3"
      })
  void aLineWithTwoValuesForOneTimestampIsRefused(String values, String times, int stored) {
    String line =
        "{'metric':{'__name__':'m'},'values':[%s],'timestamps':[%s]}".formatted(values, times);
    Parsed parsed = parse(line, RequestLabels.NONE);
    assertThat(parsed.rows().points()).isEqualTo(stored);
    assertThat(parsed.causes())
        .hasSize(stored == 0 ? 1 : 0)
        .allMatch(cause -> cause.contains("two values for 1970-01-01T00:00:00.00"));
  }

  private Parsed parse(String body, RequestLabels labels) {
    Slice bytes = Slice.of(body.replace('\'', '"').getBytes(UTF_8));
    return parser.jsonLines(bytes, false, Precision.PRESUMED_MILLISECONDS, labels);
  }
}
