package io.skerry.logclient;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.bytes.ByteReader;
import io.skerry.base.bytes.Slice;
import io.skerry.base.cluster.NodeContext;
import io.skerry.base.cluster.Role;
import io.skerry.base.codec.StoredFormat;
import io.skerry.base.env.Disk;
import io.skerry.base.env.DiskFile;
import io.skerry.testkit.SimHost;
import io.skerry.testkit.SimWorld;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WitnessFileTest {
  private static final long PATIENCE_NANOS = 50_000_000;

  private final SimWorld world = new SimWorld(1, SimWorld.spec(2, 2, 3));
  private final SimHost host = world.addHost(Role.GATEWAY, "g1");
  private final WitnessFile file = host.start(this::start);
  private final List<Long> released = new ArrayList<>();
  private long writtenIndex;
  private Runnable duringWrite = () -> {};

  @ParameterizedTest
  @ValueSource(ints = {0, 2, 20, 45})
  void eachTaskRunsOnceAndOnlyWhenTheFileHasItsCommit(int writeMillis) {
    world.runFor(Duration.ofSeconds(1));
    host.disk().setWriteCost(Duration.ofMillis(writeMillis));
    for (long next = 1; next <= 2000; next++) {
      long task = next;
      long index = 1 + task / 3;
      host.post(
          () -> {
            file.witness(List.of(new CommitPoint(0, 1, index)));
            Runnable check =
                () -> {
                  assertThat(writtenIndex).isGreaterThanOrEqualTo(index);
                  released.add(task);
                };
            if (world.chance(0.7)) {
              file.whenWrittenOnAnyThread(check);
            } else {
              file.whenWritten(check);
            }
          });
      world.runFor(Duration.ofNanos(world.random().nextLong(1L << world.random().nextInt(1, 24))));
    }
    world.runFor(Duration.ofSeconds(1));
    assertThat(released.stream().sorted())
        .isEqualTo(LongStream.rangeClosed(1, 2000).boxed().toList());
  }

  @Test
  void aDiskThatHangsHoldsNoTaskForLong() {
    world.runFor(Duration.ofSeconds(1));
    host.disk().setWriteCost(Duration.ofHours(1));
    for (long next = 1; next <= 5; next++) {
      long index = next;
      host.post(
          () -> {
            file.witness(List.of(new CommitPoint(0, 1, index)));
            file.whenWrittenOnAnyThread(() -> released.add(index));
          });
      world.await("the task", Duration.ofNanos(2 * PATIENCE_NANOS), () -> released.contains(index));
    }
  }

  @Test
  void aDiskThatIsFullSlowOrWellByTurnsLosesNoTaskAndCatchesUp() {
    world.runFor(Duration.ofSeconds(1));
    for (long next = 1; next <= 2000; next++) {
      if (world.chance(0.05)) {
        host.disk().setCapacity(world.chance(0.5) ? 0 : 1 << 20);
        host.disk().setWriteCost(Duration.ofMillis(world.pick(List.of(0, 30, 49, 70, 300))));
      }
      long index = next;
      host.post(
          () -> {
            long beganNanos = world.nowNanos();
            // Only a file that grows needs room.
            file.witness(List.of(new CommitPoint((int) index / 4, 1, index)));
            file.whenWrittenOnAnyThread(
                () -> {
                  assertThat(world.nowNanos() - beganNanos).isLessThan(4 * PATIENCE_NANOS);
                  released.add(index);
                });
          });
      world.runFor(Duration.ofNanos(world.random().nextLong(1L << world.random().nextInt(1, 27))));
    }
    host.disk().setCapacity(1 << 20);
    host.disk().setWriteCost(Duration.ofMillis(10));
    world.runFor(Duration.ofSeconds(1));
    assertThat(released.stream().sorted())
        .isEqualTo(LongStream.rangeClosed(1, 2000).boxed().toList());

    host.post(
        () -> {
          file.witness(List.of(new CommitPoint(0, 1, 5000)));
          file.whenWrittenOnAnyThread(() -> released.add(writtenIndex));
        });
    world.runFor(Duration.ofSeconds(1));
    assertThat(released).hasSize(2001).endsWith(5000L);
  }

  /** The simulator runs a job in one step, so the loop's part is played from inside the write. */
  @Test
  void aTaskThatComesDuringAWriteWaitsForTheNext() {
    world.runFor(Duration.ofSeconds(1));
    duringWrite =
        () -> {
          long index = writtenIndex + 1;
          if (index <= 10) {
            file.witness(List.of(new CommitPoint(0, 1, index)));
            file.whenWrittenOnAnyThread(() -> released.add(writtenIndex));
          }
        };
    host.post(duringWrite);
    world.runFor(Duration.ofSeconds(1));

    assertThat(released).isEqualTo(LongStream.rangeClosed(1, 10).boxed().toList());
  }

  /** With a disk that notes what was last written. */
  private WitnessFile start(NodeContext given) {
    Disk disk =
        spy(
            Disk.class,
            given.disk(),
            (_, opened) -> spy(DiskFile.class, (DiskFile) opened, this::noteWrite));
    var context =
        new NodeContext(
            given.self(),
            given.incarnation(),
            given.cluster(),
            given.loop(),
            given.network(),
            given.peers(),
            disk,
            given.store(),
            given.formats(),
            given.metrics(),
            () -> 0);
    return new WitnessFile(context, new LogClient(context));
  }

  private Object noteWrite(Object[] arguments, Object result) {
    if (arguments != null && arguments[1] instanceof byte[] bytes && bytes.length > 0) {
      var format = StoredFormat.of("skerry-witness", 1, WitnessFile.Content.class);
      writtenIndex =
          format.decode(new ByteReader(Slice.of(bytes)).readSized()).commits().getFirst().index();
      duringWrite.run();
    }
    return result;
  }

  private static <T> T spy(Class<T> type, T real, BiFunction<Object[], Object, Object> after) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (_, method, arguments) -> after.apply(arguments, method.invoke(real, arguments))));
  }
}
