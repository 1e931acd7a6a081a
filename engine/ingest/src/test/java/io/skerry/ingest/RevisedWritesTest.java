package io.skerry.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.RevisionMarks;
import io.skerry.base.bytes.Slice;
import io.skerry.ingest.otlp.OtlpEncoding;
import io.skerry.ingest.otlp.OtlpNaming;
import io.skerry.ingest.request.Parsed;
import io.skerry.ingest.request.Precision;
import io.skerry.ingest.request.RequestLabels;
import io.skerry.rows.RoutedRows;
import io.skerry.rows.Rows;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What cannot have a request's revision is left out alone. */
class RevisedWritesTest {
  private final WriteParser parser = new WriteParser(Point.PARTITIONER);

  @BeforeEach
  void revise() {
    parser.setReplicaLabel("replica");
    parser.setRevision(3);
  }

  @Test
  void aLineIsNamedByItsSeries() {
    String lines =
        "m,id=1 v=1 1\nm,id=2,replica=a v=1,w=1 2\nbad\nm,id=%s v=1 4\nm,id=5 v=1 5"
            .formatted("x".repeat(Rows.MAX_KEY_BYTES - 8));
    Parsed parsed =
        parser.lineProtocol(utf8(lines), false, Precision.NANOSECONDS, RequestLabels.NONE, 0);

    RoutedRows rows = parsed.rows();
    assertThat(IntStream.range(0, rows.count()))
        .allMatch(row -> RevisionMarks.of(rows.key(row)) == 3)
        .map(rows::nanos)
        .containsExactly(1L, 5L);
    assertThat(parsed.rejected()).isEqualTo(3);
    assertThat(parsed.causes())
        .satisfiesExactly(
            cause -> assertThat(cause).startsWith("line 3"),
            cause -> assertThat(cause).contains("m_v{id=2}", "replica label"),
            cause -> assertThat(cause).contains("bytes in all").hasSizeLessThan(300));
  }

  @Test
  void otlpCountsItsOwnDataPoints() {
    String point =
        "{'timeUnixNano':9,'count':3,'explicitBounds':[1],'bucketCounts':[1,2],"
            + "'attributes':[{'key':'%s','value':{'stringValue':'a'}}]}";
    String json =
        "{'resourceMetrics':[{'scopeMetrics':[{'metrics':[{'name':'h','histogram':"
            + "{'aggregationTemporality':2,'dataPoints':[%s,%s,%s]}}]}]}]}"
                .formatted(point.formatted("replica"), point.formatted("a"), point.formatted("b"));
    Parsed parsed =
        parser.otlp(
            utf8(json.replace('\'', '"')),
            false,
            OtlpEncoding.JSON,
            RequestLabels.NONE,
            Point.otlp(OtlpNaming.values()[0]));

    assertThat(parsed.rejected()).isEqualTo(1);
    assertThat(parsed.dataPoints().among(parsed.rows().points())).isEqualTo(2);
  }

  private static Slice utf8(String text) {
    return Slice.of(text.getBytes(UTF_8));
  }
}
