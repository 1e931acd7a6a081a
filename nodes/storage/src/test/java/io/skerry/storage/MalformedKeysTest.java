package io.skerry.storage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.bytes.Slice;
import io.skerry.logclient.Checkpoint;
import io.skerry.rows.BatchBuilder;
import io.skerry.rows.DeltaRows;
import io.skerry.rows.Keys;
import io.skerry.rows.Schema;
import io.skerry.series.Matcher;
import io.skerry.series.ScanGuard;
import io.skerry.series.Selection;
import io.skerry.series.SeriesCursor;
import io.skerry.series.SeriesSnapshot;
import io.skerry.storage.data.LoggedPoints;
import io.skerry.storage.services.StorageSettings;
import io.skerry.write.PartEntry;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Keys whose last length points past their end, as gateways up to 0.9.0 could make. */
class MalformedKeysTest {
  private static final String SOUND = "\6device\3bad";
  private static final String MALFORMED = "\6device\177bad";

  private final Rig rig =
      new Rig(
          1,
          1,
          StorageSettings.tiny().withWriteBufferBytes(1 << 20).withFlushAge(Duration.ofHours(1)));
  private final Set<String> sound = new TreeSet<>();

  @Test
  void aLeaderLogsOnlyTheOtherRowsOfThePart() {
    write(MALFORMED, 1, 3);
    write(MALFORMED, 2, 0);

    int logged = 0;
    var part = new PartEntry();
    var rows = new DeltaRows();
    for (Slice entry : rig.log.entries(0)) {
      part.reset(entry);
      for (rows.reset(part.rows().array(), part.rows().offset(), part.rows().length());
          rows.next(); ) {
        logged++;
      }
    }
    assertThat(logged).isEqualTo(3);
    assertFlushesAndShowsTheRest();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 300})
  void aRegionThatHasLoggedOneFlushesTheRest(int others) throws IOException {
    write(SOUND, 1, others);
    write(SOUND, 2, others);
    rig.host("s1").losePower();
    for (Slice entry : rig.log.entries(0)) {
      String text = new String(entry.toArray(), ISO_8859_1).replace(SOUND, MALFORMED);
      System.arraycopy(text.getBytes(ISO_8859_1), 0, entry.array(), entry.offset(), text.length());
    }
    assertThat(exportedFromLog()).isEqualTo(sound);

    rig.lead("s2", 0);
    assertFlushesAndShowsTheRest();

    // The stored table still has the text.
    rig.host("s2").losePower();
    rig.lead("s3", 0);
    write(MALFORMED, 3, 2);
    assertFlushesAndShowsTheRest();
  }

  /** The same hole could also give labels in any order, of any bytes, and with any mark. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  void noKeyStopsFlushesOrReads(int seed) {
    var random = new Random(seed);
    List<String> texts =
        List.of(
            "\0",
            "\2db",
            "\1a",
            "\1b",
            "\201\0a",
            "\1\377",
            "\1\0",
            "\10__name__",
            "\2a\377",
            "\3\375\0\377",
            "\3\375\1\377",
            "\7\376\1\0\0\0\1\377",
            "\7\376\1xx\0\3\377",
            "\7\376\1xxxx\377",
            "\2\0\7");
    for (int nanos = 1; nanos <= 12; nanos++) {
      for (int keys = 0; keys < 10; keys++) {
        var key = new StringBuilder();
        random
            .ints(2L * random.nextInt(1, 4), 0, texts.size())
            .forEach(at -> key.append(texts.get(at)));
        write(key.toString(), nanos, 1);
      }
      assertThat(soundPointsShown()).isEqualTo(sound);
      rig.flush(0);
    }
    rig.runMillis(10_000);
    assertThat(soundPointsShown()).isEqualTo(sound);
  }

  /** Reads all series, and their labels. */
  private Set<String> soundPointsShown() {
    try (SeriesSnapshot snapshot = rig.pin("s1", 0, false).orElseThrow();
        SeriesCursor all = snapshot.open(Selection.of(), ScanGuard.NONE)) {
      while (all.next()) {
        assertThat(all.key().toLabels().toString()).contains("kwh");
        assertThat(all.points()).isNotNull();
      }
      return Devices.pointsOf(
          snapshot.open(Selection.of(Matcher.equal("device", "0")), ScanGuard.NONE));
    }
  }

  @Test
  void itIsShownByItsEndsAndWithoutControlCharacters() {
    assertThat(Keys.describeMalformed(key("\1\n" + "x".repeat(500) + "\\\377")))
        .isEqualTo("\\x01\\x0a" + "x".repeat(98) + "..." + "x".repeat(98) + "\\x5c\\xff");
  }

  /** The key's rows come before, between and after those of the others. */
  private void write(String key, long nanos, int others) {
    var batch = new BatchBuilder().row(Schema.of("kwh"), key(key), nanos, "x".repeat(40_000));
    for (int device = 0; device < others; device++) {
      batch.point("kwh", Map.of("device", "" + device), nanos, device);
      batch.row(Schema.of("kwh"), key(key), -device, -1.5);
      sound.add(Devices.point(device, nanos));
    }
    long before = rig.sender.acknowledged(0);
    rig.host("g1").post(() -> rig.sender.write(0, batch.build()));
    rig.await("an acknowledgement", () -> rig.sender.acknowledged(0) > before);
  }

  private static Slice key(String bytes) {
    return Slice.of(bytes.getBytes(ISO_8859_1));
  }

  private Set<String> exportedFromLog() throws IOException {
    Set<String> exported = new TreeSet<>();
    Checkpoint none = rig.log.state(0).checkpoint();
    var points =
        new LoggedPoints(
            rig.world.store(),
            rig.world.cluster(),
            0,
            none,
            batch -> exported.addAll(Devices.pointsOf(batch.scan(Selection.of()))));
    long sequence = 0;
    for (Slice entry : rig.log.entries(0)) {
      points.add(entry, ++sequence);
    }
    assertThat(points.finish(sequence)).isTrue();
    return exported;
  }

  private void assertFlushesAndShowsTheRest() {
    assertThat(Devices.shownBy(rig, rig.owner(0))).isEqualTo(sound);
    rig.flush(0);
    assertThat(Devices.shownBy(rig, rig.owner(0))).isEqualTo(sound);
  }
}
