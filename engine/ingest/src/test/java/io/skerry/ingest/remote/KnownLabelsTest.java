package io.skerry.ingest.remote;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.bytes.Slice;
import io.skerry.ingest.KnownKeys;
import io.skerry.ingest.Point;
import io.skerry.ingest.RemoteWrites;
import io.skerry.ingest.RemoteWrites.Sample;
import io.skerry.ingest.RemoteWrites.Series;
import io.skerry.ingest.WriteParser;
import io.skerry.ingest.request.BodyException;
import io.skerry.ingest.request.Parsed;
import io.skerry.ingest.request.RequestLabels;
import io.skerry.rows.Partitioner;
import io.skerry.rows.RoutedRows;
import io.skerry.rows.ValueReader;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

/** A parser that knows labels gives what one that knows none gives. */
class KnownLabelsTest {
  private static final long NOW = 1_800_000_000_000L;
  private static final Partitioner BY_SITE = new Partitioner(9, List.of("site"));
  private static final List<Map<String, String>> GIVEN =
      List.of(Map.of(), Map.of("db", "a"), Map.of("db", "b"), Map.of("site", "0", "r", "x"));

  @Test
  void aKnownKeyIsNotParsedUntilItIsRead() {
    WriteParser parser = new WriteParser(BY_SITE);
    var known = new KnownKeys(parser, 1 << 20);
    List<Boolean> parsedAtOnce = new ArrayList<>();
    for (double value : new double[] {1, 2, 0}) {
      var series = Series.of(value, NOW, "__name__", "m" + (int) value, "site", "s");
      Slice body = RemoteWrites.snappy(RemoteWrites.encode(false, List.of(series)));
      Parsed parsed = known.learn(parser.remoteWrite(body, false, RequestLabels.NONE));
      assertThat(Point.all(parsed))
          .containsExactly(
              new Point("m" + (int) value, Map.of("site", "s"), NOW * 1_000_000, value));
      parsedAtOnce.add(isParsed(parsed.rows(), 0));
    }
    assertThat(parsedAtOnce).containsExactly(true, false, false);
  }

  /** More names than a parser keeps at hand, of every length, that differ in one byte. */
  @Property(tries = 4, seed = "1")
  void shuffledSamplesKeepTheirNamesAndKeysWhileTheParserGoesOn(@ForAll long seed) {
    Random random = new Random(seed);
    WriteParser parser = new WriteParser(BY_SITE);
    var known = new KnownKeys(parser, 1 << 20);
    List<Point> sent = new ArrayList<>();
    List<Parsed> parsed = new ArrayList<>();
    for (int request = 0; request < 30; request++) {
      List<Series> all = new ArrayList<>();
      int repeats = request % 3 == 2 ? 5 : 1;
      for (int index = 0; index < 600 / repeats; index++) {
        String site = "a-site-with-a-name-that-is-most-of-the-body".repeat(2) + random.nextInt(300);
        for (int repeat = 0; repeat < repeats; repeat++) {
          char[] name = "m".repeat(1 + random.nextInt(60)).toCharArray();
          name[random.nextInt(name.length)] += (char) random.nextInt(4);
          double value = random.nextInt(100) / 8.0;
          all.add(Series.of(value, NOW + request, "__name__", new String(name), "site", site));
          sent.add(
              new Point(
                  new String(name), Map.of("site", site), (NOW + request) * 1_000_000, value));
        }
      }
      Slice body = RemoteWrites.snappy(RemoteWrites.encode(false, all));
      parsed.add(known.learn(parser.remoteWrite(body, false, RequestLabels.NONE)));
    }
    assertThat(parsed.stream().flatMap(each -> Point.all(each).stream()).toList()).isEqualTo(sent);
  }

  @Test
  void aFewKeysDoNotKeepALargeBodyAlive() {
    WriteParser parser = new WriteParser(BY_SITE);
    var known = new KnownKeys(parser, 1 << 20);
    List<Series> all =
        IntStream.range(0, 1000)
            .mapToObj(at -> Series.of(1, NOW, "__name__", "m" + at % 50, "site", "s".repeat(99)))
            .toList();
    byte[] message = RemoteWrites.encode(false, all);
    known.learn(parser.remoteWrite(RemoteWrites.snappy(message), false, RequestLabels.NONE));

    Parsed again = parser.remoteWrite(RemoteWrites.snappy(message), false, RequestLabels.NONE);
    assertThat(isParsed(again.rows(), 0)).isFalse();
    assertThat(again.rows().heapBytes()).isLessThan(message.length / 10);
  }

  @Test
  void aKeyIsChargedForOnceForEachHashByWhichAFrameWouldSpellItOut() {
    WriteParser parser = new WriteParser(BY_SITE);
    var known = new KnownKeys(parser, 1 << 20);
    List<Series> forms =
        IntStream.range(0, 100)
            .mapToObj(at -> Series.of(1, NOW + at, "__name__", "m", "site", "s", "x" + at, ""))
            .toList();
    Slice body = RemoteWrites.snappy(RemoteWrites.encode(false, forms));
    var given = RequestLabels.of(Map.of("long", "v".repeat(1000)));

    for (int request = 0; request < 3; request++) {
      RoutedRows rows = known.learn(parser.remoteWrite(body, false, given)).rows();
      long hashes = IntStream.range(0, rows.count()).mapToLong(rows::keyHashLow).distinct().count();
      assertThat(rows.count()).isEqualTo(100);
      assertThat(rows.bytes()).isGreaterThan(hashes * rows.keyLength(0));
    }
  }

  /** A key that is parsed only when it is read gets an array of its own. */
  private static boolean isParsed(RoutedRows rows, int row) {
    return rows.key(row).array().length == rows.bodies().length;
  }

  @Property(tries = 60, seed = "1")
  void neitherSettingsNorDamageNorAFullTableMakeADifference(@ForAll long seed) {
    Random random = new Random(seed);
    WriteParser knowing = new WriteParser(BY_SITE);
    var known = new KnownKeys(knowing, 4096 << random.nextInt(8));
    WriteParser plain = new WriteParser(BY_SITE);
    for (int request = 0; request < 60; request++) {
      byte[] message =
          RemoteWrites.encode(false, IntStream.range(0, 40).mapToObj(_ -> series(random)).toList());
      if (random.nextBoolean()) {
        message[random.nextInt(message.length)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
      }
      var given = RequestLabels.of(GIVEN.get(random.nextInt(GIVEN.size())));
      String replicaLabel = List.of("", "r", "z").get(random.nextInt(3));
      assertThat(outcome(knowing, message, given, replicaLabel, known::learn))
          .isEqualTo(outcome(plain, message, given, replicaLabel, parsed -> parsed));
    }
  }

  private static Series series(Random random) {
    List<String> labels = new ArrayList<>(List.of("__name__", "m_" + random.nextInt(4)));
    for (String name : random.nextInt(4) == 0 ? List.of("z", "r", "z") : List.of("r", "site")) {
      if (random.nextInt(5) > 0) {
        labels.addAll(List.of(name, List.of("0", "1", "", "é".repeat(70)).get(random.nextInt(4))));
      }
    }
    List<Sample> samples = new ArrayList<>();
    do {
      samples.add(new Sample(random.nextInt(3), NOW + random.nextInt(2)));
    } while (random.nextInt(5) == 0);
    return new Series(labels, samples, random.nextInt(20) == 0, random.nextInt(20) == 0);
  }

  /** Point by point, since the two need not gather points into the same rows. */
  private static Object outcome(
      WriteParser parser,
      byte[] message,
      RequestLabels given,
      String replicaLabel,
      UnaryOperator<Parsed> learn) {
    parser.setReplicaLabel(replicaLabel);
    try {
      Parsed parsed = learn.apply(parser.remoteWrite(RemoteWrites.snappy(message), false, given));
      RoutedRows rows = parsed.rows().only(IntStream.range(0, parsed.rows().count()).toArray());
      List<Object> all = new ArrayList<>(parsed.causes());
      var values = new ValueReader();
      for (int row = 0; row < rows.count(); row++) {
        var key = List.of(rows.key(row), rows.keyLength(row), rows.partition(row));
        values.reset(rows.bodies(), rows.valuesOffset(row));
        for (String name : rows.schema(row).names()) {
          all.add(List.of(name, key, rows.nanos(row), values.next(), values.number()));
        }
      }
      return all;
    } catch (BodyException refused) {
      return refused.getMessage();
    }
  }
}
