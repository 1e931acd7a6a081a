package io.skerry.control.wire;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class FeedTest {
  private final Feed feed = new Feed();
  private final FeedCursor cursor = new FeedCursor(feed, 3);
  private final Map<Integer, Fact> copy = new HashMap<>();
  private long have;

  static IntStream seeds() {
    return IntStream.range(0, 100);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aCopyConvergesThroughLossDoublingAndReordering(int seed) {
    Random random = new Random(seed);
    Map<Integer, Fact> truth = new HashMap<>();
    List<Delta> sent = new ArrayList<>();
    for (int step = 0; step < 300; step++) {
      int region = random.nextInt(8);
      Fact fact =
          random.nextBoolean()
              ? new RegionOrder.Drop(region)
              : new RegionOrder.Lead(region, step, Optional.empty());
      feed.put(fact);
      record(truth, fact);
      cursor.next().ifPresent(sent::add);
      receive(sent.get(Math.max(0, sent.size() - 1 - random.nextInt(4))));
      if (random.nextInt(5) == 0) {
        heartbeat();
      }
    }
    for (int beat = 0; beat < 20; beat++) {
      heartbeat();
      cursor.next().ifPresent(this::receive);
    }
    assertThat(copy).isEqualTo(truth);
    assertThat(feed.since(0, 1).facts()).containsExactlyInAnyOrderElementsOf(truth.values());
  }

  @Test
  void aDeltaHoldsOnlyWhatChanged() {
    IntStream.range(0, 1000).forEach(region -> feed.put(new RegionOrder.Follow(region)));
    long version = feed.version();
    feed.put(new RegionOrder.Follow(3));
    feed.put(new RegionOrder.Lead(7, 1, Optional.empty()));
    feed.put(new RegionOrder.Drop(7));
    assertThat(feed.since(version, 10).facts()).containsExactly(new RegionOrder.Drop(7));
  }

  private void heartbeat() {
    cursor.acknowledge(have);
    feed.forgetBlanksThrough(have);
    cursor.beat();
  }

  private void receive(Delta delta) {
    if (delta.follows(have)) {
      have = delta.version();
      delta.facts().forEach(fact -> record(copy, fact));
    }
  }

  private static void record(Map<Integer, Fact> facts, Fact fact) {
    facts.compute(fact.key(), (_, _) -> fact.blank() ? null : fact);
  }
}
