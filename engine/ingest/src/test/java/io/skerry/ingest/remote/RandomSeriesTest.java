package io.skerry.ingest.remote;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.bytes.Slice;
import io.skerry.ingest.KnownKeys;
import io.skerry.ingest.Point;
import io.skerry.ingest.RemoteWrites;
import io.skerry.ingest.RemoteWrites.Series;
import io.skerry.ingest.WriteParser;
import io.skerry.ingest.request.Limits;
import io.skerry.ingest.request.Parsed;
import io.skerry.ingest.request.RequestLabels;
import io.skerry.rows.Keys;
import io.skerry.rows.Partitioner;
import io.skerry.rows.Rows;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

/** Remote write against a model, with labels on both sides of each condition of the fast paths. */
class RandomSeriesTest {
  private static final List<String> NAMES =
      List.of(
          "A",
          "__name__x",
          "a",
          "app_kubernetes_a",
          "app_kubernetes_b",
          "site",
          "site_group_1",
          "site_group_2",
          "z",
          "é",
          "n".repeat(127),
          "n".repeat(128));
  private static final List<List<String>> PARTITIONINGS =
      List.of(List.of(), List.of("site"), List.of("z", "a"), List.of("site_group_2"), List.of("é"));
  private static final int[] VALUE_BYTES = {
    0, 1, 7, 8, 15, 16, 17, 31, 32, 33, 119, 122, 123, 127, 128, 9000
  };

  @Property(tries = 150, seed = "1")
  void rowsAndPartitionsFollowFromTheLabels(@ForAll long seed, @ForAll boolean version2) {
    Random random = new Random(seed);
    var partitioner = new Partitioner(7, PARTITIONINGS.get(random.nextInt(PARTITIONINGS.size())));
    var given = random.nextInt(4) == 0 ? RequestLabels.of(Map.of("b", "1")) : RequestLabels.NONE;
    List<Series> sent = new ArrayList<>();
    List<Point> expected = new ArrayList<>();
    long first = random.nextInt(4) == 0 ? 0 : 1_800_000_000_000L;
    for (long millis = first; millis < first + 20; millis++) {
      List<Map.Entry<String, String>> labels = labels(random);
      List<String> texts = new ArrayList<>();
      labels.forEach(label -> Collections.addAll(texts, label.getKey(), label.getValue()));
      sent.add(Series.of(1, millis, texts.toArray(String[]::new)));

      Map<String, String> key = new HashMap<>(given.byName());
      labels.removeIf(label -> label.getValue().isEmpty());
      boolean distinct = labels.stream().allMatch(l -> key.put(l.getKey(), l.getValue()) == null);
      String metric = key.remove("__name__");
      if (distinct
          && metric != null
          && metric.getBytes(UTF_8).length <= Limits.NAME_BYTES
          && key.size() - given.byName().size() <= Limits.LABELS
          && Keys.encode(key).length() <= Rows.MAX_KEY_BYTES) {
        expected.add(new Point(metric, key, millis * 1_000_000L, 1.0));
      }
    }

    WriteParser parser = new WriteParser(partitioner);
    var known = new KnownKeys(parser, 4096 << random.nextInt(8));
    Slice body = RemoteWrites.snappy(RemoteWrites.encode(version2, sent));
    for (int sending = 0; sending < 2; sending++) {
      Parsed parsed = known.learn(parser.remoteWrite(body, version2, given));
      assertThat(Point.all(parsed)).isEqualTo(expected);
      assertThat(parsed.rejected()).isEqualTo(sent.size() - expected.size());
    }
  }

  private static List<Map.Entry<String, String>> labels(Random random) {
    List<String> names = new ArrayList<>(NAMES);
    names.removeIf(_ -> random.nextInt(3) == 0);
    int many = random.nextInt(20) == 0 ? Limits.LABELS - 10 + random.nextInt(6) : 0;
    for (int index = 0; index < many; index++) {
      names.add("k" + index);
    }
    names.add("__name__");
    if (random.nextInt(10) == 0) {
      names.add(names.get(random.nextInt(names.size())));
    }
    names.sort(Keys.NAME_ORDER);
    if (random.nextInt(5) == 0) {
      Collections.swap(names, random.nextInt(names.size()), random.nextInt(names.size()));
    }
    List<Map.Entry<String, String>> labels = new ArrayList<>();
    for (String name : names) {
      int bytes = name.startsWith("k") ? 1 : VALUE_BYTES[random.nextInt(VALUE_BYTES.length)];
      StringBuilder value = new StringBuilder();
      random.ints(bytes, 'a', 'z').forEach(value::appendCodePoint);
      labels.add(Map.entry(name, value.toString()));
    }
    return labels;
  }
}
