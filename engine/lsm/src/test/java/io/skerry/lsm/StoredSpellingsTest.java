package io.skerry.lsm;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.skerry.base.Spelling;
import io.skerry.base.bytes.Slice;
import io.skerry.rows.BatchBuilder;
import io.skerry.rows.Digests;
import io.skerry.rows.Keys;
import io.skerry.rows.ReplicaMarks;
import io.skerry.rows.Schema;
import io.skerry.rows.Spellings;
import io.skerry.series.Labels;
import io.skerry.series.Matcher;
import io.skerry.series.ScanGuard;
import io.skerry.series.Selection;
import io.skerry.series.SeriesCursor;
import io.skerry.series.SeriesSnapshot;
import io.skerry.series.retention.Cutoffs;
import io.skerry.series.retention.Deletion;
import io.skerry.series.retention.Selector;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A series belongs to the first spelling that has points in it, wherever those are stored. */
final class StoredSpellingsTest {
  private static final Schema LONG = Schema.ofLine("a_b", List.of("c"));
  private static final Schema SHORT = Schema.ofLine("a", List.of("b_c"));
  private static final Selection CLASHING =
      Selection.of(new Matcher(Matcher.Type.REGEX, Labels.METRIC_NAME, "a_.+"));

  private final Fixtures fixtures = new Fixtures();
  private FileStore store = start();
  private final List<BufferSnapshot> frozen = new ArrayList<>();
  private List<FileInfo> files = new ArrayList<>();
  private List<Volume> volumes = List.of();
  private Tombstones tombstones = Tombstones.NONE;
  private Spellings spellings = new Spellings();
  private WriteBuffer live = newBuffer();
  private long retainFromNanos = Long.MIN_VALUE;
  private int serial;

  private static IntStream seeds() {
    return IntStream.range(0, 60);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void onlySeriesThatClashAreRenamed(int seed) throws IOException {
    Random random = new Random(seed * 0x9e3779b97f4a7c15L);
    Model model = new Model();
    Map<Labels, String> owners = new HashMap<>();
    if (seed < 4) {
      flood(seed % 2 == 0 ? 1 : 50_000, seed % 2 == 0 ? 20_000 : 1);
    }
    for (long step = 0; step < 300; step++) {
      String site = "s" + random.nextInt(30);
      switch (random.nextInt(seed < 4 ? 150 : 50)) {
        case 0, 1 -> freeze();
        case 2, 3 -> restart();
        case 4 -> merge();
        case 5 -> index();
        case 6, 7 -> {
          Selection one = Selection.of(Matcher.metric("a_b_c_d"), Matcher.equal("site", site));
          delete(one, 0);
          model.delete(one);
          owners.remove(labels("a_b_c_d", site));
        }
        case 8 -> model.check(view(), Selection.of(Matcher.metric("a_b_c_d::a")));
        case 9 -> model.check(view(), CLASHING.and(List.of(Matcher.equal("site", site))));
        case 10 ->
            assertThat(stored(CLASHING, new Steps(random.nextInt(6000))))
                .containsExactlyInAnyOrderElementsOf(stored());
        default -> {
          String measurement = List.of("a", "a_b", "a_b_c").get(random.nextInt(3));
          boolean isLine = random.nextInt(5) > 0;
          long nanos = random.nextInt(3);
          List<String> fields = new ArrayList<>();
          for (String name : List.of("a_b_c_d", "a_b_c_d0", "a_b_c_d_e", "a_b_c_z" + step / 9)) {
            if (random.nextBoolean() || name.contains("z")) {
              fields.add(name.substring(measurement.length() + 1));
              Labels series = labels(name, site);
              if (isLine) {
                Labels apart = labels(name + "::" + measurement, site);
                String owner = owners.get(series);
                boolean keeps =
                    owner == null ? !owners.containsKey(apart) : owner.equals(measurement);
                series = keeps ? series : apart;
                owners.put(series, measurement);
              }
              model.put(series, nanos, step);
            }
          }
          Schema schema =
              isLine ? Schema.ofLine(measurement, fields) : Schema.of(measurement + "_", fields);
          write(schema, key(site), nanos, step);
        }
      }
    }
    model.check(view(), CLASHING);
    restart();
    model.check(view(), CLASHING);
  }

  private record Steps(int batchBytes) implements ScanGuard {
    @Override
    public void check() {}
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void howeverManyNamesCameBeforeAndBetween(boolean ofMeasurements) throws IOException {
    flood(ofMeasurements ? 50_000 : 10, ofMeasurements ? 1 : 5000);
    write(LONG, "here");
    flood(ofMeasurements ? 35_000 : 7, ofMeasurements ? 1 : 5000);
    write(SHORT, "here");
    write(SHORT, "there");
    assertThat(stored()).containsExactly("a_b_c here", "a_b_c there", "a_b_c::a here");
  }

  @Test
  void aNameOfLevel4KeepsItsSeriesAndFreesOtherLabels() throws IOException {
    write(Schema.ofLineAtLevel4("a_b", List.of("c")), "first");
    write(Schema.ofLineAtLevel4("a", List.of("b_c")), "renamed");
    restart();
    // The same two rows as level 4 flushed them, with no spellings.
    byte[] saved = Files.readAllBytes(Path.of("src/test/resources/names-of-level-4.data"));
    fixtures.objects.put("saved", Slice.of(saved));
    files.set(0, SavedFilesTest.listed(saved, 2));
    for (String site : List.of("first", "renamed", "new")) {
      write(SHORT, site);
    }
    write(Schema.ofLineAtLevel4("a_b", List.of("c")), "new");
    assertThat(stored())
        .containsExactlyInAnyOrder(
            "a_b_c first", "a_b_c::a first", "a_b_c::a renamed", "a_b_c new", "a_b_c::a_b new");
  }

  @Test
  void theReplicasOfAPairAreOneSeries() throws IOException {
    byte[] marked = Arrays.copyOf(key("here").toArray(), 64);
    int end = ReplicaMarks.put(Slice.of(new byte[] {'r'}), marked, key("here").length());
    write(LONG, new Slice(marked, 0, end), 0, 0);
    restart();
    write(SHORT, "here");
    assertThat(stored()).containsExactly("a_b_c here", "a_b_c::a here");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSenderGoesOnUnderAnImportedNameUnlessItHasItsOwn(boolean full) throws IOException {
    flood(1, full ? 20_000 : 1);
    write(SHORT, "own");
    for (String site : List.of("own", "imported")) {
      write(Schema.ofKeptApart("a_b_c::a"), site);
      write(SHORT, key(site), 1, 1);
    }
    assertThat(stored(CLASHING.from(1))).containsExactly("a_b_c own", "a_b_c::a imported");
  }

  @Test
  void aRestoredRenamedSeriesJoinsItsSpellingOrKeepsItsName() {
    write(SHORT, "resumed");
    write(Schema.ofRenamed("a_b_c", "a"), "resumed");
    write(Schema.ofRenamed("a_b_c", "a"), "silent");
    assertThat(stored()).containsExactly("a_b_c resumed", "a_b_c::a silent");
  }

  @Test
  void aReadLooksUpOnlyItsOwnSeries() throws IOException {
    write(LONG, "lost");
    restart();
    write(SHORT, "sound");
    restart();
    fixtures.objects.delete(files.getFirst().name());
    store = start();
    write(LONG, key("lost"), Long.MAX_VALUE / 2, 1);
    write(SHORT, key("sound"), Long.MAX_VALUE / 2, 1);
    assertThat(stored(Selection.of(Matcher.equal("site", "sound")).from(Long.MAX_VALUE / 2)))
        .containsExactly("a_b_c sound");
  }

  @Test
  void aSecondSpellingPutsOnlyItsOwnKeysInDoubt() throws IOException {
    write(LONG, "old");
    restart();
    write(SHORT, "stray");
    restart();
    fixtures.objects.delete(files.getFirst().name());
    store = start();
    for (String site : List.of("old", "new", "stray")) {
      write(LONG, key(site), Long.MAX_VALUE / 2, 1);
    }
    assertThat(stored(CLASHING.from(Long.MAX_VALUE / 2)))
        .containsExactlyInAnyOrder("a_b_c old", "a_b_c new", "a_b_c::a_b stray");
    freeze();
    store.decideNames(files, Volumes.NONE, frozen, erasures(), _ -> false);
  }

  @Test
  void aDeleteOfOneSpellingSparesAnother() throws IOException {
    write(LONG, "meant");
    write(SHORT, "other");
    restart();
    write(Schema.of("a_b_c"), "meant");
    delete(CLASHING, Spelling.of("a_b"));
    for (int file = 0; file < 16; file++) {
      flood(1, 1);
    }
    index();
    assertThat(volumes).isNotEmpty();
    assertThat(stored()).containsExactly("a_b_c other");
    assertThat(stored(CLASHING.withNeed(Selection.Need.LABELS))).containsExactly("a_b_c other");
    merge();
    tombstones = Tombstones.NONE;
    assertThat(stored()).containsExactly("a_b_c other");
  }

  @Test
  void expiredAndImportedSeriesShowTheirSpellings() throws IOException {
    write(SHORT, "corrected");
    write(Schema.of("a_b_c"), "imported");
    restart();
    write(Schema.of("a_b_c"), "corrected");
    write(LONG, "fresh");
    retainFromNanos = 1000;
    Map<String, Integer> found = new TreeMap<>();
    view()
        .spellings(
            CLASHING,
            ScanGuard.NONE,
            key -> found.merge(key.toLabels().get("site"), key.spelling(), Spelling::join));
    assertThat(found)
        .isEqualTo(
            Map.of(
                "corrected",
                Spelling.of("a"),
                "imported",
                Spelling.NO_LINE,
                "fresh",
                Spelling.of("a_b")));
  }

  @Test
  void aLostFileFailsOnlyReadsOfNamesInDoubtAndTheirFlushUntilItIsGivenUp() throws IOException {
    write(LONG, "here");
    restart();
    fixtures.objects.delete(files.getFirst().name());
    store = start();
    write(SHORT, key("there"), Long.MAX_VALUE / 2, 1);
    write(Schema.ofLine("a", List.of("x_y")), key("there"), Long.MAX_VALUE / 2, 1);
    Selection fresh = CLASHING.from(Long.MAX_VALUE / 2);
    assertThat(stored(fresh.and(List.of(Matcher.metric("a_x_y"))))).containsExactly("a_x_y there");
    assertThatThrownBy(() -> stored(fresh)).hasMessageContaining(files.getFirst().name());
    freeze();
    assertThatThrownBy(() -> store.decideNames(files, Volumes.NONE, frozen, erasures(), _ -> false))
        .as("a file that may come back")
        .hasMessageContaining(files.getFirst().name());
    restart();
    assertThat(stored(fresh)).containsExactly("a_b_c there", "a_x_y there");
  }

  private FileStore start() {
    return fixtures.start(LsmSettings.defaults().withDiskCacheBytes(0));
  }

  private static Labels labels(String metric, String site) {
    return Labels.of(Labels.METRIC_NAME, metric, "db", dbOf(site), "site", site);
  }

  private static Slice key(String site) {
    return Keys.encode(Map.of("db", dbOf(site), "site", site));
  }

  private static String dbOf(String site) {
    return site.matches("s\\d+") ? "db" + site.hashCode() % 7 : "db";
  }

  private WriteBuffer newBuffer() {
    return new WriteBuffer(new SeriesTable(SeriesTable.UNSTORED, new Digests(0)), 0, spellings);
  }

  private void write(Schema schema, String site) {
    write(schema, key(site), 0, 0);
  }

  private void write(Schema schema, Slice key, long nanos, long value) {
    Object[] values = Collections.nCopies(schema.size(), value).toArray();
    live.append(new BatchBuilder().row(schema, key, nanos, values).build());
  }

  private void flood(int measurements, int fields) throws IOException {
    List<String> names = IntStream.range(0, fields).mapToObj(field -> "f" + field).toList();
    for (int measurement = 0; measurement < measurements; measurement++) {
      write(Schema.ofLine("flood" + serial + "_" + measurement, names), "here");
    }
    restart();
  }

  private void freeze() {
    if (!live.isEmpty()) {
      frozen.add(live.freeze());
      live = newBuffer();
    }
  }

  /** Flushes all, and goes on from what a manifest would have. */
  private void restart() throws IOException {
    freeze();
    for (BufferSnapshot buffer : frozen) {
      store.decideNames(files, new Volumes(volumes), List.of(buffer), erasures(), _ -> true);
      files.add(store.flush(buffer, "f" + serial + ".data").withSerial(serial));
      serial++;
    }
    frozen.clear();
    spellings = new Spellings(spellings.save(), _ -> {});
    live = newBuffer();
  }

  private void merge() throws IOException {
    if (!files.isEmpty()) {
      var all = new Compaction(files, Long.MIN_VALUE, Compaction.Coding.THRIFTY);
      files = new ArrayList<>(Fixtures.merge(store, all.erasing(erasures()), "m" + serial++));
    }
  }

  private void index() throws IOException {
    volumes = store.indexing(files, volumes, Ownership.WHOLE).run("v" + serial++);
  }

  private void delete(Selection series, int spelling) throws IOException {
    restart();
    var deletion =
        new Deletion(List.of(Selector.of(series.matchers())), Long.MIN_VALUE, Long.MAX_VALUE);
    tombstones =
        tombstones.with(tombstones.appliedThrough() + 1, deletion.ofSpelling(spelling), serial);
  }

  private Erasures erasures() {
    return new Erasures(Cutoffs.NONE, tombstones);
  }

  private SeriesSnapshot view() {
    List<BufferSnapshot> buffers = new ArrayList<>(frozen);
    buffers.add(live.snapshot());
    return store.view(
        files,
        new Volumes(volumes),
        buffers,
        retainFromNanos,
        ReplicaMarks.DEFAULT_INTERVAL,
        erasures(),
        () -> {});
  }

  private List<String> stored() {
    return stored(CLASHING);
  }

  private List<String> stored(Selection selection) {
    return stored(selection, ScanGuard.NONE);
  }

  private List<String> stored(Selection selection, ScanGuard guard) {
    List<String> found = new ArrayList<>();
    try (SeriesCursor series = view().open(selection, guard)) {
      while (series.next()) {
        found.add(series.key().metric() + " " + series.key().toLabels().get("site"));
      }
    }
    return found;
  }
}
