package io.skerry.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.bytes.Slice;
import java.time.Duration;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each request has a parser of its own, as if on another thread. */
class RecentPointsTest {
  private static final String DOTTED = "{'key':'meter.id','value':{'stringValue':'1'}}";
  private static final String JOINED = "{'key':'meter_id','value':{'stringValue':'1'}}";
  private static final String NUMBER = "{'key':'meter_id','value':{'intValue':'1'}}";
  private static final String OTHER = "{'key':'site','value':{'stringValue':'a'}}";

  private final RecentPoints recent = new RecentPoints();
  private RecentPoints.Claims claims = recent.newRequest();

  @Test
  void aLineThatWouldReplaceAnotherSpellingsPointIsRefusedWhole() {
    lines("grid_power,site=a min=0,max=1 5");
    Parsed second = lines("grid,site=a power_mean=3,power_max=2 5\nother v=1 5");
    assertThat(second.causes())
        .singleElement()
        .asString()
        .contains("line 1: 'grid power_max' and an earlier request's 'grid_power max'");
    assertThat(Point.all(second)).extracting(Point::metric).containsExactly("other_v");
    assertThat(lines("grid_power,site=a mean=4 5").rejected()).isZero();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "grid_power,site=a max=2 5",
        "grid,site=b power_max=2 5",
        "grid,site=a power_max=2 6",
        "grid,site=a power_min=2 5"
      })
  void correctionsAndOtherPointsAreTaken(String line) {
    lines("grid_power,site=a max=1 5");
    assertThat(lines(line).rejected()).isZero();
  }

  @Test
  void pointsThatWereNotStoredOrMayBeDeletedStandInNobodysWay() {
    lines("grid_power max=1 5");
    claims.withdraw();
    assertThat(lines("grid power_max=2 5").rejected()).isZero();
    assertThat(lines("grid_power max=1 5").rejected()).isOne();
    recent.forget();
    assertThat(lines("grid_power max=1 5").rejected()).isZero();
  }

  @Test
  void aLineThatItsOwnRequestRefusesClaimsNothing() {
    assertThat(lines("a_b c=1 1\na b_c=2 2\na_b c=3 2").causes())
        .singleElement()
        .asString()
        .startsWith("line 3");
    assertThat(Point.all(lines("a_b c=4 2\na b_c=5 2")))
        .extracting(Point::value)
        .containsExactly(5.0);
  }

  @Test
  void aFullTableRefusesNothingElseAndKeepsTheLatest() {
    for (int request = 0; request < 15; request++) {
      assertThat(lines(many(request % 2 == 0 ? "a_b c" : "a b_c", request)).rejected()).isZero();
    }
    assertThat(lines(many("a b_c", 14)).rejected()).isGreaterThan(99_000);
  }

  @Test
  void otlpAttributesThatDifferInSpellingTypeOrLevelDoNotReplaceEachOther() {
    assertThat(otlp(resource(JOINED, "g", "")).rejected()).isZero();
    for (String other :
        new String[] {
          resource(DOTTED, "g", ""), resource(NUMBER, "g", ""), resource("", "g", JOINED)
        }) {
      Parsed parsed = otlp(other);
      assertThat(parsed.causes()).singleElement().asString().contains("also became g");
      assertThat(parsed.rows().points()).isZero();
    }
  }

  @Test
  void otlpMetricsWithOneNameDoNotReplaceEachOtherWithinARequest() {
    Parsed parsed = otlp(resource("", "req.total", "") + "," + resource("", "req_total", ""));
    assertThat(parsed.rejected()).isOne();
    assertThat(parsed.rows().points()).isOne();
  }

  @Test
  void anOtlpPointMayBeSentAgainWithItsAttributesInAnyOrder() {
    otlp(resource(DOTTED + "," + OTHER, "g", NUMBER + "," + OTHER));
    String again = resource(OTHER + "," + DOTTED, "g", OTHER + "," + NUMBER);
    assertThat(otlp(resource(OTHER, "h", JOINED) + "," + again + "," + again).rejected()).isZero();
  }

  private static String many(String name, int request) {
    return IntStream.range(0, 100_000)
        .mapToObj(line -> name + "=1 " + (request * 100_000 + line))
        .collect(Collectors.joining("\n"));
  }

  private static String resource(String attributes, String metric, String pointAttributes) {
    return """
    {'resource':{'attributes':[%s]},'scopeMetrics':[{'metrics':[{'name':'%s','gauge':
      {'dataPoints':[{'timeUnixNano':1,'asInt':1,'attributes':[%s]}]}}]}]}
    """
        .formatted(attributes, metric, pointAttributes);
  }

  private Parsed otlp(String resources) {
    String body = ("{'resourceMetrics':[" + resources + "]}").replace('\'', '"');
    return parser()
        .otlp(
            Slice.of(body.getBytes(UTF_8)),
            false,
            OtlpEncoding.JSON,
            RequestLabels.NONE,
            Duration.ofMinutes(5));
  }

  private Parsed lines(String body) {
    return parser()
        .lineProtocol(
            Slice.of(body.getBytes(UTF_8)), false, Precision.NANOSECONDS, RequestLabels.NONE, 1);
  }

  private WriteParser parser() {
    WriteParser parser = new WriteParser(Point.PARTITIONER);
    claims = recent.newRequest();
    parser.setClaims(claims);
    return parser;
  }
}
