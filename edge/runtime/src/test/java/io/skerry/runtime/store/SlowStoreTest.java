package io.skerry.runtime.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.skerry.base.bytes.Slice;
import io.skerry.base.env.CallWindow;
import io.skerry.base.env.ObjectStore;
import io.skerry.base.env.StoreNeed;
import io.skerry.runtime.PrometheusMetrics;
import io.skerry.runtime.store.MockAws.Reply;
import io.skerry.runtime.store.MockAws.Request;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;

/** What the client does on a store, or a link, that is behind. */
@Timeout(120)
class SlowStoreTest {
  private static ObjectStore open(URI endpoint, Duration limit, Duration silence)
      throws IOException {
    return new S3Store(
        "s3://bucket",
        new S3Store.Service(endpoint, "us-east-1", true),
        StaticCredentialsProvider.create(AwsBasicCredentials.create("key", "secret")),
        limit,
        silence);
  }

  /** Returns once the job waits for a time, as it does for its turn. */
  private static <T> FutureTask<T> queue(Callable<T> job) throws InterruptedException {
    var task = new FutureTask<>(job);
    Thread thread = Thread.ofPlatform().daemon().start(task);
    while (thread.getState() != Thread.State.TIMED_WAITING && !task.isDone()) {
      Thread.sleep(1);
    }
    return task;
  }

  @Test
  void aPageThatTimesOutIsAskedForOnceMoreWithFewerKeys() throws IOException {
    var over = new CompletableFuture<Void>();
    String page = "<ListBucketResult><Contents><Key>a/%s</Key></Contents>%s</ListBucketResult>";
    String next = "<NextContinuationToken>%s</NextContinuationToken>";
    try (MockAws s3 =
        new MockAws(
            request -> {
              if (!request.query().contains("token")) {
                return new Reply(200, page.formatted(1, next.formatted("second")));
              } else if (!request.query().contains("max-keys=250")) {
                over.join();
              }
              return request.query().contains("second")
                  ? new Reply(200, page.formatted(2, next.formatted("third")))
                  : new Reply(200, page.formatted(3, ""));
            })) {
      assertThat(open(s3.url(), Duration.ofMinutes(1), Duration.ofSeconds(4)).list("a/"))
          .containsExactly("a/1", "a/2", "a/3");
      assertThat(s3.requests).hasSize(4);
    } finally {
      over.complete(null);
    }
  }

  @Test
  void aTransferThatKeepsMovingOutlastsItsLimit() throws Exception {
    int pieces = 40;
    byte[] piece = new byte[16 << 10];
    try (var server = new ServerSocket()) {
      server.bind(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0));
      URI url = URI.create("http://127.0.0.1:" + server.getLocalPort());
      ObjectStore store = open(url, Duration.ofSeconds(3), Duration.ofSeconds(3));
      var read = new FutureTask<>(() -> store.getRange("a/key", 0, pieces * piece.length));
      Thread.startVirtualThread(read);
      try (Socket peer = server.accept()) {
        InputStream request = peer.getInputStream();
        assertThat(request.readNBytes(3)).asString(UTF_8).isEqualTo("GET");
        String head = "HTTP/1.1 206 OK\r\nContent-Length: " + pieces * piece.length + "\r\n\r\n";
        peer.getOutputStream().write(head.getBytes(UTF_8));
        for (int sent = 0; sent < pieces; sent++) {
          Thread.sleep(150);
          peer.getOutputStream().write(piece);
        }
        assertThat(read.get()).hasSize(pieces * piece.length);
      }
    }
  }

  @Test
  void aManifestPassesTheSpareCallsThatWaitForTheWindow() throws Exception {
    var over = new CompletableFuture<Void>();
    try (MockAws s3 =
        new MockAws(
            request -> {
              if (request.path().contains("file")) {
                over.join();
              }
              return Reply.OK;
            })) {
      ObjectStore store = open(s3.url(), Duration.ofMinutes(1), Duration.ofMinutes(1));
      List<FutureTask<Boolean>> spare =
          IntStream.range(0, 200)
              .mapToObj(
                  number ->
                      new FutureTask<>(
                          StoreNeed.SPARE.of(
                              () -> store.putIfAbsent("file/" + number, Slice.EMPTY))))
              .toList();
      spare.forEach(Thread::startVirtualThread);
      while (s3.requests.size() <= CallWindow.USUAL) {
        Thread.sleep(10);
      }
      StoreNeed.MANIFEST.run(() -> store.getAll(List.of("manifests/1")));
      assertThat(s3.requests.stream().map(Request::path).toList().indexOf("/bucket/manifests/1"))
          .isBetween(CallWindow.USUAL, 2 * CallWindow.USUAL);
      over.complete(null);
      for (var put : spare) {
        assertThat(put.get()).isTrue();
      }
    } finally {
      over.complete(null);
    }
  }

  @Test
  void aKeyThatIsRefusedAgainAndAgainLeavesOthersTheirPlaces() throws Exception {
    int others = CallWindow.USUAL / 2;
    var refusals = new AtomicInteger();
    var arrived = new CountDownLatch(others);
    var over = new CompletableFuture<Void>();
    try (MockAws s3 =
        new MockAws(
            request -> {
              if (request.path().contains("hot")) {
                return refusals.incrementAndGet() <= 4 ? new Reply(429, "") : new Reply(403, "");
              }
              arrived.countDown();
              over.join();
              return Reply.OK;
            })) {
      ObjectStore store = open(s3.url(), Duration.ofMinutes(1), Duration.ofMinutes(1));
      assertThatIOException().isThrownBy(() -> store.put("hot/key", Slice.EMPTY));
      for (int other = 0; other < others; other++) {
        String key = "file/" + other;
        Thread.startVirtualThread(new FutureTask<>(() -> store.putIfAbsent(key, Slice.EMPTY)));
      }
      // A full window lets one more call go each second.
      assertThat(arrived.await(others / 2, SECONDS)).isTrue();
    } finally {
      over.complete(null);
    }
  }

  @Test
  void aSmallPutDoesNotWaitForALargeOneUnderAnUploadLimit() throws Exception {
    try (MockAws s3 = new MockAws(_ -> Reply.OK)) {
      ObjectStore plain = open(s3.url(), Duration.ofMinutes(1), Duration.ofMinutes(1));
      plain.put("a/warm", Slice.EMPTY);
      ObjectStore store = new MeteredStore(plain, 1000, new PrometheusMetrics());
      var large = queue(() -> store.putIfAbsent("a/large", Slice.of(new byte[60_000])));
      var small = queue(() -> store.putIfAbsent("a/small", Slice.of(new byte[100])));
      assertThat(small).succeedsWithin(Duration.ofSeconds(30));
      assertThat(large).isNotDone();
    }
  }
}
