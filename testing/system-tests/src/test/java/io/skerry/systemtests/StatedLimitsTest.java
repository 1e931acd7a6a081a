package io.skerry.systemtests;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.bench.check.ExportReader;
import io.skerry.systemtests.LimitRequests.Ask;
import io.skerry.systemtests.LimitRequests.Limit;
import io.skerry.systemtests.harness.Await;
import io.skerry.systemtests.harness.Background;
import io.skerry.systemtests.harness.LocalCluster;
import io.skerry.systemtests.harness.NodeProcess;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Requests at and just past the manual's limits, alone and many at once, on nodes with default
 * heaps, beside a small writer and reader. Like any client it repeats what gets 503. Only a large
 * write that is within its limits may get 504, since a busy machine can take 22 s over it.
 */
class StatedLimitsTest {
  private static final long SEED = 1;
  private static final int AT_ONCE = 12;
  private static final int LARGE = 1 << 20;
  private static final HttpClient HTTP =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  /** The id is the value of the label {@code id} in all that the request writes. */
  private record Try(Limit limit, boolean past, String id) {}

  @TempDir private Path dir;

  private final Map<String, Integer> expectedPoints = new ConcurrentHashMap<>();
  private final AtomicInteger smallWrites = new AtomicInteger();
  private final AtomicBoolean over = new AtomicBoolean();

  @Test
  void noNodeExitsAndAllThatWasTakenIsKept() throws Exception {
    String options = "--storage 2 --controllers 1 --regions 2 --deletion-delay 1s";
    try (LocalCluster cluster = LocalCluster.start(dir, options)) {
      Future<Boolean> small = Background.call(() -> writeAndReadSmall(cluster));
      for (Try alone : tries('a')) {
        run(cluster, alone);
      }
      flush(cluster);
      List<Try> together = new ArrayList<>(tries('b'));
      together.addAll(tries('c'));
      Collections.shuffle(together, new Random(SEED));
      Background.share(AT_ONCE, together.size(), at -> run(cluster, together.get((int) at)));
      over.set(true);
      small.get();
      assertKept(cluster);

      flush(cluster);
      assertKept(cluster);
      Set<Path> flushed = dataFiles(cluster);
      // Files of such unlike sizes are merged only for a purge.
      for (String call : List.of("delete_series?match=spare_v", "clean_tombstones")) {
        assertThat(send(cluster, Ask.of("/api/v1/admin/tsdb/" + call, "", 0)).statusCode())
            .isEqualTo(204);
      }
      assertThat(flushed).anyMatch(Files::notExists);
      assertKept(cluster);
      assertThat(cluster.nodes()).allMatch(NodeProcess::isAlive);

      cluster.killAll();
      cluster.reopen();
      assertKept(cluster);
      assertThat(cluster.nodes()).allMatch(NodeProcess::isAlive);
    } finally {
      over.set(true);
    }
  }

  private static List<Try> tries(char round) {
    List<Try> tries = new ArrayList<>();
    for (Limit limit : LimitRequests.ALL) {
      for (boolean past : List.of(false, true)) {
        tries.add(new Try(limit, past, "%c%03d".formatted(round, tries.size())));
      }
    }
    return tries;
  }

  private void run(LocalCluster cluster, Try one) throws InterruptedException {
    Limit limit = one.limit();
    Ask ask = limit.ask().apply(one.id(), one.past() ? limit.past() : limit.at());
    HttpResponse<String> answer =
        send(cluster, ask, !one.past() && ask.points() > 0 && ask.body().length > LARGE);
    String what = limit.name() + (one.past() ? ", past: " : ", at: ") + answer.body();
    what = what.substring(0, Math.min(what.length(), 500));
    if (one.past()) {
      assertThat(answer.statusCode()).as("%s", what).isEqualTo(limit.refusal());
    } else {
      assertThat(answer.statusCode()).as("%s", what).isIn(200, 204);
    }
    if (ask.points() > 0) {
      expectedPoints.put(one.id(), one.past() ? 0 : ask.points());
    }
  }

  private boolean writeAndReadSmall(LocalCluster cluster) throws InterruptedException {
    do {
      int value = writeSmall(cluster);
      String read = "/api/v1/query?query=small_v&time=" + (LimitRequests.SECOND + value);
      assertThat(send(cluster, Ask.of(read, "", 0)).body()).contains(",\"" + value + "\"]");
      Thread.sleep(50);
    } while (!over.get());
    return true;
  }

  private int writeSmall(LocalCluster cluster) throws InterruptedException {
    int value = smallWrites.incrementAndGet();
    String line = "small,id=small v=" + value + " " + (LimitRequests.SECOND + value);
    assertThat(send(cluster, Ask.of("/write?precision=s", line, 1)).statusCode()).isEqualTo(204);
    expectedPoints.put("small", value);
    return value;
  }

  private static HttpResponse<String> send(LocalCluster cluster, Ask ask)
      throws InterruptedException {
    return send(cluster, ask, false);
  }

  private static HttpResponse<String> send(LocalCluster cluster, Ask ask, boolean mayBeInDoubt)
      throws InterruptedException {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(cluster.url().resolve(ask.target()))
            .POST(HttpRequest.BodyPublishers.ofByteArray(ask.body()));
    ask.headers().forEach(request::header);
    AtomicReference<HttpResponse<String>> answer = new AtomicReference<>();
    Await.until(
        "an answer that is final",
        () -> {
          assertThat(cluster.nodes()).allMatch(NodeProcess::isAlive);
          answer.set(HTTP.send(request.build(), HttpResponse.BodyHandlers.ofString(UTF_8)));
          int status = answer.get().statusCode();
          return status != 503 && !(status == 504 && mayBeInDoubt);
        });
    return answer.get();
  }

  /** Each region's file also gets some series that can be erased. */
  private static void flush(LocalCluster cluster) throws InterruptedException {
    String spare =
        IntStream.range(0, 20).mapToObj(n -> "spare,n=" + n + " v=1\n").collect(joining());
    assertThat(send(cluster, Ask.of("/write", spare, 0)).statusCode()).isEqualTo(204);
    Await.until("all is flushed", () -> cluster.client().post("/admin/flush") != null);
  }

  /** Only an export that fails is repeated, not one that is short. */
  private void assertKept(LocalCluster cluster) throws InterruptedException {
    Await.until(
        "an export is whole",
        () -> {
          Map<String, Integer> found = new ConcurrentHashMap<>();
          expectedPoints.keySet().forEach(id -> found.put(id, 0));
          try (ExportReader export = cluster.export("{id!=\"\"}")) {
            while (export.next()) {
              found.merge(export.labels().get("id"), export.size(), Integer::sum);
            }
          }
          assertThat(found).containsExactlyInAnyOrderEntriesOf(expectedPoints);
          return true;
        });
  }

  private static Set<Path> dataFiles(LocalCluster cluster) throws IOException {
    List<Path> files = new ArrayList<>();
    for (int region = 0; region < 2; region++) {
      try (Stream<Path> all = Files.list(cluster.dataDir().resolve("store/regions/" + region))) {
        all.filter(file -> file.toString().endsWith(".data")).forEach(files::add);
      }
    }
    return Set.copyOf(files);
  }
}
