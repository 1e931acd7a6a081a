package io.skerry.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.bytes.Slice;
import io.skerry.ingest.RemoteWrites.Sample;
import io.skerry.ingest.RemoteWrites.Series;
import io.skerry.ingest.otlp.OtlpEncoding;
import io.skerry.ingest.otlp.OtlpNaming;
import io.skerry.ingest.request.Expiry;
import io.skerry.ingest.request.Parsed;
import io.skerry.ingest.request.Precision;
import io.skerry.ingest.request.RequestLabels;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * A point that is past retention or too far ahead is reported, and the rest of its request is kept.
 */
class ExpiryTest {
  private static final long SECOND = 1_000_000_000;

  private final WriteParser parser = new WriteParser(Point.PARTITIONER);

  ExpiryTest() {
    parser.setExpiry(
        new Expiry() {
          @Override
          public long latestCutoff() {
            return 20 * SECOND;
          }

          @Override
          public long cutoff(String metric, byte[] key, int offset, int length) {
            return (metric.matches("m_short|b_bucket|s_sum|q") ? 20 : 10) * SECOND;
          }

          @Override
          public long horizon() {
            return 30 * SECOND;
          }
        });
  }

  @Test
  void timesBeforeFormerRollupsTakePoints() {
    parser.setExpiry(
        new Expiry() {
          @Override
          public long latestCutoff() {
            return 20 * SECOND;
          }

          @Override
          public long cutoff(String metric, byte[] key, int offset, int length) {
            return 20 * SECOND;
          }

          @Override
          public Closed closedBefore(
              long cutoff, String metric, byte[] key, int offset, int length) {
            return new Closed(5 * SECOND, nanos -> nanos >= 10 * SECOND);
          }
        });
    String lines = "m a=1 4\nm a=2 9\nm a=3 10\nm a=4 20";
    Parsed parsed =
        parser.lineProtocol(
            Slice.of(lines.getBytes(UTF_8)), false, Precision.SECONDS, RequestLabels.NONE, 0);
    assertThat(Point.all(parsed)).containsExactly(point("m_a", 9, 2), point("m_a", 20, 4));
    assertThat(parsed.causes().toString())
        .contains("from 1970-01-01T00:00:05Z", "may be rolled up");
  }

  @Test
  void aLineKeepsTheFieldsThatAreWithinRetention() {
    String lines = "m a=1 9\nm a=2 10\nm a=3,short=\"x\",b=4 19\nm short=5 20";
    Parsed parsed =
        parser.lineProtocol(
            Slice.of(lines.getBytes(UTF_8)), false, Precision.SECONDS, RequestLabels.NONE, 0);
    assertThat(Point.all(parsed))
        .containsExactly(
            point("m_a", 10, 2), point("m_a", 19, 3), point("m_b", 19, 4), point("m_short", 20, 5));
    assertThat(parsed.causes())
        .satisfiesExactly(
            first -> assertThat(first).contains("line 1", "m_a at 1970-01-01T00:00:09Z is past"),
            second ->
                assertThat(second).contains("line 3", "m_short", "from 1970-01-01T00:00:20Z"));
  }

  @Test
  void aSampleIsLeftOutOfTheRowThatItWouldHaveJoined() {
    List<Series> sent =
        List.of(
            Series.of(1, 15_000, "__name__", "m_a"),
            Series.of(2, 15_000, "__name__", "m_short"),
            Series.of(3, 15_000, "__name__", "m_b"));
    Parsed parsed =
        parser.remoteWrite(
            RemoteWrites.snappy(RemoteWrites.encode(false, sent)), false, RequestLabels.NONE);
    assertThat(Point.all(parsed)).containsExactly(point("m_a", 15, 1), point("m_b", 15, 3));
    assertThat(parsed.causes()).singleElement().asString().contains("series 2", "past retention");
  }

  @Test
  void aRejectedDistributionStoresNoneOfItsSeries() {
    String histogram =
        """
        {'name':'%s','histogram':{'aggregationTemporality':2,'dataPoints':[{'count':3,'sum':1,
          'timeUnixNano':15000000000,'explicitBounds':[1],'bucketCounts':[1,2]}]}}
        """;
    String body =
        """
        {'resourceMetrics':[{'scopeMetrics':[{'metrics':[%s,%s,{'name':'q','summary':{'dataPoints':
          [{'timeUnixNano':15000000000,'quantileValues':[{'quantile':0.5,'value':1}]}]}}]}]}]}
        """
            .formatted(histogram.formatted("b"), histogram.formatted("s"));
    Slice bytes = Slice.of(body.replace('\'', '"').getBytes(UTF_8));
    Parsed parsed =
        parser.otlp(
            bytes, false, OtlpEncoding.JSON, RequestLabels.NONE, Point.otlp(OtlpNaming.PROMETHEUS));
    assertThat(parsed.rejected()).isEqualTo(3);
    assertThat(Point.all(parsed)).isEmpty();
  }

  @Test
  void aPointPastTheHorizonIsLeftOut() {
    Slice lines = Slice.of("m a=1,b=2 31\nm a=3 30".getBytes(UTF_8));
    List<Series> sent =
        List.of(Series.of(1, 30_001, "__name__", "m_a"), Series.of(3, 30_000, "__name__", "m_a"));
    Slice samples = RemoteWrites.snappy(RemoteWrites.encode(false, sent));
    assertThat(
            List.of(
                parser.lineProtocol(lines, false, Precision.SECONDS, RequestLabels.NONE, 0),
                parser.remoteWrite(samples, false, RequestLabels.NONE)))
        .allSatisfy(
            parsed -> {
              assertThat(Point.all(parsed)).containsExactly(point("m_a", 30, 3));
              assertThat(parsed.causes()).singleElement().asString().contains("too far ahead");
            });
  }

  @Test
  void rulesAreTriedOnceForEachRunOfPointsThatShareAKey() {
    var rules = new CountingRules();
    parser.setExpiry(rules);
    String lines = "m,d=1 a=1,b=1,c=1 5\nm,d=1 a=2,b=2,c=2 6\nm,d=2 a=1,b=1,c=1 5\nm,d=x a=1,b=1 5";
    Parsed parsed =
        parser.lineProtocol(
            Slice.of(lines.getBytes(UTF_8)), false, Precision.SECONDS, RequestLabels.NONE, 0);
    assertThat(Point.all(parsed)).hasSize(9);
    assertThat(rules.keys).isEqualTo(3);

    rules = new CountingRules();
    parser.setExpiry(rules);
    List<Sample> samples = IntStream.range(0, 100).mapToObj(n -> new Sample(n, 5_000 + n)).toList();
    List<Series> sent =
        List.of(
            new Series(List.of("__name__", "m_a", "d", "1"), samples, false),
            new Series(List.of("__name__", "m_b", "d", "1"), samples, false),
            new Series(List.of("__name__", "m_a", "d", "x"), samples, false),
            new Series(List.of("__name__", "m_a", "d", "2"), samples, false));
    parsed =
        parser.remoteWrite(
            RemoteWrites.snappy(RemoteWrites.encode(false, sent)), false, RequestLabels.NONE);
    assertThat(Point.all(parsed)).hasSize(300);
    assertThat(rules.keys).isEqualTo(3);
    assertThat(rules.series).isEqualTo(1);
  }

  /** Keeps every series but those whose key ends in an x. */
  private static final class CountingRules implements Expiry {
    int keys;
    int series;

    @Override
    public long latestCutoff() {
      return 20 * SECOND;
    }

    @Override
    public long cutoff(String metric, byte[] key, int offset, int length) {
      series++;
      return key[offset + length - 1] == 'x' ? latestCutoff() : ordinaryCutoff();
    }

    @Override
    public boolean singlesOutKey(byte[] key, int offset, int length) {
      keys++;
      return key[offset + length - 1] == 'x';
    }

    @Override
    public boolean singlesOutMetric(String metric) {
      return false;
    }

    @Override
    public long ordinaryCutoff() {
      return Long.MIN_VALUE;
    }
  }

  private static Point point(String metric, long seconds, double value) {
    return new Point(metric, Map.of(), seconds * SECOND, value);
  }
}
