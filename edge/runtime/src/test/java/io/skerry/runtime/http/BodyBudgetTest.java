package io.skerry.runtime.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BodyBudgetTest {
  private static final int KIB = 1 << 10;
  private static final int BUDGET = 256 * KIB;
  private static final int LARGE = 20 * KIB;
  private static final int STEP = 256;

  /** A sender, which begins again when it has ended or been refused. */
  private static final class Upload {
    private final BodyBudget budget;
    private final int length;
    private final boolean announced;
    private BodyBuffer body;
    private int sent;
    int ended;
    int refused;

    Upload(BodyBudget budget, int length, boolean announced) {
      this.budget = budget;
      this.length = length;
      this.announced = announced;
      body = newBody();
    }

    private BodyBuffer newBody() {
      return new BodyBuffer(budget, announced ? length : 32 * KIB, announced, () -> {});
    }

    void send(int bytes) {
      try {
        body.append(Unpooled.wrappedBuffer(new byte[bytes]));
        sent += bytes;
        if (sent < length) {
          return;
        }
        assertThat(body.end(Unpooled.EMPTY_BUFFER).length()).isEqualTo(length);
        ended++;
      } catch (HttpException refusal) {
        assertThat(refusal.status()).isEqualTo(503);
        refused++;
      }
      body.release();
      body = newBody();
      sent = 0;
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void largeBodiesEndBesideEachOtherAndNoSmallOneIsRefused(boolean announced) {
    // Every body is old, as on a slow link or a starved machine.
    var budget = new BodyBudget(BUDGET, Duration.ofSeconds(-1));
    List<Upload> large =
        Stream.generate(() -> new Upload(budget, LARGE, announced)).limit(60).toList();
    var small = new Upload(budget, 30, announced);
    var random = new SplittableRandom(1);

    for (int round = 0; round < 10 * LARGE / STEP; round++) {
      random.ints(large.size(), 0, large.size()).forEach(index -> large.get(index).send(STEP));
      small.send(1);
      assertThat(budget.usedBytes()).isLessThanOrEqualTo(BUDGET);
    }

    assertThat(small.refused).isZero();
    assertThat(large.stream().mapToInt(upload -> upload.ended).sum())
        .isGreaterThan(10 * BUDGET / LARGE / 2);
  }

  @Test
  void bodiesThatStoppedShortOfTheirEndGiveWayToALargeOne() throws InterruptedException {
    var budget = new BodyBudget(BUDGET, Duration.ofMillis(20));
    for (int count = 0; count < 12; count++) {
      new Upload(budget, LARGE, true).send(LARGE - 1);
    }
    var prompt = new Upload(budget, 30 * KIB, true);

    while (prompt.ended == 0) {
      assertThat(prompt.refused).isLessThan(1_000);
      Thread.sleep(5);
      prompt.send(15 * KIB);
    }
  }

  @Test
  void smallBodiesPassWhileOtherThreadsFillTheBudget() throws Exception {
    var budget = new BodyBudget(BUDGET, Duration.ofHours(1));
    var small = new Upload(budget, 30, true);
    List<Upload> large = Stream.generate(() -> new Upload(budget, LARGE, true)).limit(60).toList();

    try (var threads = Executors.newFixedThreadPool(3)) {
      List<Future<?>> floods = new ArrayList<>();
      for (int thread = 0; thread < 3; thread++) {
        var turns = new SplittableRandom(thread).ints(50_000, 20 * thread, 20 * thread + 20);
        floods.add(threads.submit(() -> turns.forEach(index -> large.get(index).send(STEP))));
      }
      while (!floods.stream().allMatch(Future::isDone)) {
        small.send(15);
        small.send(15);
      }
      for (Future<?> flood : floods) {
        flood.get();
      }
    }

    assertThat(small.refused).isZero();
    large.forEach(upload -> upload.body.release());
    assertThat(budget.usedBytes()).isZero();
  }
}
