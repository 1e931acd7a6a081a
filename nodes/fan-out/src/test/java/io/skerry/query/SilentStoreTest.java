package io.skerry.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.query.protocol.ReadTask;
import io.skerry.series.Labels;
import io.skerry.series.Matcher;
import io.skerry.series.Selection;
import io.skerry.testkit.SimHost;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads while the object store takes calls and answers none. */
class SilentStoreTest {
  private final ReadWorld test = new ReadWorld(1);
  private final int cold = regionOf("s7");
  private final SimHost node = test.leader(cold);

  SilentStoreTest() {
    // Nodes look one another up in the store when they first meet.
    test.await(export("s7"));
    test.uncached.add(cold);
    test.world.store().silence(node.id(), true);
  }

  @ParameterizedTest
  @ValueSource(ints = {40, 600})
  void exportsThatWaitForItHoldUpNoOtherRead(int exports) {
    String warm =
        IntStream.range(0, 50)
            .mapToObj(site -> "s" + site)
            .filter(site -> regionOf(site) != cold && test.leader(regionOf(site)).equals(node))
            .findFirst()
            .orElseThrow();
    List<ReadWorld.Outcome> stuck = Stream.generate(() -> export("s7")).limit(exports).toList();
    test.world.runFor(Duration.ofSeconds(1));

    ReadWorld.Outcome other = export(warm);
    test.world.runFor(Duration.ofSeconds(1));
    assertThat(other.complete).isTrue();

    test.world.runFor(Duration.ofSeconds(90));
    assertThat(stuck).allMatch(outcome -> outcome.failure != null);
    assertThat(test.openSnapshots()).isZero();
  }

  @Test
  void anExportFailsAfterFifteenSeconds() {
    ReadWorld.Outcome export = export("s7");
    test.world.runFor(Duration.ofMillis(14_900));
    assertThat(export.over()).isFalse();
    test.world.runFor(Duration.ofMillis(1_300));
    assertThat(export.failure).hasMessageContaining("the object store has not answered for 15 s");
  }

  @Test
  void anExportOutlastsAShortOutage() {
    test.world.store().silence(node.id(), false);
    test.world.store().cutOff(node.id(), true);
    ReadWorld.Outcome export = export("s7");
    test.world.runFor(Duration.ofSeconds(12));
    test.world.store().cutOff(node.id(), false);
    test.await(export);
    assertThat(export.complete).isTrue();
  }

  private int regionOf(String site) {
    return test.regionOf(Labels.of("site", site));
  }

  private ReadWorld.Outcome export(String site) {
    return test.read(ReadTask.StreamPoints.of(Selection.of(Matcher.equal("site", site))));
  }
}
