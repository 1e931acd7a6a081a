package io.skerry.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.bytes.Slice;
import io.skerry.base.format.Feature;
import io.skerry.lsm.BufferSnapshot;
import io.skerry.rows.BatchBuilder;
import io.skerry.rows.Keys;
import io.skerry.rows.ReplicaMarks;
import io.skerry.rows.Schema;
import io.skerry.series.Matcher;
import io.skerry.series.Selection;
import io.skerry.series.SeriesCursor;
import io.skerry.storage.data.LoggedPoints;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Below format level 6, only the cluster that imports a log's points can tell whether a replica
 * undoes a correction.
 */
class ExportOrderTest {
  private final Rig rig = new Rig(1, 1);

  /** Writes of one time. A dash is a correction, and a space ends an entry. */
  @ParameterizedTest
  @ValueSource(strings = {"- b", "-b", "b - b", "b-b-"})
  void correctionsAndAReplicasSamplesAreExportedInTheirOrder(String writes) throws IOException {
    rig.restartAt(Feature.FIXED_RANK.level() - 1);
    List<String> written = write(writes);
    assertThat(export()).isEqualTo(written);
  }

  @Test
  void rankedCopiesNeedNoOrder() throws IOException {
    write("b- b-");
    assertThat(export()).containsExactlyInAnyOrder("true 2", "false 3");
  }

  private List<String> write(String writes) {
    List<String> written = new ArrayList<>();
    for (String entry : writes.split(" ", -1)) {
      var batch = new BatchBuilder();
      for (int at = 0; at < entry.length(); at++) {
        boolean marked = entry.charAt(at) == 'b';
        Slice key = Keys.encode(marked ? Map.of("id", "m", "replica", "b") : Map.of("id", "m"));
        long value = written.size();
        batch.row(
            Schema.of("kw"), ReplicaMarks.replaceLabel("replica".getBytes(UTF_8), key), 1, value);
        written.add(marked + " " + value);
      }
      long before = rig.sender.acknowledged(0);
      rig.host(rig.sender.name()).post(() -> rig.sender.write(0, batch.build()));
      rig.await("an acknowledgement", () -> rig.sender.acknowledged(0) > before);
    }

    return written;
  }

  private List<String> export() throws IOException {
    List<String> exported = new ArrayList<>();
    var points =
        new LoggedPoints(
            rig.world.store(),
            rig.world.cluster(),
            0,
            rig.log.state(0).checkpoint(),
            batch -> describe(batch, exported));
    List<Slice> entries = rig.log.entries(0);
    for (int at = 0; at < entries.size(); at++) {
      points.add(entries.get(at), at + 1);
    }
    assertThat(points.finish(entries.size())).isTrue();
    return exported;
  }

  private static void describe(BufferSnapshot batch, List<String> into) {
    try (SeriesCursor series = batch.scan(Selection.of(Matcher.COPIES_FOR_IMPORT))) {
      while (series.next()) {
        var key = series.key();
        boolean marked =
            ReplicaMarks.seriesLength(key.bytes(), key.offset(), key.length()) < key.length();
        into.add(marked + " " + series.points().values()[0]);
      }
    }
  }
}
