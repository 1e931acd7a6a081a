package io.skerry.lsm;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.rows.BatchBuilder;
import io.skerry.series.Matcher;
import io.skerry.series.ScanGuard;
import io.skerry.series.Selection;
import io.skerry.series.SeriesCursor;
import io.skerry.series.SeriesSnapshot;
import io.skerry.series.retention.Cutoffs;
import io.skerry.series.retention.DeletedPoints;
import io.skerry.series.retention.Deletion;
import io.skerry.series.retention.Selector;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Regions that share an index still lose only what their own tombstones take. */
class SharedSelectorsTest {
  private final FileStore store = new Fixtures().start(LsmSettings.defaults());
  private final FileInfo file =
      store.flush(
          Fixtures.buffer(
              new BatchBuilder()
                  .point("kwh", Map.of("device", "a"), 1, 1)
                  .point("kwh", Map.of("device", "b"), 1, 1)
                  .point("volts", Map.of("device", "a"), 1, 1)
                  .build()),
          "f");
  private final SharedSelectors shared = new SharedSelectors();
  private final Map<String, Tombstones> regions = new HashMap<>();

  SharedSelectorsTest() throws IOException {}

  @Test
  void anotherRegionsDeleteTakesNothing() {
    TombstoneIndex first = region("first", Tombstones.NONE.with(1, of("kwh", "a"), 1));
    TombstoneIndex second = region("second", Tombstones.NONE.with(2, of("kwh", "b"), 1));
    assertThat(seriesOf(first)).containsExactlyInAnyOrder("kwh b", "volts a");
    assertThat(seriesOf(second)).containsExactlyInAnyOrder("kwh a", "volts a");
  }

  /** A selector is filed under its rarest condition, and other regions' deletes change which. */
  @Test
  void whatAScanLearnedUnderOneEditionIsNotTrustedUnderTheNext() {
    TombstoneIndex first = region("first", Tombstones.NONE.with(1, of("kwh", "a"), 1));
    region("second", Tombstones.NONE.with(2, of("amps", "a"), 1));
    assertThat(seriesOf(first)).containsExactlyInAnyOrder("kwh b", "volts a");
    region("second", Tombstones.NONE);
    assertThat(seriesOf(first)).containsExactlyInAnyOrder("kwh b", "volts a");
  }

  @Test
  void anOldSnapshotKeepsADeleteThatHasBeenPurgedSince() {
    TombstoneIndex old = region("first", Tombstones.NONE.with(1, of("kwh", "a"), 1));
    TombstoneIndex now = region("first", Tombstones.NONE.with(2, of("kwh", "b"), 1));
    assertThat(seriesOf(now)).containsExactlyInAnyOrder("kwh a", "volts a");
    assertThat(seriesOf(old)).containsExactlyInAnyOrder("kwh b", "volts a");
  }

  @Test
  void anotherDeleteWithTheSameIdIsNotTakenForIt() {
    TombstoneIndex first =
        region("first", shared.share(Tombstones.NONE.with(1, of("kwh", "a"), 1)));
    TombstoneIndex second =
        region("second", shared.share(Tombstones.NONE.with(1, of("kwh", "b"), 1)));
    assertThat(seriesOf(first)).containsExactlyInAnyOrder("kwh b", "volts a");
    assertThat(seriesOf(second)).containsExactlyInAnyOrder("kwh a", "volts a");
  }

  @Test
  void anotherRegionsExpressionsAreNotTried() {
    TombstoneIndex first = region("first", Tombstones.NONE.with(1, matching("b+", 1), 1));
    assertThat(seriesOf(first)).containsExactlyInAnyOrder("kwh a", "volts a");
    int alone = deletedBy(first).index().stepsPerKey();
    TombstoneIndex second = region("second", Tombstones.NONE.with(2, matching("a+", 750), 1));
    assertThat(seriesOf(second)).containsExactly("kwh b");
    assertThat(deletedBy(first).index().stepsPerKey()).isEqualTo(alone);
    assertThat(seriesOf(first)).containsExactlyInAnyOrder("kwh a", "volts a");
  }

  @Test
  void anotherRegionsDeleteDoesNotMakeKeysBeLookedUpAgain() {
    TombstoneIndex first = region("first", Tombstones.NONE.with(2, matching("b+", 1), 1));
    deletedBy(first).spared(2).add(0);
    assertThat(seriesOf(region("second", Tombstones.NONE.with(1, matching("a+", 3), 1))))
        .containsExactly("kwh b");
    assertThat(deletedBy(first).spared(2).has(0)).isTrue();
  }

  private DeletedPoints deletedBy(TombstoneIndex tombstones) {
    return Objects.requireNonNull(tombstones.in(file, 0, 9));
  }

  private static Deletion matching(String device, int selectors) {
    return new Deletion(
        IntStream.range(0, selectors)
            .mapToObj(each -> new Matcher(Matcher.Type.REGEX, "device", device + "|x" + each))
            .map(matcher -> Selector.of(List.of(matcher)))
            .toList(),
        0,
        9);
  }

  private TombstoneIndex region(String name, Tombstones tombstones) {
    shared.replace(regions.getOrDefault(name, Tombstones.NONE), tombstones);
    regions.put(name, tombstones);
    return new TombstoneIndex(tombstones, shared);
  }

  private static Deletion of(String metric, String device) {
    var matchers = List.of(Matcher.metric(metric), Matcher.equal("device", device));
    return new Deletion(List.of(Selector.of(matchers)), 0, 9);
  }

  private List<String> seriesOf(TombstoneIndex tombstones) {
    var erasures = new Erasures(Cutoffs.NONE, tombstones, Ownership.WHOLE);
    List<String> found = new ArrayList<>();
    try (SeriesSnapshot view =
            store.view(List.of(file), List.of(), Long.MIN_VALUE, erasures, () -> {});
        SeriesCursor series = view.open(Selection.of(), ScanGuard.NONE)) {
      while (series.next()) {
        found.add(series.key().metric() + " " + series.key().toLabels().get("device"));
      }
    }
    return found;
  }
}
