package io.skerry.runtime.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.skerry.base.bytes.Slice;
import io.skerry.base.env.ObjectStore;
import io.skerry.runtime.StartupException;
import io.skerry.runtime.store.MockAws.Reply;
import io.skerry.runtime.store.MockAws.Request;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Phaser;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowingConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.ProcessCredentialsProvider;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.SdkHttpResponse;

/** What the client does when a service misbehaves in ways that MinIO does not. */
class S3FaultsTest {
  private static final Slice ABC = new Slice("-abc-".getBytes(UTF_8), 1, 3);
  private static final String MD5_OF_ABC = "kAFQmDzST7DWlj99KOF/cg==";

  static ObjectStore open(URI endpoint, Duration baseDeadline) throws IOException {
    return new S3Store(
        "s3://bucket",
        new S3Store.Service(endpoint, "us-east-1", true),
        StaticCredentialsProvider.create(AwsBasicCredentials.create("key", "secret")),
        baseDeadline);
  }

  private static ObjectStore open(MockAws s3) throws IOException {
    return open(s3.url(), Duration.ofMinutes(1));
  }

  @Test
  void aStoreThatTakesOverTwelveSecondsOverEachCallIsStillUsed() throws IOException {
    try (MockAws s3 =
        new MockAws(
            _ -> {
              new CompletableFuture<>().completeOnTimeout(null, 12_200, MILLISECONDS).join();
              return Reply.OK;
            })) {
      open(s3).put("a/key", ABC);
      assertThat(s3.requests).isNotEmpty().allMatch(put -> put.body().equals("abc"));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aSilentReadIsAskedForAgainAndEitherAnswerWillDo(int answered) throws IOException {
    var repeated = new CompletableFuture<Void>();
    var over = new CompletableFuture<Void>();
    AtomicInteger seen = new AtomicInteger();
    try (MockAws s3 =
        new MockAws(
            _ -> {
              int number = seen.incrementAndGet();
              if (number == 2) {
                repeated.complete(null);
              }
              (number == answered || number > 2 ? repeated : over).join();
              return new Reply(200, "answer " + number);
            })) {
      assertThat(open(s3).get("a/key").orElseThrow())
          .asString(UTF_8)
          .isEqualTo("answer " + answered);
    } finally {
      over.complete(null);
    }
  }

  /** Only an early repeat can answer before this deadline. */
  @Test
  void aSilentReadIsRepeatedLongBeforeAnExportWouldGiveUp() throws IOException {
    var over = new CompletableFuture<Void>();
    AtomicInteger seen = new AtomicInteger();
    try (MockAws s3 =
        new MockAws(
            _ -> {
              if (seen.incrementAndGet() == 1) {
                over.join();
              }
              return new Reply(200, "abc");
            })) {
      assertThat(open(s3.url(), Duration.ofSeconds(11)).getRange("a/key", 0, 3)).hasSize(3);
    } finally {
      over.complete(null);
    }
  }

  @Test
  void aStoreThatIsSlowForEveryReadGetsOneRepeatInTen() {
    var budget = new RepeatBudget();
    int repeats = 0;
    for (int read = 0; read < 1_000; read++) {
      repeats += budget.tryTake() ? 1 : 0;
      budget.onAnswered();
    }
    assertThat(repeats).isBetween(100, 100 + RepeatBudget.BURST);
  }

  @ParameterizedTest
  @CsvSource({
    "regions/0/1-1.data, 504, '', 1",
    "manifests/0/0/1, 502, '', 1",
    "regions/0/1-1.data, 200, '', 1",
    "regions/0/1-1.data, 503, SlowDown, 0",
    "regions/0/1-1.data, 500, InternalError, 0",
    "probes/s1, 504, '', 0"
  })
  void anUploadIsInDoubtUnlessTheServiceItselfAnswersIt(
      String key, int status, String code, int doubts) throws IOException {
    AtomicInteger seen = new AtomicInteger();
    Reply first = code.isEmpty() ? new Reply(status, "") : Reply.error(status, code);
    try (MockAws s3 = new MockAws(_ -> seen.getAndIncrement() == 0 ? first : Reply.OK)) {
      ObjectStore store = open(s3);
      store.put(key, ABC);
      assertThat(s3.requests).hasSize(2);
      assertThat(store.latePuts().unanswered()).isEqualTo(doubts);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "<html><head><title>502 Bad Gateway</title></head><body><hr>nginx</body></html>",
        "<!DOCTYPE html><html><body><code>502</code></body></html>",
        "upstream connect error or disconnect/reset before headers"
      })
  void aProxysErrorPageLeavesAnUploadInDoubt(String page) throws IOException {
    AtomicInteger seen = new AtomicInteger();
    try (MockAws s3 =
        new MockAws(_ -> seen.getAndIncrement() == 0 ? new Reply(502, page) : Reply.OK)) {
      ObjectStore store = open(s3);
      store.put("regions/0/1-1.data", ABC);
      assertThat(store.latePuts().unanswered()).isOne();
    }
  }

  @ParameterizedTest
  @CsvSource({"409, ConditionalRequestConflict", "400, BadDigest"})
  void anUploadCarriesItsChecksumAndIsSentAgainAfter(int status, String code) throws IOException {
    AtomicInteger seen = new AtomicInteger();
    try (MockAws s3 =
        new MockAws(_ -> seen.getAndIncrement() % 2 == 0 ? Reply.error(status, code) : Reply.OK)) {
      ObjectStore store = open(s3);
      assertThat(store.putIfAbsent("a/key", ABC)).isTrue();
      store.put("a/other", ABC);
      assertThat(s3.requests)
          .hasSize(4)
          .allMatch(put -> put.body().equals("abc"))
          .allMatch(put -> MD5_OF_ABC.equals(put.headers().getFirst("Content-MD5")));
    }
  }

  @Test
  void credentialsThatCannotBeRenewedFailACallAsTheStoreWould() throws IOException {
    try (MockAws s3 = new MockAws(_ -> Reply.OK)) {
      ObjectStore store =
          new S3Store(
              "s3://bucket",
              new S3Store.Service(s3.url(), "us-east-1", true),
              ProcessCredentialsProvider.builder().command(List.of("false")).build(),
              Duration.ofMinutes(1));
      assertThatIOException()
          .isThrownBy(() -> store.put("a/key", ABC))
          .withMessageContainingAll("s3://bucket/a/key", "credentials");
      assertThat(s3.requests).isEmpty();
    }
  }

  @Test
  void credentialsThatNeverComeFailACallToo() throws IOException {
    var never = new CompletableFuture<AwsBasicCredentials>();
    try (MockAws s3 = new MockAws(_ -> Reply.OK)) {
      var service = new S3Store.Service(s3.url(), "us-east-1", true);
      var asked = new AtomicInteger();
      var back = new AtomicBoolean();
      ObjectStore store =
          new S3Store(
              "s3://bucket",
              service,
              () -> {
                asked.incrementAndGet();
                return back.get() ? AwsBasicCredentials.create("key", "secret") : never.join();
              },
              Duration.ofMillis(200));
      var puts =
          Stream.generate(
                  () ->
                      CompletableFuture.supplyAsync(
                          () -> catchThrowable(() -> store.put("a/key", ABC)),
                          Thread::startVirtualThread))
              .limit(20)
              .toList();
      for (var put : puts) {
        assertThat(put).succeedsWithin(Duration.ofSeconds(60)).isInstanceOf(IOException.class);
      }
      assertThat(asked).hasValueBetween(1, 5);
      back.set(true);
      assertThat(store.get("a/key")).isPresent();
    } finally {
      never.cancel(false);
    }
  }

  @Test
  void theSdksOwnRetriesStayOn() throws IOException {
    AtomicInteger seen = new AtomicInteger();
    try (MockAws s3 =
        new MockAws(_ -> seen.getAndIncrement() == 0 ? Reply.error(503, "SlowDown") : Reply.OK)) {
      open(s3).put("a/key", ABC);
      assertThat(s3.requests).hasSize(2);
    }
  }

  @ParameterizedTest
  @CsvSource({"429, TooManyRequests", "503, SlowDown"})
  void aThrottledCallIsRepeatedUntilItsDeadline(int status, String code) throws IOException {
    AtomicInteger seen = new AtomicInteger();
    try (MockAws s3 =
        new MockAws(_ -> seen.getAndIncrement() == 4 ? Reply.OK : Reply.error(status, code))) {
      open(s3).put("a/key", ABC);
      assertThatIOException()
          .isThrownBy(() -> open(s3.url(), Duration.ofSeconds(1)).put("a/key", ABC))
          .withMessageContainingAll("s3://bucket/a/key", code);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "<Error><Code>InternalError</Code></Error>",
        "<?xml version='1.0'?>\n  <Error><Code>InternalError</Code></Error>",
        "<html><br>Please log in</html>",
        "\n\n"
      })
  void aChangeThatTheAnswerDoesNotConfirmIsSentAgainAndThenFails(String answer) throws IOException {
    List<ThrowingConsumer<ObjectStore>> changes =
        List.of(
            store -> store.put("a/key", ABC),
            store -> store.putIfAbsent("a/key", ABC),
            store -> store.delete("a/key"),
            store -> store.deleteAll(List.of("a/key")));
    for (ThrowingConsumer<ObjectStore> change : changes) {
      try (MockAws s3 = new MockAws(_ -> new Reply(200, answer))) {
        assertThatIOException()
            .isThrownBy(() -> change.acceptThrows(open(s3)))
            .withMessageContaining("s3://bucket/a/key");
        assertThat(s3.requests).hasSize(3);
      }
    }
  }

  @Test
  void anUploadIsStoredOnlyOnceItsAnswerHasAnEtagAndNoError() throws IOException {
    List<Reply> answers =
        List.of(
            new Reply(200, ""),
            new Reply(200, "<Error><Code>InternalError</Code></Error>", Reply.OK.headers()),
            Reply.OK);
    AtomicInteger seen = new AtomicInteger();
    try (MockAws s3 = new MockAws(_ -> answers.get(seen.getAndIncrement()))) {
      open(s3).put("a/key", ABC);
      assertThat(s3.requests).hasSize(3);
    }
  }

  @Test
  void aProxysErrorPageIsRetriedAFewTimesAndThenNamed() throws IOException {
    try (MockAws s3 = new MockAws(_ -> new Reply(502, "<html><br>Bad gateway</html>"))) {
      assertThatIOException()
          .isThrownBy(() -> open(s3).get("a/key"))
          .withMessageContainingAll("s3://bucket/a/key", "502");
      assertThat(s3.requests).hasSize(3);
    }
  }

  @Test
  void aLastingRefusalIsNotRetried() throws IOException {
    try (MockAws s3 = new MockAws(_ -> Reply.error(403, "AccessDenied"))) {
      assertThatIOException()
          .isThrownBy(() -> open(s3).put("a/key", ABC))
          .withMessageContaining("AccessDenied");
      assertThat(s3.requests).hasSize(1);
    }
  }

  @Test
  void aConditionalPutWhoseReplyWasLostKnowsItsOwnObject() throws IOException {
    AtomicReference<String> stored = new AtomicReference<>();
    String attempt = "x-amz-meta-attempt";
    try (MockAws s3 =
        new MockAws(
            request -> {
              if (request.method().equals("HEAD")) {
                return new Reply(200, "", Map.of(attempt, stored.get()));
              } else if (stored.compareAndSet(null, request.headers().getFirst(attempt))) {
                throw new IllegalStateException("the connection is closed with no reply");
              }
              return Reply.error(412, "PreconditionFailed");
            })) {
      ObjectStore store = open(s3);
      assertThat(store.putIfAbsent("a/key", ABC)).isTrue();
      assertThat(store.putIfAbsent("a/key", ABC)).isFalse();
      assertThat(s3.requests)
          .extracting(Request::method)
          .containsExactly("PUT", "PUT", "HEAD", "PUT", "HEAD");
    }
  }

  @Test
  void signaturesAreDatedByAServiceWhoseClockIsFarOff() throws IOException {
    S3Bucket bucket =
        new S3Bucket(
            "bucket",
            new S3Store.Service(null, "eu-west-1", false),
            StaticCredentialsProvider.create(AwsBasicCredentials.create("key", "secret")));
    bucket.adoptClock(
        SdkHttpResponse.builder().putHeader("Date", "Sat, 01 Jan 2000 00:00:01 GMT").build());
    SdkHttpRequest signed = bucket.sign(bucket.request(SdkHttpMethod.GET, "a/key").build());
    assertThat(signed.getUri()).hasToString("https://bucket.s3.eu-west-1.amazonaws.com/a/key");
    assertThat(signed.matchingHeaders("Authorization").getFirst())
        .contains("key/20000101/eu-west-1/s3/");
  }

  @ParameterizedTest
  @CsvSource({
    "s3://bucket//site, ''",
    "s3://bucket/one//site, ''",
    "s3://bucket//site, <Contents><Key>site/cluster/spec</Key></Contents>"
  })
  void aDoubledSlashThatTheServiceDoesNotListIsRefused(String location, String contents) {
    assertThatIOException()
        .isThrownBy(() -> openListing(location, contents))
        .withMessageContaining("doubled slash");
  }

  @Test
  void aStoreThatIsListedUnderADoubledSlashStillOpens() throws IOException {
    assertThat(
            openListing("s3://bucket//site", "<Contents><Key>/site/cluster/spec</Key></Contents>"))
        .containsExactly("cluster/spec");
  }

  private static List<String> openListing(String location, String contents) throws IOException {
    try (MockAws s3 =
        new MockAws(_ -> new Reply(200, "<ListBucketResult>" + contents + "</ListBucketResult>"))) {
      return new S3Store(
              location,
              new S3Store.Service(s3.url(), "us-east-1", true),
              StaticCredentialsProvider.create(AwsBasicCredentials.create("key", "secret")),
              Duration.ofMinutes(1))
          .checked()
          .list("cluster/");
    }
  }

  @Test
  void anErrorUnderStatus200IsNoEmptyListing() throws IOException {
    try (MockAws s3 = new MockAws(_ -> Reply.error(200, "InternalError"))) {
      assertThatIOException()
          .isThrownBy(() -> open(s3).list("a/"))
          .withMessageContaining("InternalError");
    }
  }

  @ParameterizedTest
  @CsvSource({"''", "<NextContinuationToken>always</NextContinuationToken>"})
  void aTruncatedListingThatCannotBeContinuedIsAnError(String token) throws IOException {
    String page =
        "<ListBucketResult><IsTruncated>true</IsTruncated><Contents><Key>a/one</Key></Contents>"
            + token
            + "</ListBucketResult>";
    try (MockAws s3 = new MockAws(_ -> new Reply(200, page))) {
      assertThatIOException()
          .isThrownBy(() -> open(s3).list("a/"))
          .withMessageContaining("s3://bucket/a/: the listing is truncated");
    }
  }

  @Test
  void anOldVersionWasDeletedWhenItsMarkerWasMadeOnWhateverPage() throws IOException {
    String entry =
        "<%1$s><Key>a/%2$s</Key><IsLatest>%3$b</IsLatest><LastModified>1970-01-01T00:00:0%4$dZ</LastModified></%1$s>";
    List<String> answers =
        List.of(
            "<VersioningConfiguration><Status>Suspended</Status></VersioningConfiguration>",
            "<ListVersionsResult><IsTruncated>true</IsTruncated><NextKeyMarker>a/2</NextKeyMarker>"
                + entry.formatted("Version", "1", false, 1)
                + entry.formatted("DeleteMarker", "1", true, 5)
                + entry.formatted("DeleteMarker", "2", true, 7)
                + "</ListVersionsResult>",
            "<ListVersionsResult>"
                + entry.formatted("Version", "2", false, 2)
                + entry.formatted("Version", "3", true, 9)
                + "</ListVersionsResult>");
    AtomicInteger seen = new AtomicInteger();
    try (MockAws s3 = new MockAws(_ -> new Reply(200, answers.get(seen.getAndIncrement())))) {
      assertThat(open(s3).oldVersions(List.of("a/")))
          .contains(new ObjectStore.OldVersions(5_000, 7_000));
    }
  }

  @Test
  void onlyABucketThatHasShownVersionsNeedsThePermissionToListThem() throws IOException {
    Reply versioned = new Reply(200, "", Map.of("ETag", "\"1\"", "x-amz-version-id", "1"));
    try (MockAws s3 =
        new MockAws(
            request ->
                request.method().equals("PUT") ? versioned : Reply.error(403, "AccessDenied"))) {
      ObjectStore store = open(s3);
      assertThat(store.oldVersions(List.of("a/"))).isEmpty();
      store.put("a/key", ABC);
      assertThatIOException()
          .isThrownBy(() -> store.oldVersions(List.of("a/")))
          .withMessageContaining("AccessDenied");
    }
  }

  @Test
  void aDeletionFailsIfOneOfItsKeysIsRefused() throws IOException {
    String result =
        "<DeleteResult><Error><Key>a/two</Key><Code>AccessDenied</Code></Error></DeleteResult>";
    try (MockAws s3 = new MockAws(_ -> new Reply(200, result))) {
      assertThatIOException()
          .isThrownBy(() -> open(s3).deleteAll(List.of("a/one", "a/two")))
          .withMessage("s3://bucket/a/two: AccessDenied");
    }
  }

  @Test
  void aServiceThatIgnoresIfNoneMatchIsRefused() throws IOException {
    try (MockAws s3 = new MockAws(_ -> Reply.OK)) {
      assertThatThrownBy(() -> StoreCheck.run(open(s3)))
          .isInstanceOf(StartupException.class)
          .hasMessageContaining("If-None-Match");
      assertThat(s3.requests).extracting(Request::method).containsExactly("PUT", "PUT", "DELETE");
    }
  }

  @ParameterizedTest
  @CsvSource({"501, <Error><Code>NotImplemented</Code></Error>", "200, <DeleteResult/>"})
  void aServiceWithoutAWorkingDeleteObjectsIsRefused(int status, String answer) throws IOException {
    AtomicInteger puts = new AtomicInteger();
    try (MockAws s3 =
        new MockAws(
            request ->
                switch (request.method()) {
                  case "PUT" ->
                      puts.getAndIncrement() == 0
                          ? Reply.OK
                          : Reply.error(412, "PreconditionFailed");
                  case "GET" -> new Reply(200, "\1");
                  case "POST" -> new Reply(status, answer);
                  default -> Reply.OK;
                })) {
      assertThatThrownBy(() -> StoreCheck.run(open(s3)))
          .isInstanceOf(StartupException.class)
          .hasMessageContaining("DeleteObjects");
      assertThat(s3.requests.getLast().method()).isEqualTo("DELETE");
      assertThat(s3.requests.getFirst().path()).startsWith("/bucket/probes/");
    }
  }

  @Test
  void burstsOfCallsReuseTheirConnections() throws Exception {
    int callers = 8;
    Phaser together = new Phaser(callers);
    try (MockAws s3 =
        new MockAws(
            _ -> {
              together.arriveAndAwaitAdvance();
              return Reply.OK;
            })) {
      ObjectStore store = open(s3);
      for (int burst = 0; burst < 3; burst++) {
        try (ExecutorService threads = Executors.newCachedThreadPool()) {
          for (int caller = 0; caller < callers; caller++) {
            var _ = threads.submit(() -> store.putIfAbsent("a/key", ABC));
          }
        }
      }
      assertThat(s3.requests).hasSize(3 * callers);
      assertThat(s3.requests.stream().map(Request::clientPort).distinct()).hasSize(callers);
    }
  }
}
