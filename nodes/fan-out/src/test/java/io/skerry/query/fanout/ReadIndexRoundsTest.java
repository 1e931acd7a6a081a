package io.skerry.query.fanout;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.cluster.ClusterSpec;
import io.skerry.base.cluster.Role;
import io.skerry.control.RouteTable;
import io.skerry.logclient.Log;
import io.skerry.testkit.SimHost;
import io.skerry.testkit.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Two topics with a region each. */
class ReadIndexRoundsTest {
  private static final int[] BOTH = {0, 1};

  private final SimWorld world =
      new SimWorld(1, new ClusterSpec("test", 2, List.of(), List.of(List.of("l1"), List.of("l1"))));
  private final SimHost gateway = world.addHost(Role.GATEWAY, "g1");
  private final Map<Integer, Consumer<Log.Confirmation>> asked = new HashMap<>();
  private final List<String> served = new ArrayList<>();
  private final Map<String, Long> rounds = new HashMap<>();
  private final ReadIndexRounds confirmations =
      gateway.start(
          context ->
              new ReadIndexRounds(
                  context,
                  new RouteTable(2),
                  (regions, onConfirmed) ->
                      assertThat(asked.put(regions[0], onConfirmed)).isNull()));

  @Test
  void aReadUsesNoAnswerToAnEarlierQuestion() {
    read("first");
    read("second");
    read("third");
    answer(0, 5);
    answer(1, 6);
    assertThat(served).containsExactly("first");
    assertThat(sequences("first")).containsExactly(5, 6);
    assertThat(confirmations.since(rounds.get("second"), BOTH).epochs()).containsOnly(0);

    answer(0, 7);
    answer(1, 8);
    assertThat(served).containsExactly("first", "second", "third");
    assertThat(sequences("third")).containsExactly(7, 8);
  }

  @Test
  void readsThatFollowEachOtherAreNotHeldBack() {
    for (int i = 1; i <= 3; i++) {
      read("read " + i);
      answer(0, i);
      answer(1, i);
      assertThat(served).hasSize(i);
    }
  }

  @Test
  void aSilentTopicDelaysOneRoundAndItsLateAnswerServesNoLaterRead() {
    read("first");
    answer(0, 5);
    world.runFor(Duration.ofMillis(250));
    assertThat(served).containsExactly("first");

    read("second");
    answer(0, 6);
    assertThat(served).containsExactly("first", "second");
    answer(1, 9);
    assertThat(confirmations.since(rounds.get("second"), BOTH).epochs()).containsExactly(1, 0);
    assertThat(sequences("first")).containsExactly(6, 9);
  }

  private void read(String name) {
    run(() -> rounds.put(name, confirmations.awaitRound(() -> served.add(name))));
  }

  private void answer(int region, long sequence) {
    run(
        () ->
            asked
                .remove(region)
                .accept(
                    new Log.Confirmation(
                        new long[] {1}, new long[] {sequence + 1}, new long[] {0})));
  }

  private long[] sequences(String read) {
    return confirmations.since(rounds.get(read), BOTH).sequences();
  }

  private void run(Runnable task) {
    gateway.post(task);
    world.runFor(Duration.ofMillis(1));
  }
}
