package io.skerry.api.write;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.bytes.Slice;
import io.skerry.gateway.Saturation;
import io.skerry.gateway.Saturation.Unwanted;
import io.skerry.ingest.WriteParser;
import io.skerry.ingest.request.Precision;
import io.skerry.ingest.request.RequestLabels;
import io.skerry.rows.Partitioner;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class ParsersTest {
  private static final int ORDINARY_BYTES = 100_000;

  private final Handover handover = new Handover(1000);
  private final Parsers parsers =
      new Parsers(new Partitioner(1, List.of()), 1 << 20, handover, _ -> true);

  private final Set<Thread> threads = ConcurrentHashMap.newKeySet();

  /** Completes with the handover's state when the request was parsed, or with "refused". */
  private CompletableFuture<String> submit(int bytes, Duration age) {
    return submit(bytes, age, false);
  }

  private CompletableFuture<String> submit(int bytes, Duration age, boolean backFill) {
    var outcome = new CompletableFuture<String>();
    Parsers.Job job =
        new Parsers.Job() {
          @Override
          public void parse(WriteParser parser, Slice body) {
            threads.add(Thread.currentThread());
            outcome.complete(handover.isLong() ? "long" : "short");
          }

          @Override
          public void refuse(String cause) {
            outcome.complete("refused");
          }

          @Override
          public boolean isBackFill(Slice body) {
            return backFill;
          }

          @Override
          public String kind() {
            return "any";
          }
        };
    parsers.submit(job, Slice.of(new byte[bytes]), bytes, System.nanoTime() - age.toNanos());
    return outcome;
  }

  /** Tells on which thread its work came to an end. */
  private static Parsers.Job jobOf(
      String kind, CompletableFuture<Thread> thread, Consumer<WriteParser> work) {
    return new Parsers.Job() {
      @Override
      public void parse(WriteParser parser, Slice body) {
        work.accept(parser);
        thread.complete(Thread.currentThread());
      }

      @Override
      public void refuse(String cause) {
        thread.completeExceptionally(new AssertionError(cause));
      }

      @Override
      public boolean isBackFill(Slice body) {
        return false;
      }

      @Override
      public String kind() {
        return kind;
      }
    };
  }

  /** Returns whether the request was parsed on the thread that submitted it. */
  private boolean parsedInPlace(String kind, Duration parsing) throws Exception {
    var thread = new CompletableFuture<Thread>();
    Parsers.Job job =
        jobOf(
            kind,
            thread,
            _ -> {
              for (long end = System.nanoTime() + parsing.toNanos(); System.nanoTime() < end; ) {
                LockSupport.parkNanos(end - System.nanoTime());
              }
            });
    long arrived = System.nanoTime() + Duration.ofHours(1).toNanos();
    parsers.submit(job, Slice.of(new byte[ORDINARY_BYTES]), ORDINARY_BYTES, arrived);
    return thread.get().equals(Thread.currentThread());
  }

  @Test
  void aTinyBodyThatProvesSlowLeavesItsHttpThread() throws Exception {
    Thread http = Thread.currentThread();
    Slice badLines = Slice.of("x\n".repeat(5000).getBytes(UTF_8));
    var thread = new CompletableFuture<Thread>();
    Parsers.Job job =
        jobOf(
            "slow",
            thread,
            parser -> {
              long end = System.nanoTime() + Duration.ofSeconds(5).toNanos();
              while (Thread.currentThread().equals(http) && System.nanoTime() < end) {
                parser.lineProtocol(badLines, false, Precision.NANOSECONDS, RequestLabels.NONE, 1);
              }
            });
    parsers.submit(job, badLines, 1, System.nanoTime() + Duration.ofHours(1).toNanos());
    assertThat(thread.get()).isNotEqualTo(http);
  }

  @Test
  void aSmallBufferHasFewParsersHoweverManyCoresThereAre() {
    for (int request = 0; request < 8; request++) {
      submit(2 << 20, Duration.ofHours(-1), true).join();
    }
    threads.remove(Thread.currentThread());
    assertThat(threads).hasSizeBetween(1, 2);
  }

  @Test
  void aKindOfRequestStaysOffTheHttpThreadUntilItHasProvedQuick() throws Exception {
    for (int request = 0; request < 3; request++) {
      assertThat(parsedInPlace("a", Duration.ofMillis(30))).isFalse();
    }
    while (!parsedInPlace("a", Duration.ZERO)) {
      Thread.sleep(1);
    }
    assertThat(parsedInPlace("b", Duration.ZERO)).isFalse();
  }

  @Test
  void whileTheLoopIsBehindOnlySmallRequestsAreParsed() throws Exception {
    handover.add(800, 1);
    // One that arrives in the future cannot run out of time on a slow machine.
    var waiting = submit(ORDINARY_BYTES, Duration.ofHours(-1));
    assertThat(submit(10, Duration.ofHours(-1))).isCompletedWithValue("long");
    handover.clear();
    assertThat(waiting.get()).isEqualTo("short");
  }

  @Test
  void aBacklogStaysUnparsedWhileTheLoopHasRowsForTwoTicks() throws Exception {
    int half = (int) Saturation.ENOUGH_ROWS / 2;
    handover.add(1, half);
    assertThat(submit(ORDINARY_BYTES, Duration.ofHours(-1)).get()).isEqualTo("short");

    handover.setSaturation(new Saturation(Unwanted.NONE, half));
    var waiting = submit(ORDINARY_BYTES, Duration.ofHours(-1));
    assertThat(submit(10, Duration.ofHours(-1))).isCompletedWithValue("long");
    assertThat(waiting).isNotDone();

    handover.clear();
    assertThat(waiting.get()).isEqualTo("short");
  }

  @Test
  void readsHearOfRefusedLiveWritesButNotOfBackFill() throws Exception {
    assertThat(submit(ORDINARY_BYTES, Duration.ofSeconds(3), true).get()).isEqualTo("refused");
    assertThat(parsers.refusesLiveWrites()).isFalse();
    assertThat(submit(ORDINARY_BYTES, Duration.ofSeconds(3)).get()).isEqualTo("refused");
    assertThat(parsers.refusesLiveWrites()).isTrue();
  }

  @Test
  void aSmallRequestOfAnUnprovedKindDoesNotWaitForTheLoop() {
    handover.add(800, 1);
    assertThat(submit(50_000, Duration.ofHours(-1))).isCompletedWithValue("long");
  }

  @Test
  void parsingResumesWhenTheGatewayIsNoLongerSaturated() throws Exception {
    handover.setSaturation(new Saturation(Unwanted.ALL, 0));
    var waiting = submit(ORDINARY_BYTES, Duration.ofHours(-1));
    handover.clear();
    assertThat(handover.isLong()).isTrue();
    handover.setSaturation(Saturation.NONE);
    assertThat(waiting.get()).isEqualTo("short");
  }

  @Test
  void liveWritesPassBackFillThatHasFilledItsQueueAndEveryThread() throws Exception {
    handover.setSaturation(new Saturation(Unwanted.BACK_FILL, 0));
    var backFill =
        Stream.generate(() -> submit(20_000, Duration.ofHours(-1), true)).limit(100).toList();
    assertThat(backFill.getLast().get()).isEqualTo("refused");
    assertThat(submit(ORDINARY_BYTES, Duration.ofHours(-1)).get()).isEqualTo("short");
    assertThat(backFill.getFirst()).isNotDone();

    handover.setSaturation(Saturation.NONE);
    assertThat(backFill.getFirst().get()).isEqualTo("short");
  }

  /** Under a lasting overload the loop always has some rows queued. */
  @ParameterizedTest
  @ValueSource(longs = {0, Saturation.ENOUGH_ROWS / 2})
  void queuedBackFillGetsOneTurnInNine(long queuedRows) throws Exception {
    handover.setSaturation(new Saturation(Unwanted.NONE, queuedRows));
    var queue = new ParseQueue(1 << 20, handover);
    long arrived = System.nanoTime() + Duration.ofHours(1).toNanos();
    for (int request = 0; request < 200; request++) {
      queue.offer(new ParseQueue.Entry(null, Slice.EMPTY, 8_000, arrived, request < 100));
    }
    var order = new StringBuilder();
    for (int turn = 0; turn < 20; turn++) {
      order.append(queue.take().backFill() ? 'B' : 'l');
    }
    assertThat(order).hasToString("llllllllBllllllllBll");
  }

  @Test
  void parsingEndsOnceTheRequestIsTooOldToBeAdmitted() throws Exception {
    var outcome = new CompletableFuture<String>();
    long arrived = System.nanoTime();
    Parsers.Job job =
        new Parsers.Job() {
          @Override
          public void parse(WriteParser parser, Slice body) {
            for (long end = arrived + 4_000_000_000L; System.nanoTime() - end < 0; ) {
              LockSupport.parkNanos(end - System.nanoTime());
            }
            parser.jsonLines(body, false, Precision.MILLISECONDS, RequestLabels.NONE);
            outcome.complete("parsed");
          }

          @Override
          public void refuse(String cause) {
            outcome.complete("refused");
          }

          @Override
          public boolean isBackFill(Slice body) {
            return false;
          }

          @Override
          public String kind() {
            return "any";
          }
        };
    Slice blankLines = Slice.of("\n".repeat(ORDINARY_BYTES).getBytes(UTF_8));
    parsers.submit(job, blankLines, ORDINARY_BYTES, arrived);
    assertThat(outcome.get()).isEqualTo("refused");
  }

  @Test
  void aRequestThatOutwaitsTheLoopIsRefusedUnparsed() throws Exception {
    handover.add(1000, 1);
    assertThat(submit(ORDINARY_BYTES, Duration.ofMillis(1900)).get()).isEqualTo("refused");
    assertThat(submit(10, Duration.ofMillis(1900)).get()).isEqualTo("refused");
  }
}
