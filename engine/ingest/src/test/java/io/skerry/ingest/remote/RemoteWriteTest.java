package io.skerry.ingest.remote;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.skerry.base.bytes.Slice;
import io.skerry.ingest.Point;
import io.skerry.ingest.RemoteWrites;
import io.skerry.ingest.RemoteWrites.Sample;
import io.skerry.ingest.RemoteWrites.Series;
import io.skerry.ingest.WriteParser;
import io.skerry.ingest.request.BodyException;
import io.skerry.ingest.request.Parsed;
import io.skerry.ingest.request.RequestLabels;
import io.skerry.rows.ReplicaMarks;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

@ParameterizedClass
@ValueSource(booleans = {false, true})
class RemoteWriteTest {
  private static final String NAME = "__name__";
  private static final long STALE = 0x7FF0000000000002L;

  private final WriteParser parser = new WriteParser(Point.PARTITIONER);
  private final boolean version2;

  RemoteWriteTest(boolean version2) {
    this.version2 = version2;
  }

  @Test
  void sortsLabelsAndKeepsBits() {
    List<Sample> samples =
        List.of(new Sample(Double.longBitsToDouble(STALE), -1), new Sample(0, 0));
    List<String> labels = List.of("z", "é", NAME, "up", "empty", "", "a", "1");
    List<Point> points = Point.all(parse("grid", new Series(labels, samples, false)));
    Map<String, String> expected = Map.of("a", "1", "db", "grid", "z", "é");
    assertThat(points)
        .containsExactly(
            new Point("up", expected, -1_000_000, Double.NaN), new Point("up", expected, 0, 0.0));
    assertThat(Double.doubleToRawLongBits((Double) points.getFirst().value())).isEqualTo(STALE);
  }

  @Test
  void theNaNThatStandsForNoPointBecomesAnOrdinaryOne() {
    Parsed parsed =
        parse("", Series.of(Double.longBitsToDouble(ReplicaMarks.VOID_BITS), 1, NAME, "up"));
    assertThat(Double.doubleToRawLongBits((Double) Point.all(parsed).getFirst().value()))
        .isEqualTo(Double.doubleToRawLongBits(Double.NaN));
  }

  @Test
  void neighboursShareARowAndKeepTheirOrder() {
    SplittableRandom random = new SplittableRandom(3);
    List<Series> sent = new ArrayList<>();
    List<Point> expected = new ArrayList<>();
    for (int index = 0; index < 3000; index++) {
      String metric = (random.nextInt(9) == 0 ? "n" : "m_") + random.nextInt(index < 500 ? 4 : 900);
      String device = "d" + index / 150;
      long millis = random.nextInt(100) / 99;
      sent.add(Series.of(index / 8.0, millis, NAME, metric, "id", device));
      expected.add(new Point(metric, Map.of("id", device), millis * 1_000_000, index / 8.0));
    }
    Parsed parsed = parse("", sent.toArray(Series[]::new));
    assertThat(Point.all(parsed)).isEqualTo(expected);
    assertThat(parsed.rows().count()).isLessThan(600);
  }

  @Test
  void aSeriesThatCanNeverBeStoredCostsNoOther() {
    Parsed parsed =
        parse(
            "grid",
            Series.of(1, 1, "k", "v"),
            Series.of(1, 1, NAME, "twice", "k", "v", "k", "w"),
            Series.of(1, 1, NAME, "nameless", "", "v"),
            Series.of(1, 1, NAME, "torn", "db", "other", "db", "grid"),
            Series.of(1, Long.MAX_VALUE / 1000, NAME, "late"),
            Series.of(1, 1, NAME, "huge", "k", "v".repeat(20_000)),
            new Series(List.of(NAME, "native"), List.of(), true),
            Series.of(1, 1, NAME, "good", "db", "grid"));
    assertThat(Point.all(parsed)).extracting(Point::metric).containsExactly("good");
    assertThat(parsed.rejected()).isEqualTo(7);
    assertThat(parsed.causes().getLast()).contains("series 7 native", "histograms");
  }

  @Test
  void aSeriesKeepsItsOwnDatabaseUnderAnotherName() {
    Parsed parsed =
        parse(
            "grid",
            Series.of(1, 1, NAME, "m", "db", "billing"),
            Series.of(1, 1, NAME, "m", "db", "billing", "exported_db", "x"),
            Series.of(1, 1, NAME, "m", "db", "grid", "id", "7"));
    assertThat(parsed.causes()).isEmpty();
    assertThat(Point.all(parsed))
        .extracting(Point::labels)
        .containsExactly(
            Map.of("db", "grid", "exported_db", "billing"),
            Map.of("db", "grid", "exported_db", "x", "exported_exported_db", "billing"),
            Map.of("db", "grid", "id", "7"));
  }

  @Test
  void onlyVersion2ReportsExemplarsAsNotStored() {
    Parsed parsed =
        parse("", new Series(List.of(NAME, "m"), List.of(new Sample(1, 1)), false, true));
    assertThat(Point.all(parsed)).hasSize(1);
    assertThat(parsed.causes())
        .hasSize(version2 ? 1 : 0)
        .allMatch(why -> why.contains("exemplars"));
  }

  @Test
  void aCutBodyYieldsNothingAndTheNextIsClean() {
    byte[] plain = RemoteWrites.encode(version2, List.of(Series.of(1, 1, NAME, "m", "k", "value")));
    Slice whole = RemoteWrites.snappy(plain);
    List<Slice> cuts = new ArrayList<>();
    cuts.add(RemoteWrites.snappy(Arrays.copyOf(plain, plain.length - 1)));
    for (int length = 0; length < whole.length(); length++) {
      cuts.add(whole.slice(0, length));
    }
    for (Slice cut : cuts) {
      assertThatThrownBy(() -> parser.remoteWrite(cut, version2, RequestLabels.NONE))
          .isInstanceOf(BodyException.class);
      assertThat(Point.all(parser.remoteWrite(whole, version2, RequestLabels.NONE))).hasSize(1);
    }
    assertThatThrownBy(() -> parser.remoteWrite(whole, !version2, RequestLabels.NONE))
        .hasMessageContaining("Content-Type");
  }

  @Test
  void aSmallBodyCannotSpellOutUnboundedRows() {
    List<Sample> samples = Stream.generate(() -> new Sample(0, 0)).limit(60_000).toList();
    Series series = new Series(List.of(NAME, "m", "k", "v".repeat(10_000)), samples, false);
    assertThatThrownBy(() -> parse("", series))
        .isInstanceOfSatisfying(BodyException.class, bad -> assertThat(bad.tooLarge()).isTrue());
  }

  private Parsed parse(String database, Series... series) {
    Slice body = RemoteWrites.snappy(RemoteWrites.encode(version2, List.of(series)));
    return parser.remoteWrite(
        body, version2, RequestLabels.of(database.isEmpty() ? Map.of() : Map.of("db", database)));
  }
}
