package io.skerry.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.query.protocol.FairQueue;
import io.skerry.query.protocol.ReadClient;
import io.skerry.query.protocol.ReadClient.Rank;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FairQueueTest {
  private final FairQueue<String> queue = new FairQueue<>();

  private void add(Rank rank, String token, int sender, int count) {
    for (int index = 0; index < count; index++) {
      queue.addLast(new ReadClient(rank, token, sender), token + sender + "." + index);
    }
  }

  private List<String> take(int count) {
    return Stream.generate(queue::removeNext).limit(count).toList();
  }

  @Test
  void aTokenGainsNothingByHavingManySenders() {
    add(Rank.DASHBOARD, "a", 1, 2);
    add(Rank.DASHBOARD, "a", 2, 2);
    add(Rank.DASHBOARD, "b", 1, 3);

    assertThat(take(7)).containsExactly("a1.0", "b1.0", "a2.0", "b1.1", "a1.1", "b1.2", "a2.1");
    assertThat(queue.isEmpty()).isTrue();
  }

  @Test
  void aHigherRankGoesFirstButStarvesNoLowerOne() {
    add(Rank.DASHBOARD, "board", 1, 100);
    add(Rank.RULE, "rule", 1, 100);

    List<String> taken = take(64);
    assertThat(taken.subList(0, 15)).allMatch(item -> item.startsWith("rule"));
    assertThat(taken).filteredOn(item -> item.startsWith("board")).hasSize(4);
  }

  @Test
  void theBusiestSenderOfTheBusiestTokenLosesItsLast() {
    add(Rank.LOW, "a", 1, 4);
    add(Rank.LOW, "b", 1, 2);
    add(Rank.LOW, "b", 2, 3);
    add(Rank.HIGH, "c", 1, 9);

    assertThat(queue.lastOfBusiest(Rank.LOW)).isEqualTo("b2.2");
  }
}
