package io.skerry.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.cluster.NodeContext;
import io.skerry.base.cluster.Role;
import io.skerry.base.env.CallWindow;
import io.skerry.base.env.Loop;
import io.skerry.base.env.StoreNeed;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The window on the simulated store, driven as the S3 client drives it. */
class CallWindowTest {
  private static final Duration SILENCE = Duration.ofSeconds(15);
  private static final Duration TURN_OF_REFUSED = Duration.ofMillis(50);

  private final SimWorld world = new SimWorld(1, SimWorld.spec(1, 1, 3));
  private final int[] unanswered = new int[StoreNeed.values().length];
  private int sent;
  private int timedOut;

  /** Repeats each call until it is answered in time. */
  private final class Client {
    final NodeContext context;
    final Loop loop;
    final CallWindow window;
    int smallest = CallWindow.USUAL;

    Client(NodeContext context) {
      this.context = context;
      loop = context.loop();
      window = new CallWindow(loop.nowNanos());
      var _ = loop.every(Duration.ofMillis(250), () -> window.admit(loop.nowNanos()));
    }

    void get(int calls, StoreNeed need, String key) {
      unanswered[need.ordinal()] += calls;
      IntStream.range(0, calls).forEach(_ -> loop.post(() -> ask(need, key, false)));
    }

    private void ask(StoreNeed need, String key, boolean refused) {
      var call = new AtomicReference<CallWindow.Call>();
      call.set(window.ask(need, () -> loop.post(() -> send(call.get(), need, key, refused))));
      window.admit(loop.nowNanos());
    }

    private void send(CallWindow.Call call, StoreNeed need, String key, boolean refused) {
      sent++;
      smallest = Math.min(smallest, window.size());
      long began = loop.nowNanos();
      Loop.Timer alarm =
          loop.after(
              SILENCE,
              () -> {
                timedOut++;
                call.onTimedOut(SILENCE.toNanos(), loop.nowNanos());
                ask(need, key, refused);
              });
      loop.offload(
          Loop.Pool.IO,
          () -> context.store().get(key),
          _ -> {
            if (loop.nowNanos() - began < SILENCE.toNanos()) {
              alarm.cancel();
              unanswered[need.ordinal()]--;
              call.onAnswered(loop.nowNanos() - began, loop.nowNanos());
            }
          },
          _ -> {
            alarm.cancel();
            loop.after(
                TURN_OF_REFUSED,
                () -> {
                  call.onRefused(refused, loop.nowNanos());
                  ask(need, key, true);
                });
          });
    }
  }

  private List<Client> clients(int count) {
    world.setSlowJobChance(0);
    List<Client> clients = new ArrayList<>();
    for (int node = 0; node < count; node++) {
      clients.add(world.addHost(Role.STORAGE, "s" + node).start(Client::new));
    }
    return clients;
  }

  private double secondsUntilAnswered(StoreNeed need) {
    long began = world.nowNanos();
    world.await(need + " answered", Duration.ofMinutes(20), () -> unanswered[need.ordinal()] == 0);
    return (world.nowNanos() - began) / 1e9;
  }

  @ParameterizedTest
  @CsvSource({
    "2, 15, false",
    "100, 300, false",
    "150, 100, false",
    "4, 50, true",
    "100, 300, true"
  })
  void aFailoversLoadsPassItsPrefetchesAtTheStoresRate(int heirs, int rate, boolean refuses) {
    world.store().setLatency(Duration.ofMillis(5));
    world
        .store()
        .setCapacity(
            refuses
                ? StoreCapacity.refusing(rate, Duration.ofMillis(500))
                : StoreCapacity.queueing(rate));
    for (Client heir : clients(heirs)) {
      heir.get(400, StoreNeed.SPARE, "file");
      heir.get(160, StoreNeed.MANIFEST, "manifest");
    }
    double least = heirs * 160.0 / rate;
    double loaded = secondsUntilAnswered(StoreNeed.MANIFEST);
    double all = loaded + secondsUntilAnswered(StoreNeed.SPARE);
    assertThat(loaded).isLessThan(2 * least);
    boolean underOneCallEach = rate < heirs;
    assertThat(all).isLessThan((underOneCallEach ? 1.2 : 1.05) * 3.5 * least);
    assertThat(timedOut).isLessThanOrEqualTo(underOneCallEach ? sent / 20 : 0);
    assertThat(sent).isLessThan(2 * heirs * (400 + 160));
  }

  @ParameterizedTest
  @CsvSource({"50", "200", "900", "2500"})
  void aStoreThatIsMerelyFarAwayDoesNotShrinkIt(int millis) {
    world.store().setLatency(Duration.ofMillis(millis));
    Client client = clients(1).getFirst();
    for (int calm = 0; calm < 5; calm++) {
      client.get(1, StoreNeed.CONTROL, "spec");
      secondsUntilAnswered(StoreNeed.CONTROL);
    }
    client.get(1000, StoreNeed.READ, "file");
    assertThat(secondsUntilAnswered(StoreNeed.READ)).isLessThan(12 * millis / 1e3);
    // Over a second, it must first learn that the delay is no queue.
    assertThat(client.smallest == CallWindow.USUAL).isEqualTo(millis < 1000);
  }

  @ParameterizedTest
  @CsvSource({"6", "9", "14"})
  void aStoreThatIsVerySlowAndHasNoQueueIsSoonUsedInFull(int seconds) {
    world.store().setLatency(Duration.ofSeconds(seconds));
    clients(1).getFirst().get(1000, StoreNeed.READ, "file");
    assertThat(secondsUntilAnswered(StoreNeed.READ)).isLessThan(12 * seconds);
  }

  @Test
  void callsThatHangByThemselvesStopNoOthers() {
    world.store().delayGets("hung"::equals, Duration.ofMinutes(10));
    world.store().setLatency(Duration.ofMillis(20));
    Client client = clients(1).getFirst();
    client.get(CallWindow.USUAL, StoreNeed.MANIFEST, "hung");
    for (int round = 0; round < 60; round++) {
      client.get(20, StoreNeed.UPLOAD, "sound");
      assertThat(secondsUntilAnswered(StoreNeed.UPLOAD)).isLessThan(2);
      world.runFor(Duration.ofSeconds(1));
    }
    assertThat(timedOut).isGreaterThan(CallWindow.USUAL);
    assertThat(client.smallest).isEqualTo(CallWindow.USUAL);
  }

  @Test
  void aStoreThatHangsGetsACallASecondAndIsSoonUsedInFull() {
    world.store().delayGets(_ -> true, Duration.ofMinutes(10));
    Client client = clients(1).getFirst();
    client.get(1000, StoreNeed.UPLOAD, "file");
    world.runFor(Duration.ofSeconds(100));
    assertThat(sent).isLessThan(CallWindow.USUAL + 110);
    assertThat(client.window.size()).isOne();
    world.store().delayGets(_ -> false, Duration.ZERO);
    world.store().setLatency(Duration.ofMillis(50));
    world.await(
        "all but those that hang",
        Duration.ofSeconds(8),
        () -> unanswered[StoreNeed.UPLOAD.ordinal()] <= SILENCE.toSeconds());
  }

  @Test
  void aCallSeemsQueuedWhileEarlierOnesAreAnsweredAndNotOnceItIsOvertaken() {
    long millis = 1_000_000;
    CallWindow window = new CallWindow(0);
    var calls = IntStream.range(0, 3).mapToObj(_ -> window.ask(StoreNeed.READ, () -> {})).toList();
    window.admit(0);
    assertThat(calls.get(1).seemsQueued(500 * millis)).isFalse();
    calls.get(0).onAnswered(600 * millis, 600 * millis);
    assertThat(calls.get(1).seemsQueued(1_000 * millis)).isTrue();
    assertThat(calls.get(1).seemsQueued(2_000 * millis)).isFalse();
    calls.get(2).onAnswered(900 * millis, 900 * millis);
    assertThat(calls.get(1).seemsQueued(1_000 * millis)).isFalse();
  }

  @Test
  void noNeedStarves() {
    world.store().setCapacity(StoreCapacity.queueing(50));
    Client client = clients(1).getFirst();
    client.get(100, StoreNeed.READ, "file");
    client.get(10, StoreNeed.SPARE, "file");
    client.get(5000, StoreNeed.READ, "file");
    assertThat(secondsUntilAnswered(StoreNeed.SPARE)).isLessThan(10);
  }
}
