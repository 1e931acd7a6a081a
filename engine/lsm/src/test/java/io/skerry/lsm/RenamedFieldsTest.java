package io.skerry.lsm;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.RevisionMarks;
import io.skerry.base.bytes.Slice;
import io.skerry.rows.BatchBuilder;
import io.skerry.rows.Keys;
import io.skerry.rows.Schema;
import io.skerry.series.Labels;
import io.skerry.series.Matcher;
import io.skerry.series.Selection;
import io.skerry.series.SeriesSnapshot;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

/** A buffer stores a second spelling under its new name, key by key, and never spells those out. */
final class RenamedFieldsTest {
  @Test
  void wideLinesTakeNoMoreForBeingRenamed() {
    assertThat(bytesOfWideLines("max")).isLessThan(bytesOfWideLines("min") * 11 / 10);
  }

  private static long bytesOfWideLines(String firstField) {
    String tail = "x".repeat(1000);
    BatchBuilder batch = new BatchBuilder();
    batch.row(
        Schema.ofLine("grid", List.of(tail + "_" + firstField)), Keys.encode(Map.of()), 0, 1L);
    for (int line = 0; line < 5; line++) {
      List<String> fields = new ArrayList<>(List.of("max", "own" + line));
      for (int field = 0; field < 9000; field++) {
        fields.add("f" + field);
      }
      Object[] values = Collections.nCopies(fields.size(), 1L).toArray();
      batch.row(Schema.ofLine("grid_" + tail, fields), Keys.encode(Map.of()), line, values);
    }
    return Fixtures.buffer(batch.build()).memoryBytes();
  }

  @Test
  void aSpellingThatOnlyARevisionHasKeepsItsNameInAReadBelowThatRevision() throws IOException {
    Slice key = Keys.encode(Map.of("site", "a"));
    Schema first = Schema.ofLine("grid_power", List.of("max"));
    BatchBuilder batch = new BatchBuilder();
    batch.row(first, RevisionMarks.after(key, 1), 1, 111L);
    batch.row(Schema.ofLine("grid", List.of("power_max")), key, 2, 222L);
    batch.row(first, key, 2, 111L);
    Model model = new Model();
    model.put(Labels.of(Labels.METRIC_NAME, "grid_power_max", "site", "a"), 2, 111L);
    model.put(Labels.of(Labels.METRIC_NAME, "grid_power_max::grid", "site", "a"), 2, 222L);
    BufferSnapshot buffer = Fixtures.buffer(batch.build());
    FileStore store = new Fixtures().start(LsmSettings.defaults());
    Selection plain = Selection.of(Matcher.upToRevision(0));

    model.check(store.view(List.of(), List.of(buffer), Long.MIN_VALUE, () -> {}), plain);
    FileInfo file = store.flush(buffer, "file");
    model.check(store.view(List.of(file), List.of(), Long.MIN_VALUE, () -> {}), plain);
  }

  @Test
  void buffersAndFilesHaveEachSeriesUnderItsName() throws IOException {
    Random random = new Random(1);
    Model model = new Model();
    Map<String, String> first = new HashMap<>();
    Set<String> names = new TreeSet<>();
    BatchBuilder batch = new BatchBuilder();
    for (long row = 0; row < 3000; row++) {
      String site = "s" + random.nextInt(300);
      String measurement = List.of("a", "a_b", "a_b_c").get(random.nextInt(3));
      long nanos = random.nextInt(3);
      List<String> fields = new ArrayList<>();
      // A renamed d comes after d0, and before d_e.
      for (String name : List.of("a_b_c_d", "a_b_c_d0", "a_b_c_d_e", "a_b_c_z")) {
        if (random.nextBoolean() || name.endsWith("z")) {
          fields.add(name.substring(measurement.length() + 1));
          boolean keeps = first.computeIfAbsent(site + name, _ -> measurement).equals(measurement);
          String stored = keeps ? name : name + "::" + measurement;
          names.add(stored);
          model.put(Labels.of(Labels.METRIC_NAME, stored, "site", site), nanos, row);
        }
      }
      Object[] values = Collections.nCopies(fields.size(), row).toArray();
      batch.row(
          Schema.ofLine(measurement, fields), Keys.encode(Map.of("site", site)), nanos, values);
    }
    BufferSnapshot buffer = Fixtures.buffer(batch.build());
    FileStore store = new Fixtures().start(LsmSettings.defaults());
    FileInfo file = store.flush(buffer, "file");
    for (SeriesSnapshot view :
        List.of(
            store.view(List.of(), List.of(buffer), Long.MIN_VALUE, () -> {}),
            store.view(List.of(file), List.of(), Long.MIN_VALUE, () -> {}))) {
      model.check(view, Selection.of());
      names.forEach(name -> model.check(view, Selection.of(Matcher.metric(name))));
    }
  }
}
