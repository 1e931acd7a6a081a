package io.skerry.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.bytes.Slice;
import io.skerry.base.cluster.ClusterSettings;
import io.skerry.rows.BatchBuilder;
import io.skerry.rows.Keys;
import io.skerry.rows.Schema;
import io.skerry.series.ChangedTimes;
import io.skerry.series.Labels;
import io.skerry.series.Matcher;
import io.skerry.series.ScanGuard;
import io.skerry.series.Selection;
import io.skerry.series.SeriesCursor;
import io.skerry.series.SeriesSnapshot;
import io.skerry.series.retention.Retention;
import io.skerry.series.retention.RetentionChange;
import io.skerry.storage.services.StorageSettings;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Whichever node leads, and whatever has been flushed, a name stays with its first spelling. */
class SpelledNamesTest {
  private Rig rig = new Rig(1, 1);
  private long writes;

  @ParameterizedTest
  @CsvSource({"false,false", "false,true", "true,false", "true,true"})
  void aNewLeaderKnowsTheFirstSpelling(boolean flushed, boolean moved) {
    write("grid_power", "max", "a");
    if (flushed) {
      rig.flush(0);
    }
    if (moved) {
      rig.move(0, "s2");
    } else {
      rig.host("s1").losePower();
      rig.lead("s2", 0);
    }
    write("grid", "power_max", "a");
    write("grid", "power_max", "a");
    write("grid_power", "max", "a");

    assertThat(points("s2"))
        .isEqualTo(Map.of("grid_power_max at a", 2, "grid_power_max::grid at a", 2));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFlushWaitsForAMissingFileUntilItIsBackOrGivenUp(boolean comesBack) throws IOException {
    write("grid_power", "max", "a");
    rig.flush(0);
    var store = rig.world.store();
    String file =
        store.list("regions/").stream()
            .filter(key -> key.endsWith(".data"))
            .findAny()
            .orElseThrow();
    byte[] content = store.get(file).orElseThrow();
    store.delete(file);
    rig.host("s1").losePower();
    rig.lead("s2", 0);
    write("grid", "power_max", "a");
    rig.askToFlush(0);
    rig.runMillis(5000);

    if (comesBack) {
      store.put(file, Slice.of(content));
      rig.flush(0);
      assertThat(points("s2")).containsOnlyKeys("grid_power_max at a", "grid_power_max::grid at a");
    } else {
      store.put("cluster/lost/" + file, Slice.EMPTY);
      rig.flush(0);
    }
  }

  @Test
  void theFirstSpellingsExpiryRenamesNoBufferedPoint() {
    rig = new Rig(1, 1, StorageSettings.defaults());
    long nowMillis = 1_800_000_000_000L;
    long day = Duration.ofDays(1).toMillis();
    long lateNanos = (nowMillis + day) * 1_000_000;
    write("grid_power", "max", "a");
    rig.flush(0);
    write(Schema.ofLine("grid", List.of("power_max")), "a", lateNanos);
    assertThat(points("s1")).containsKey("grid_power_max::grid at a");

    try (SeriesSnapshot before = rig.pin("s1", 0, false).orElseThrow()) {
      Retention expired =
          RetentionChange.period(day)
              .applyTo(Retention.KEEP_ALL, nowMillis)
              .advance(day, nowMillis + day);
      ClusterSettings settings = ClusterSettings.NONE.with(Retention.SETTING, expired);
      rig.host("s1").post(() -> rig.node("s1").services().removals().update(settings));
      rig.await(
          "the file to go",
          () -> rig.manifest(0).files().stream().allMatch(file -> file.minNanos() == lateNanos));
      rig.runMillis(100);
      assertThat(points("s1")).containsOnlyKeys("grid_power_max::grid at a");
      // A series that began during the rewrite would have been renamed.
      try (SeriesSnapshot after = rig.pin("s1", 0, false).orElseThrow()) {
        ChangedTimes stale = after.version().differenceFrom(before.version(), false).orElseThrow();
        assertThat(stale.maxNanos(stale.size() - 1)).isGreaterThanOrEqualTo(lateNanos);
      }
    }
  }

  @Test
  void howeverManyNamesARegionHas() {
    flood("before", 10);
    write("grid_power", "max", "a");
    flood("between", 7);
    rig.flush(0);
    rig.move(0, "s2");
    write("grid", "power_max", "a");
    write("grid", "power_max", "b");
    rig.flush(0);
    assertThat(points("s2"))
        .containsOnlyKeys(
            "grid_power_max at a", "grid_power_max::grid at a", "grid_power_max at b");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  void throughFlushesMovesCrashesAndErrorsOfTheStore(int seed) {
    Random random = new Random(seed);
    Map<String, String> first = new HashMap<>();
    Map<String, Integer> expected = new TreeMap<>();
    for (int step = 0; step < 150; step++) {
      String leader = rig.owner(0);
      String other = leader.equals("s1") ? "s2" : "s1";
      switch (random.nextInt(20)) {
        case 0, 1 -> {
          rig.world.store().setErrorChance(0.5);
          rig.askToFlush(0);
          rig.runMillis(random.nextInt(300));
          rig.world.store().setErrorChance(0);
        }
        case 2 -> rig.move(0, other);
        case 3 -> {
          rig.host(leader).losePower();
          rig.lead(other, 0);
          rig.start(leader);
        }
        case 4 -> assertThat(points(leader)).isEqualTo(expected);
        default -> {
          String site = "s" + random.nextInt(1 + step / 3);
          String measurement = random.nextBoolean() ? "grid" : "grid_power";
          write(measurement, "grid_power_max".substring(measurement.length() + 1), site);
          boolean keeps = first.computeIfAbsent(site, _ -> measurement).equals(measurement);
          expected.merge(
              "grid_power_max" + (keeps ? "" : "::" + measurement) + " at " + site,
              1,
              Integer::sum);
        }
      }
    }
    assertThat(points(rig.owner(0))).isEqualTo(expected);
  }

  private Map<String, Integer> points(String node) {
    Map<String, Integer> points = new TreeMap<>();
    var grid = new Matcher(Matcher.Type.REGEX, Labels.METRIC_NAME, "grid_.+");
    try (SeriesSnapshot region = rig.pin(node, 0, false).orElseThrow();
        SeriesCursor series = region.open(Selection.of(grid), ScanGuard.NONE)) {
      while (series.next()) {
        points.put(
            series.key().metric() + " at " + series.key().toLabels().get("site"),
            series.points().size());
      }
    }
    return points;
  }

  private void flood(String word, int lines) {
    List<String> fields = IntStream.range(0, 5000).mapToObj(field -> "f" + field).toList();
    IntStream.range(0, lines).forEach(line -> write(Schema.ofLine(word + "_" + line, fields), "a"));
  }

  private void write(String measurement, String field, String site) {
    write(Schema.ofLine(measurement, List.of(field)), site);
  }

  private void write(Schema schema, String site) {
    write(schema, site, writes + 1);
  }

  private void write(Schema schema, String site, long nanos) {
    writes++;
    Object[] values = Collections.nCopies(schema.size(), 1.0).toArray();
    Slice batch =
        new BatchBuilder().row(schema, Keys.encode(Map.of("site", site)), nanos, values).build();
    rig.host("g1").post(() -> rig.sender.write(0, batch));
    rig.await("an acknowledgement", () -> rig.sender.acknowledged(0) == writes);
  }
}
