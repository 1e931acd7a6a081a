package io.skerry.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.bytes.Slice;
import io.skerry.base.format.Levels;
import io.skerry.ingest.otlp.OtlpNaming;
import io.skerry.ingest.otlp.OtlpSettings;
import io.skerry.ingest.request.Parsed;
import io.skerry.rows.Keys;
import io.skerry.rows.Partitioner;
import io.skerry.rows.RoutedRows;
import io.skerry.rows.ValueReader;
import io.skerry.rows.Values;
import java.math.BigInteger;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** A parsed point, whose value is a Double, a Long, a String or (unsigned) a BigInteger. */
public record Point(String metric, Map<String, String> labels, long nanos, Object value) {
  public static final Partitioner PARTITIONER = new Partitioner(1, List.of());

  public static OtlpSettings otlp(OtlpNaming naming) {
    return new OtlpSettings(
        naming, true, Duration.ofMinutes(5), "secret", Levels.OF_THIS_RELEASE.newest());
  }

  /** Decodes rows, checking all that the row format promises on the way. */
  public static List<Point> all(Parsed parsed) {
    RoutedRows rows = parsed.rows();
    byte[] bodies = rows.bodies();
    List<Point> points = new ArrayList<>();
    ValueReader values = new ValueReader();
    for (int row = 0; row < rows.count(); row++) {
      Slice key = rows.key(row);
      long[] hash = new long[2];
      rows.partitioner().digests().putText(key.array(), key.offset(), key.length(), hash, 0);
      if (!KnownKeys.hasLearned(rows, row)) {
        assertThat(hash).containsExactly(rows.keyHashLow(row), rows.keyHashHigh(row));
      }
      assertThat(rows.keyLength(row)).isEqualTo(key.length());
      assertThat(rows.partition(row)).isEqualTo(rows.partitioner().partitionOf(key));
      Map<String, String> labels = Keys.decode(key);
      assertThat(Keys.encode(labels)).isEqualTo(key);
      assertThat(labels).doesNotContainKeys("", "__name__");

      List<String> names = rows.schema(row).names();
      assertThat(names).isNotEmpty().doesNotHaveDuplicates();
      values.reset(bodies, rows.valuesOffset(row));
      for (String name : names) {
        points.add(new Point(name, labels, rows.nanos(row), next(values)));
      }
      assertThat(values.position()).isEqualTo(rows.values(row).end());
    }
    assertThat(points).hasSize(rows.points());
    return points;
  }

  private static Object next(ValueReader values) {
    return switch (values.next()) {
      case Values.INTEGER -> values.number();
      case Values.UNSIGNED -> new BigInteger(Long.toUnsignedString(values.number()));
      case Values.STRING -> new String(values.string().toArray(), UTF_8);
      default -> values.floatValue();
    };
  }
}
