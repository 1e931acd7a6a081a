package io.skerry.log.service;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.bytes.Slice;
import io.skerry.base.cluster.Role;
import io.skerry.base.env.Address;
import io.skerry.logclient.LogMessage;
import io.skerry.testkit.SimHost;
import io.skerry.testkit.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Each answer has a storage node visit all its regions, so it must get few. */
class ClientsTest {
  private static final Address CLIENT = new Address("s1", 1);

  private final SimWorld world = new SimWorld(1, SimWorld.spec(2, 1, 3));
  private final List<LogMessage> sent = new ArrayList<>();
  private final SimHost host = world.addHost(Role.LOG, "l1");
  private final Clients clients =
      host.start(context -> new Clients(context, (_, message) -> sent.add(message)));

  @Test
  void aHurriedBatchAndTheEarlierOnesGetOneAnswer() {
    turn(() -> open(1, false).settle());
    turn(() -> open(2, true).settle());

    assertThat(sent)
        .singleElement()
        .isInstanceOfSatisfying(
            LogMessage.Committed.class,
            answer -> assertThat(answer.batches()).containsExactly(1, 2));
  }

  @Test
  void confirmationsAndHeadroomOvertakeTheAnswersThatAreHeldBack() {
    long[] none = {};
    turn(() -> open(1, false).settle());
    turn(() -> clients.send(CLIENT, new LogMessage.Confirmed(0, 2, none, none, none)));
    turn(() -> clients.send(CLIENT, new LogMessage.Headroom(0, 1 << 20, List.of())));
    turn(() -> clients.send(CLIENT, new LogMessage.Leading(0)));

    assertThat(sent)
        .hasExactlyElementsOfTypes(
            LogMessage.Confirmed.class,
            LogMessage.Headroom.class,
            LogMessage.Committed.class,
            LogMessage.Leading.class);
  }

  private Clients.OpenBatch open(long id, boolean hurry) {
    return clients.open(CLIENT, new LogMessage.Batch(id, Slice.EMPTY, hurry));
  }

  private void turn(Runnable task) {
    host.post(task);
    world.runFor(Duration.ofMillis(10));
  }
}
