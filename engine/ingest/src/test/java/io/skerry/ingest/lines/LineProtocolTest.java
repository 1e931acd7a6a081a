package io.skerry.ingest.lines;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.skerry.base.bytes.Slice;
import io.skerry.ingest.Point;
import io.skerry.ingest.WriteParser;
import io.skerry.ingest.request.BodyException;
import io.skerry.ingest.request.Limits;
import io.skerry.ingest.request.Parsed;
import io.skerry.ingest.request.Precision;
import io.skerry.ingest.request.RequestLabels;
import io.skerry.rows.Keys;
import io.skerry.rows.Partitioner;
import io.skerry.rows.Schema;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class LineProtocolTest {
  private static final long NOW = 42;
  private final WriteParser parser = new WriteParser(Point.PARTITIONER);

  @Test
  void readsEveryType() {
    assertThat(points("m,z=1,a=2 f=-1.50,i=-7i,u=18446744073709551615u,b=T,s=\"a\\\"\\\\\n,\" -3"))
        .containsExactly(
            new Point("m_f", Map.of("a", "2", "z", "1"), -3, -1.5),
            new Point("m_i", Map.of("a", "2", "z", "1"), -3, -7L),
            new Point(
                "m_u", Map.of("a", "2", "z", "1"), -3, new BigInteger("18446744073709551615")),
            new Point("m_b", Map.of("a", "2", "z", "1"), -3, 1L),
            new Point("m_s", Map.of("a", "2", "z", "1"), -3, "a\"\\\n,"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "0",
        "-0",
        "-0.0",
        "1.",
        ".5",
        "-.5",
        "+1",
        "1e5",
        "1.E+78",
        "4.9e-324",
        "12345678",
        "123456789",
        "12345678.1234567",
        "99999999.9999999",
        "0.00000001",
        "0.30000000000000004",
        "9007199254740993",
        "1.7976931348623157e308",
        "000000000000000000001.5",
        "1e-400",
        "18446744073709551616",
        "-0.000000000",
        "123456789012345678901234567890.5"
      })
  void floatsAreWhatJavaReads(String text) {
    assertThat(points("m f=" + text).getFirst().value()).isEqualTo(Double.valueOf(text));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "m,k=é f=1 5\nm,k=b f=2 6\n",
        "m,k=é f=1 5\r\nm,k=b f=2 6\r\n",
        "m,k=é f=1 5\n\t\n\t# comment\r\nm,k=b f=2 6\r",
        "\uFEFFm,k=é f=1 5\n\uFEFFm,k=b f=2 6",
        "# comment\n\n  m,k=é   f=1  5 \t\n \n m,k=b f=2 6\n#",
        "m,k=é f=9,f=1.000 5\nm,k=b f=2e0 6"
      })
  void spellingsOfOneBodyAgree(String body) {
    assertThat(points(body))
        .containsExactly(
            new Point("m_f", Map.of("k", "é"), 5, 1.0), new Point("m_f", Map.of("k", "b"), 6, 2.0));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          m                               | no fields
          m,k=v                           | no fields
          m,k=v 5                         | name=value
          ,k=v f=1                        | no measurement
          m,k= f=1                        | no value
          m,=v f=1                        | no name
          m,k=v, f=1                      | no name
          m,k=a=b f=1                     | equals sign
          m,k=a,k=b f=1                   | given twice
          m,__name__=a f=1                | reserved
          m,k=v f=                        | no value
          m,k=v f=1,                      | where a name should be
          m,k=v f=1, g=2                  | no name
          m,k=v f=1.2.3                   | not a number
          m,k=v f=1.5i                    | not a number
          m,k=v f=1e                      | not a number
          m,k=v f=-                       | not a number
          m,k=v f=NaN                     | not a number
          m,k=v f=tRUE                    | not a number
          m,k=v f=1e999                   | too large
          m,k=v f=9223372036854775808i    | 64-bit
          m,k=v f=18446744073709551616u   | 64-bit
          m,k=v f=-1u                     | 64-bit
          m,k=v f="open                   | closing quote
          m,k=v f=1 12.5                  | whole number
          m,k=v f=1 9223372036854775808   | years
          m,k=v f=1 18446744073709551617  | years
          m,k=v f=1 5 6                   | follows the timestamp
          """)
  void aBadLineIsNamedAndCostsNoOther(String line, String cause) {
    Parsed parsed = parse("m,k=v f=1 1\n\n" + line + "\nm,k=v f=\"s\" 2\n");
    assertThat(parsed.causes()).singleElement().asString().startsWith("line 3: ").contains(cause);
    assertThat(Point.all(parsed)).extracting(Point::nanos).containsExactly(1L, 2L);
  }

  @Test
  void textInsideABadLinesStringNeverBecomesAPoint() {
    Parsed parsed = parse("m f=bad,s=\"one\nforged f=1\ntwo\" 1\nm f=1 2");
    assertThat(Point.all(parsed)).extracting(Point::metric).containsExactly("m_f");
  }

  @Test
  void theRequestsLabelsJoinEachLineAndDisplaceItsOwn() {
    String body = "m,z=1 f=1\nm,db=grid f=2\nm,db=billing f=3\nm,db=b,exported_db=x,rp=raw f=4";
    RequestLabels labels = RequestLabels.of(Map.of("db", "grid", "rp", "raw"));
    Parsed parsed = parse(body, Precision.SECONDS, labels);
    assertThat(parsed.causes()).isEmpty();
    assertThat(Point.all(parsed))
        .extracting(Point::labels)
        .containsExactly(
            Map.of("db", "grid", "rp", "raw", "z", "1"),
            Map.of("db", "grid", "rp", "raw"),
            Map.of("db", "grid", "rp", "raw", "exported_db", "billing"),
            Map.of("db", "grid", "rp", "raw", "exported_db", "x", "exported_exported_db", "b"));
    assertThat(points("m,z=1 f=1").getFirst().labels()).containsOnlyKeys("z");
  }

  @Test
  void aBackslashEscapesOnlyDelimitersInNames() {
    assertThat(points("m\\=\\ n,path=\\\\nas\\share,k=a\\\\ b\\= f=\"\\n\\r\\t\\\\n\\x\" 1"))
        .containsExactly(
            new Point(
                "m\\= n_f", Map.of("path", "\\\\nas\\share", "k", "a\\ b="), 1, "\n\r\t\\n\\x"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "m,k=a\rb f=1 5",
        "m f=1 5\rm f=2 6",
        "m f=1\rm f=2",
        "# note\rm f=1 5",
        "\rm f=1 5",
        "\tm f=1 5",
        "m\1n f=1 5",
        "m,k=a\177b f=1 5",
        "m,k\1=a f=1 5",
        "m f\1=1 5"
      })
  void aControlCharacterCostsItsLineAndMakesNoFalseSeries(String line) {
    Parsed parsed = parse("good f=1 1\r\n" + line + "\r\ngood f=2 2");
    assertThat(parsed.causes())
        .singleElement()
        .asString()
        .matches("line 2: .*(carriage return|tab|control character).*");
    assertThat(Point.all(parsed)).extracting(Point::metric).containsExactly("good_f", "good_f");
  }

  @Test
  void aFieldCannotHaveTheNameOfASecondSpelling() {
    Parsed parsed = parse("grid power_max=2,power_max::grid=3 1\ngrid std::vector=4 1");
    assertThat(parsed.causes()).singleElement().asString().contains("line 1", "second spellings");
    assertThat(Point.all(parsed)).extracting(Point::metric).containsExactly("grid_std::vector");
  }

  @Test
  void aFieldMayEndInItsMeasurementIfNoSeriesCanBeRenamedSo() {
    assertThat(Point.all(parse("http hyper::http=2 1")))
        .extracting(Point::metric)
        .containsExactly("http_hyper::http");
  }

  @Test
  void schemasSayWhereTheMeasurementEnds() {
    String body = "grid_power max=1 1\ngrid power_max=2 1";
    assertThat(parse(body).rows().schemas())
        .containsExactly(
            Schema.ofLine("grid_power", List.of("max")),
            Schema.ofLine("grid", List.of("power_max")));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "1234567890123456789",
        "0000000000000000001",
        "8999999999999999999",
        "9223372036854775806",
        "123456789012345678",
        "01234567890123456789",
        "-1234567890123456789"
      })
  void readsTimestampsOfAboutNineteenDigits(String digits) {
    assertThat(points("m f=1 " + digits).getFirst().nanos()).isEqualTo(Long.parseLong(digits));
    assertThat(parse("m f=1 " + digits + "x").rejected()).isOne();
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "site", "site,b", "db", "zz"})
  void aRowsPartitionIsThatOfItsWholeKey(String labels) {
    Partitioner partitioner = new Partitioner(7, List.of(labels.split(",", -1)));
    String body = "m,z=1,site=x,b=2,a=3 f=1\nm,b=2,db=d,sit=y f=1\nm,site=x,db=e f=1\nm f=1";
    Parsed parsed =
        new WriteParser(partitioner)
            .lineProtocol(
                Slice.of(body.getBytes(UTF_8)),
                false,
                Precision.NANOSECONDS,
                RequestLabels.of(Map.of("db", "d")),
                NOW);
    assertThat(
            Point.all(parsed).stream().map(p -> partitioner.partitionOf(Keys.encode(p.labels()))))
        .hasSize(4)
        .containsExactlyElementsOf(partitions(parsed));
  }

  @Test
  void autoPrecisionGoesByEachTimestampsSize() {
    String body =
        "m f=1 1800000000\nm f=1 1800000000000\nm f=1 1800000000000000\nm f=1 1800000000000000000";
    assertThat(Point.all(parse(body, Precision.AUTO, RequestLabels.NONE)))
        .hasSize(4)
        .allMatch(point -> point.nanos() == 1_800_000_000_000_000_000L);
  }

  @Test
  void rowsWithNoPartitionLabelGoByAllTheirLabels() {
    Slice body = Slice.of("m,a=1,z=1 f=1\nm,a=2,z=1 f=1\nm,z=2,a=2 f=1\nm f=1".getBytes(UTF_8));
    WriteParser bySite = new WriteParser(new Partitioner(100, List.of("site", "zone")));
    WriteParser byAll = new WriteParser(new Partitioner(100, List.of()));
    assertThat(
            partitions(
                bySite.lineProtocol(body, false, Precision.SECONDS, RequestLabels.NONE, NOW)))
        .doesNotHaveDuplicates()
        .isEqualTo(
            partitions(
                byAll.lineProtocol(body, false, Precision.SECONDS, RequestLabels.NONE, NOW)));
  }

  private static List<Integer> partitions(Parsed parsed) {
    return IntStream.range(0, parsed.rows().count()).mapToObj(parsed.rows()::partition).toList();
  }

  @Test
  void otherEncodingsAreNamed() {
    for (String line : List.of("é f=1", "m,é=v f=1", "m,k=é f=1", "m é=1", "m f=\"é\"")) {
      assertThat(parse(line.getBytes(ISO_8859_1), false).causes().getFirst()).contains("UTF-8");
    }
    assertThatThrownBy(() -> parse("m f=1".getBytes(UTF_16), false)).hasMessageContaining("UTF-16");
  }

  @Test
  void linesPastALimitAreRejected() {
    String fields = repeat(Limits.FIELDS, "f%d=1");
    assertThat(points("m," + repeat(Limits.LABELS, "t%d=v") + " " + fields)).hasSize(Limits.FIELDS);
    assertThat(points("m,k=" + "v".repeat(16_379) + " f=1")).hasSize(1);
    for (String line :
        List.of(
            "m " + fields + ",g=1",
            "m," + repeat(Limits.LABELS + 1, "t%d=v") + " f=1",
            "m,k=" + "v".repeat(16_380) + " f=1",
            "m".repeat(Limits.NAME_BYTES + 1) + " f=1",
            "m f=\"" + "s".repeat(1 << 18) + "\"",
            "m f=\"" + "s".repeat((1 << 18) - 100) + "\"," + fields.substring(5))) {
      Parsed parsed = parse(line + "\nm f=1");
      assertThat(parsed.causes()).singleElement().asString().contains("over");
      assertThat(Point.all(parsed)).hasSize(1);
    }
  }

  @Test
  void aCutGzipBodyYieldsNothingAndTheNextIsClean() throws IOException {
    byte[] packed = gzip("m,k=v f=1 1\n".repeat(100).getBytes(UTF_8));
    for (int length = 0; length < packed.length; length++) {
      byte[] cut = Arrays.copyOf(packed, length);
      assertThatThrownBy(() -> parse(cut, true)).isInstanceOf(BodyException.class);
      assertThat(parse(packed, true).rows().points()).isEqualTo(100);
    }
    assertThatThrownBy(() -> parse(packed, false)).hasMessageContaining("Content-Encoding");
  }

  @Test
  void everyMemberOfAGzipBodyCounts() throws IOException {
    ByteArrayOutputStream body = new ByteArrayOutputStream();
    for (String line : List.of("m f=1 1\n", "m f=2 2\n", "m f=1 1\n")) {
      body.write(gzip(line.getBytes(UTF_8)));
    }
    assertThat(parse(body.toByteArray(), true).rows().points()).isEqualTo(3);
  }

  @Test
  void aGzipBodyWithAnythingButWholeMembersYieldsNothing() throws IOException {
    byte[] first = gzip("m f=1 1\n".getBytes(UTF_8));
    byte[] second = gzip("m f=2 2\n".getBytes(UTF_8));
    List<byte[]> tails = new ArrayList<>();
    for (int length = 1; length < second.length; length++) {
      tails.add(Arrays.copyOf(second, length));
    }
    tails.add(join(new byte[] {'\n'}, second));
    tails.add(join(new byte[512], second));
    tails.add("m f=2 2\n".getBytes(UTF_8));
    for (byte[] tail : tails) {
      assertThatThrownBy(() -> parse(join(first, tail), true)).isInstanceOf(BodyException.class);
    }
  }

  /** Some bits, such as those of a member's time, mean nothing. */
  @Test
  void noWrongBitInAGzipBodyLosesAMemberInSilence() throws IOException {
    byte[] whole = join(gzip("m f=1 1\n".getBytes(UTF_8)), gzip("m f=2 2\n".getBytes(UTF_8)));
    for (int bit = 0; bit < Byte.SIZE * whole.length; bit++) {
      byte[] damaged = whole.clone();
      damaged[bit / Byte.SIZE] ^= (byte) (1 << bit % Byte.SIZE);
      try {
        assertThat(parse(damaged, true).rows().points()).as("bit %d", bit).isEqualTo(2);
      } catch (BodyException refused) {
        assertThat(refused).hasMessageContaining("gzip");
      }
    }
  }

  @Test
  void aGzipMemberIsNotJudgedByALaterTrailer() throws IOException {
    byte[] member = gzip("m f=1 1\n".getBytes(UTF_8));
    byte[] damaged = member.clone();
    damaged[damaged.length - 8] ^= 1;
    byte[] trailer = Arrays.copyOfRange(member, member.length - 8, member.length);
    byte[] padded = Arrays.copyOf(Arrays.copyOf(member, member.length - 8), member.length - 7);
    for (byte[] body :
        List.of(
            join(damaged, join(gzip("m f=2 2\n".getBytes(UTF_8)), member)),
            join(padded, trailer))) {
      assertThatThrownBy(() -> parse(body, true))
          .isInstanceOf(BodyException.class)
          .hasMessageContaining("gzip");
    }
  }

  private static byte[] join(byte[] first, byte[] second) {
    return ByteBuffer.allocate(first.length + second.length).put(first).put(second).array();
  }

  @Test
  void sizeIsCountedAfterDecompression() throws IOException {
    byte[] blank = new byte[Limits.BODY_BYTES + 1];
    Arrays.fill(blank, (byte) '\n');
    assertThat(parse(gzip(Arrays.copyOf(blank, Limits.BODY_BYTES)), true).rejected()).isZero();
    assertThatThrownBy(() -> parse(gzip(blank), true))
        .isInstanceOfSatisfying(BodyException.class, bad -> assertThat(bad.tooLarge()).isTrue());
  }

  @Test
  void aRequestHasOnlySoManyDifferentSetsOfFields() {
    IntFunction<String> own = line -> "h" + line + "_a v=0 1";
    assertThat(parseLines(Limits.FIELD_SETS, own).rejected()).isZero();
    assertThatThrownBy(() -> parseLines(Limits.FIELD_SETS + 1, own))
        .hasMessageContaining("100000 different metrics or sets of fields");
    assertThat(parseLines(300_000, line -> own.apply(line % 50_000)).rejected()).isZero();

    String fields = repeat(5000, "f%d=0");
    assertThat(parseLines(200, line -> "h" + line % 100 + " " + fields).rejected()).isZero();
    assertThatThrownBy(() -> parseLines(101, line -> "h" + line + " " + fields))
        .isInstanceOfSatisfying(BodyException.class, bad -> assertThat(bad.tooLarge()).isTrue());
  }

  private Parsed parseLines(int count, IntFunction<String> line) {
    String body = IntStream.range(0, count).mapToObj(line).collect(Collectors.joining("\n"));
    return parse(body.getBytes(UTF_8), false);
  }

  private static String repeat(int count, String format) {
    return IntStream.range(0, count).mapToObj(format::formatted).collect(Collectors.joining(","));
  }

  private static byte[] gzip(byte[] plain) throws IOException {
    ByteArrayOutputStream packed = new ByteArrayOutputStream();
    try (GZIPOutputStream out = new GZIPOutputStream(packed)) {
      out.write(plain);
    }
    return packed.toByteArray();
  }

  private List<Point> points(String body) {
    Parsed parsed = parse(body);
    assertThat(parsed.causes()).isEmpty();
    return Point.all(parsed);
  }

  @ParameterizedTest
  @CsvSource({
    "499888, h",
    "29993329, m",
    "1800000000, s",
    "946684800, s",
    "1800000000123, ms",
    "1800000000123456, us"
  })
  void aCoarserTimestampIsRefusedUnlessThePrecisionIsGiven(long time, String unit) {
    String body = "m v=1 " + time + "\nm v=2 1800000000123456789\nm v=3 7\nm v=4 -" + time;
    Parsed presumed = parse(body, Precision.PRESUMED_NANOSECONDS, RequestLabels.NONE);
    assertThat(presumed.causes())
        .singleElement()
        .asString()
        .contains("line 1", "precision=" + unit);
    assertThat(Point.all(presumed)).extracting(Point::value).containsExactly(2.0, 3.0, 4.0);
    assertThat(points(body).getFirst().nanos()).isEqualTo(time);
  }

  @Test
  void untimedLinesOfOneSeriesTakeTurns() {
    String body =
        """
        door,id=1 open=1
        door,id=2 open=2
        door,id=1 lock=3
        door,id=1 open=4,a_b::door=0
        door,id=1 open=5 7
        door,id=1 open=6,age=7
        door,id=1 age=8
        door,id=2 open=9
        """;
    assertThat(Point.all(parse(body)))
        .extracting(Point::nanos)
        .containsExactly(NOW, NOW, NOW, 7L, NOW + 1, NOW + 1, NOW + 2, NOW + 1);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void noUntimedLineReplacesOrOvertakesAnother(int seed) {
    var random = new Random(seed);
    var body = new StringBuilder();
    for (int line = 0; line < 3000; line++) {
      body.append(
          "m%d,k=%d a%d=%di,b%d=%4$di\n"
              .formatted(random.nextInt(2), random.nextInt(40), random.nextInt(3), line, line % 5));
    }
    Map<String, Long> latest = new HashMap<>();
    for (Point point : points(body.toString())) {
      assertThat(latest.put(point.metric() + point.labels(), point.nanos()))
          .matches(earlier -> earlier == null || earlier < point.nanos());
    }
  }

  private Parsed parse(String body) {
    return parse(body.getBytes(UTF_8), false);
  }

  private Parsed parse(byte[] body, boolean gzip) {
    return parser.lineProtocol(
        Slice.of(body), gzip, Precision.NANOSECONDS, RequestLabels.NONE, NOW);
  }

  private Parsed parse(String body, Precision precision, RequestLabels labels) {
    return parser.lineProtocol(Slice.of(body.getBytes(UTF_8)), false, precision, labels, NOW);
  }
}
