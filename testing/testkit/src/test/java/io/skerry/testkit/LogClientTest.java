package io.skerry.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.bytes.Slice;
import io.skerry.base.cluster.Role;
import io.skerry.logclient.Checkpoint;
import io.skerry.logclient.Log;
import io.skerry.logclient.LogClient;
import io.skerry.logclient.RegionState;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** The log client against the model log, over a bad network. */
final class LogClientTest {
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  private static final class Listener implements Log.WriterListener {
    long committed;
    long fencedBy;

    @Override
    public void onCommitted(long sequence, Slice entry, boolean receiptSent) {
      assertThat(sequence).isGreaterThan(committed);
      committed = sequence;
    }

    @Override
    public void onFenced(RegionState state) {
      fencedBy = state.epoch();
    }

    @Override
    public void onFlushWanted() {}
  }

  private static <T> T answer(SimWorld world, Consumer<Consumer<T>> call) {
    AtomicReference<T> result = new AtomicReference<>();
    call.accept(result::set);
    world.await("an answer", PATIENCE, () -> result.get() != null);
    return result.get();
  }

  private static Log.ClaimResult claim(
      SimWorld world, Log log, long expectedEpoch, Listener listener) {
    return answer(world, onResult -> log.claim(0, expectedEpoch, listener, onResult));
  }

  private static Log.RegionWriter writerOf(Log.ClaimResult result) {
    return ((Log.ClaimResult.Won) result).writer();
  }

  private static Slice text(String value) {
    return Slice.of(value.getBytes(StandardCharsets.UTF_8));
  }

  @Test
  void everyEntryCommitsOnceAndInOrderThroughLossDoublingAndReordering() {
    for (long seed = 0; seed < 200; seed++) {
      SimWorld world = new SimWorld(seed, SimWorld.spec(2, 1, 3));
      FakeLog log = FakeLog.start(world);
      Log client = world.addHost(Role.STORAGE, "s1").start(LogClient::new);
      world.network().setFaults(new SimNetwork.Faults(0.1, 0.1, 0.2, 800));
      Listener listener = new Listener();
      Log.RegionWriter writer = writerOf(claim(world, client, 0, listener));
      List<Slice> written = new ArrayList<>();
      for (int i = 0; i < 100; i++) {
        written.add(text("entry " + i));
        writer.append(written.getLast());
        world.runFor(Duration.ofMillis(world.random().nextInt(5)));
      }
      world.await("every commit", PATIENCE, () -> listener.committed == 100);
      assertThat(log.entries(0)).isEqualTo(written);
      Log.Page page = answer(world, onPage -> client.read(0, 41, 1 << 20, onPage));
      assertThat(page.entries()).isEqualTo(written.subList(40, 100));
    }
  }

  @Test
  void aDeposedWriterCommitsNothingAndLearnsWhy() {
    SimWorld world = new SimWorld(1, SimWorld.spec(2, 1, 3));
    FakeLog log = FakeLog.start(world);
    Log first = world.addHost(Role.STORAGE, "s1").start(LogClient::new);
    Log second = world.addHost(Role.STORAGE, "s2").start(LogClient::new);
    Listener deposed = new Listener();
    Log.RegionWriter writer = writerOf(claim(world, first, 0, deposed));
    assertThat(claim(world, second, 0, new Listener())).isInstanceOf(Log.ClaimResult.Lost.class);
    assertThat(claim(world, second, 1, new Listener())).isInstanceOf(Log.ClaimResult.Won.class);

    writer.append(text("late"));
    writer.publish(Checkpoint.NONE.next(0, "late"), () -> deposed.committed = -1);
    world.runFor(Duration.ofSeconds(1));

    assertThat(deposed.fencedBy).isEqualTo(2);
    assertThat(deposed.committed).isZero();
    assertThat(log.entries(0)).isEmpty();
    assertThat(
            LogClientTest.<Log.Confirmation>answer(world, on -> first.confirm(new int[] {1, 0}, on))
                .epochs())
        .containsExactly(0, 2);
  }

  @Test
  void aClientThatIsCutOffIsSilentUntilTheLogAnswersAgain() {
    SimWorld world = new SimWorld(1, SimWorld.spec(2, 1, 3));
    FakeLog.start(world);
    Log client = world.addHost(Role.STORAGE, "s1").start(LogClient::new);
    world.network().isolate("s1");
    Log.Call call = client.describe(0, _ -> {});
    world.runFor(Duration.ofSeconds(2));
    assertThat(client.silent()).isFalse();
    world.await("silence", Duration.ofSeconds(2), client::silent);
    call.cancel();
    world.runFor(Duration.ofSeconds(5));
    assertThat(client.silent()).isTrue();
    world.network().heal();
    world.await("an answer", Duration.ofSeconds(1), () -> !client.silent());
  }

  @Test
  void anEpochNeverGetsASecondWriter() {
    SimWorld world = new SimWorld(1, SimWorld.spec(2, 1, 3));
    FakeLog.start(world);
    Log client = world.addHost(Role.STORAGE, "s1").start(LogClient::new);
    writerOf(claim(world, client, 0, new Listener())).close();
    assertThat(claim(world, client, 0, new Listener())).isInstanceOf(Log.ClaimResult.Lost.class);
  }
}
