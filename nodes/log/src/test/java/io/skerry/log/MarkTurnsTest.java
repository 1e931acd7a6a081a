package io.skerry.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.log.store.LogSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MarkTurnsTest {
  private static final int TOPICS = 30;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void afterARestartEveryTopicHasALeaderBeforeItsOtherReplicasHaveListedItsManifests(long seed) {
    LogCluster cluster = new LogCluster(seed, TOPICS, TOPICS, LogSettings.defaults());
    cluster.awaitReady();
    List<String> listings = new ArrayList<>();
    cluster.world.store().setLatency(Duration.ofMillis(400));
    cluster
        .world
        .store()
        .watch(call -> listings.add(call.startsWith("LIST manifests/") ? call : ""));
    cluster.ids().forEach(cluster::restart);

    cluster.await(
        "all leaders",
        () -> IntStream.range(0, TOPICS).noneMatch(t -> cluster.leader(t).isEmpty()));
    listings.removeIf(String::isEmpty);
    assertThat(listings).hasSizeLessThanOrEqualTo(2 * TOPICS);

    cluster.awaitReady();
    cluster.world.runFor(Duration.ofSeconds(20));
    listings.removeIf(String::isEmpty);
    assertThat(listings).hasSizeGreaterThanOrEqualTo(3 * TOPICS);
  }
}
