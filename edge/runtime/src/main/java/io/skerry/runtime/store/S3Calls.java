package io.skerry.runtime.store;

import io.skerry.base.bytes.Slice;
import io.skerry.base.env.CallWindow;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.net.ConnectException;
import java.net.NoRouteToHostException;
import java.net.URI;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.awscore.exception.AwsErrorDetails;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.http.ExecutableHttpRequest;
import software.amazon.awssdk.http.HttpExecuteRequest;
import software.amazon.awssdk.http.HttpExecuteResponse;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.SdkHttpResponse;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.http.apache5.ProxyConfiguration;
import software.amazon.awssdk.protocols.query.unmarshall.XmlDomParser;
import software.amazon.awssdk.protocols.query.unmarshall.XmlElement;
import software.amazon.awssdk.retries.api.AcquireInitialTokenRequest;
import software.amazon.awssdk.retries.api.BackoffStrategy;
import software.amazon.awssdk.retries.api.RefreshRetryTokenRequest;
import software.amazon.awssdk.retries.api.RefreshRetryTokenResponse;
import software.amazon.awssdk.retries.api.RetryStrategy;
import software.amazon.awssdk.retries.api.RetryToken;
import software.amazon.awssdk.retries.api.TokenAcquisitionFailedException;
import software.amazon.awssdk.services.s3.model.S3Exception;

/**
 * Sends requests to S3, each with the SDK's retries. Every attempt takes a turn in one window.
 *
 * <p>It joins the SDK's signer, retry rules and HTTP client without the SDK's {@code S3Client}. A
 * node calls too seldom for that one's long pipeline to get compiled. The HTTP client is Apache's,
 * because the JDK's cannot abort a stalled TLS write. See journal/s3-client.md for both.
 */
final class S3Calls {
  /** {@code request} is the one that was answered, which may ask for a shorter page. */
  record Reply(SdkHttpRequest request, SdkHttpResponse head, byte[] body) {
    /** Empty if the body is not XML, as a proxy's page is not. */
    XmlElement xml() {
      try {
        return XmlDomParser.parse(new ByteArrayInputStream(body));
      } catch (SdkException _) {
        return XmlElement.empty();
      }
    }
  }

  private static final int MAX_CONNECTIONS = 256;

  /** Only a backstop: a {@link Transfer} ends a silence sooner. */
  private static final Duration SOCKET_TIMEOUT = Duration.ofMinutes(2);

  /** A refusal comes at once, so even a window of one would send hundreds of calls a second. */
  private static final Duration TURN_OF_REFUSED = Duration.ofMillis(50);

  private static final int PAGE_KEYS = 1000;

  /** A clash with another conditional write, and an upload that was damaged on its way. */
  private static final Set<String> PASSING_ERRORS =
      Set.of("ConditionalRequestConflict", "BadDigest");

  private static final ScheduledThreadPoolExecutor ALARMS =
      new ScheduledThreadPoolExecutor(
          1, Thread.ofPlatform().name("s3-deadline").daemon().factory());

  static {
    ALARMS.setRemoveOnCancelPolicy(true);
    // The thread is woken for each alarm that becomes its earliest, so there is always an earlier.
    var _ = ALARMS.scheduleWithFixedDelay(() -> {}, 0, 10, TimeUnit.SECONDS);
  }

  /** The circuit breaker is off because first attempts, which would refill it, take no token. */
  private static final RetryStrategy RETRIES =
      AwsRetryStrategy.standardRetryStrategy().toBuilder()
          .retryOnException(S3Calls::isPassing)
          .circuitBreakerEnabled(false)
          .build();

  /** A service that asks for fewer calls is working, so a throttled call has no count of tries. */
  private static final BackoffStrategy THROTTLED =
      BackoffStrategy.exponentialDelayHalfJitter(Duration.ofMillis(50), Duration.ofSeconds(1));

  private final S3Bucket bucket;
  private final SdkHttpClient forFirstAttempts;

  /** A pool of its own, since the first one's other connections may be dead too. */
  private final SdkHttpClient forRetries;

  private final Optional<URI> proxy;
  private final RepeatBudget repeats = new RepeatBudget();
  private final Turns turns = new Turns();
  private final Duration silenceMax;

  S3Calls(S3Bucket bucket, Duration silenceMax) {
    this.silenceMax = silenceMax;
    this.bucket = bucket;
    SdkHttpRequest any = bucket.request(SdkHttpMethod.GET).build();
    proxy = new ProxyVariables(System.getenv()).proxyFor(any.protocol(), any.host(), any.port());
    forFirstAttempts = client(proxy);
    forRetries = client(proxy);
  }

  Turns turns() {
    return turns;
  }

  /** To follow the text of a failure, since a proxy's refusal looks like the service's own. */
  String noteOfProxy() {
    return proxy
        .map(uri -> " (through the proxy " + uri.getHost() + ":" + uri.getPort() + ")")
        .orElse("");
  }

  private static ProxyConfiguration configurationOf(Optional<URI> proxy) {
    ProxyConfiguration.Builder settings =
        ProxyConfiguration.builder().useEnvironmentVariableValues(false);
    proxy.ifPresent(
        uri -> {
          settings
              .useSystemPropertyValues(false)
              .endpoint(URI.create(uri.getScheme() + "://" + uri.getHost() + ":" + uri.getPort()));
          if (uri.getUserInfo() != null) {
            String[] login = uri.getUserInfo().split(":", 2);
            settings.username(login[0]).password(login.length == 2 ? login[1] : "");
          }
        });
    return settings.build();
  }

  private static SdkHttpClient client(Optional<URI> proxy) {
    Apache5HttpClient.Builder client =
        Apache5HttpClient.builder()
            .proxyConfiguration(configurationOf(proxy))
            .maxConnections(MAX_CONNECTIONS)
            .expectContinueEnabled(false)
            .connectionTimeout(Duration.ofSeconds(2))
            .socketTimeout(SOCKET_TIMEOUT);
    AwsSettings.authorities().ifPresent(roots -> client.tlsTrustManagersProvider(() -> roots));
    return client.build();
  }

  Reply send(SdkHttpRequest request, Slice body, Duration limit) throws IOException {
    return send(request, body, limit, () -> {});
  }

  /**
   * Returns a successful reply.
   *
   * @param limit for all attempts, without the time in which they move bytes, or queue here for a
   *     store that answers
   * @param onUnanswered called for each failed attempt that the service may yet carry out
   * @throws S3Exception if the service refuses
   * @throws InterruptedIOException if the time runs out
   */
  Reply send(SdkHttpRequest request, Slice body, Duration limit, Runnable onUnanswered)
      throws IOException {
    long deadlineNanos = System.nanoTime() + limit.toNanos();
    Duration patience = limit.compareTo(silenceMax) < 0 ? limit : silenceMax;
    RetryToken token = null;
    boolean refused = false;
    for (int attempts = 1; ; attempts++) {
      // Signed before its turn, since credentials that are slow say nothing about the store.
      Attempt attempt = null;
      try {
        attempt =
            new Attempt(token == null ? forFirstAttempts : forRetries, request, body, patience);
        return attempt.runInTurn(deadlineNanos, token == null && isHedged(request), refused);
      } catch (IOException | SdkException failure) {
        if (attempt != null && !attempt.sent) {
          throw failure;
        } else if (isUnanswered(failure)) {
          onUnanswered.run();
        }
        if (failure instanceof Transfer.StalledException && isListing(request)) {
          request = withShorterPage(request);
        }
        deadlineNanos += attempt == null ? 0 : attempt.queuedNanos + attempt.transfer.movingNanos();
        long leftNanos = deadlineNanos - System.nanoTime();
        if (leftNanos <= 0) {
          throw interrupted("no progress within " + limit.toMillis() + " ms", failure);
        } else if (failure instanceof S3Exception refusal && refusal.isThrottlingException()) {
          long restNanos = THROTTLED.computeDelay(attempts + 1).toNanos();
          if (restNanos > leftNanos / 2) {
            throw failure;
          }
          refused = true;
          rest(restNanos);
          continue;
        }
        token = awaitRetry(token, failure, deadlineNanos);
        if (token == null) {
          throw failure;
        }
      }
    }
  }

  /** A request that found no connection was never sent, but a proxy's 5xx says nothing of it. */
  private static boolean isUnanswered(Exception failure) {
    return switch (failure) {
      case S3Exception refusal ->
          refusal.statusCode() >= 500 && refusal.awsErrorDetails().errorCode().isEmpty();
      case ConnectException _, NoRouteToHostException _, UnknownHostException _ -> false;
      default -> failure instanceof IOException;
    };
  }

  private static boolean isListing(SdkHttpRequest request) {
    return request.firstMatchingRawQueryParameter("prefix").isPresent();
  }

  /** A listing that is silent is most likely at work, and costs the store as much as many reads. */
  private static boolean isHedged(SdkHttpRequest request) {
    return request.method() == SdkHttpMethod.GET && !isListing(request);
  }

  private static SdkHttpRequest withShorterPage(SdkHttpRequest listing) {
    int keys =
        listing.firstMatchingRawQueryParameter("max-keys").map(Integer::parseInt).orElse(PAGE_KEYS);
    return listing.toBuilder()
        .putRawQueryParameter("max-keys", Integer.toString(Math.ceilDiv(keys, 4)))
        .build();
  }

  /** One sending of a request. */
  private final class Attempt {
    private final SdkHttpRequest request;
    private final Duration patience;
    private final Transfer transfer;
    private final ExecutableHttpRequest exchange;

    /** How long it waited for its turn while the store answered others. */
    private long queuedNanos;

    private boolean sent;

    Attempt(SdkHttpClient http, SdkHttpRequest request, Slice body, Duration patience)
        throws IOException {
      this.request = request;
      this.patience = patience;
      Transfer watched = new Transfer(patience, ALARMS);
      transfer = watched;
      HttpExecuteRequest.Builder signed =
          HttpExecuteRequest.builder().request(bucket.sign(request));
      if (body.length() > 0) {
        signed.contentStreamProvider(
            () ->
                watched.watch(
                    new ByteArrayInputStream(body.array(), body.offset(), body.length()), true));
      }
      exchange = http.prepareRequest(signed.build());
    }

    Reply runInTurn(long deadlineNanos, boolean hedged, boolean refusedBefore) throws IOException {
      long askedNanos = System.nanoTime();
      CallWindow.Call turn = turns.await(deadlineNanos - askedNanos);
      queuedNanos = Math.max(0, System.nanoTime() - askedNanos - turns.silentNanos());
      sent = true;
      Hedge<Reply> hedge = hedged ? hedge(turn) : null;
      try (hedge) {
        try {
          return runAndReport(turn, refusedBefore);
        } catch (IOException failure) {
          if (hedge == null) {
            throw failure;
          }
          return hedge.awaitAnswer().orElseThrow(() -> failure);
        }
      } finally {
        turns.tell(turn::leave);
      }
    }

    private Hedge<Reply> hedge(CallWindow.Call turn) {
      Callable<Reply> repeat = () -> new Attempt(forRetries, request, Slice.EMPTY, patience).run();
      LongSupplier silence = () -> turns.seemsQueued(turn) ? 0 : transfer.silentNanos();
      return new Hedge<>(exchange, silence, repeat, repeats, ALARMS);
    }

    private Reply runAndReport(CallWindow.Call turn, boolean refusedBefore) throws IOException {
      try {
        Reply reply = run();
        turns.tell(now -> turn.onAnswered(transfer.delayNanos(), now));
        return reply;
      } catch (Transfer.StalledException stalled) {
        turns.tell(now -> turn.onTimedOut(transfer.delayNanos(), now));
        throw stalled;
      } catch (S3Exception refusal) {
        if (refusal.isThrottlingException()) {
          rest(TURN_OF_REFUSED.toNanos());
          turns.tell(now -> turn.onRefused(refusedBefore, now));
        } else if (refusal.statusCode() < 500) {
          turns.tell(now -> turn.onAnswered(transfer.delayNanos(), now));
        }
        throw refusal;
      }
    }

    private Reply run() throws IOException {
      Reply reply;
      transfer.begin(exchange);
      try {
        HttpExecuteResponse response = exchange.call();
        transfer.onAnswered();
        repeats.onAnswered();
        try (InputStream content = response.responseBody().orElse(null)) {
          byte[] body =
              content == null ? new byte[0] : transfer.watch(content, false).readAllBytes();
          reply = new Reply(request, response.httpResponse(), body);
        }
      } catch (IOException failure) {
        throw transfer.explain(failure);
      } catch (IllegalStateException aborted) {
        // Apache's way to say that the alarm came while it was between steps.
        throw transfer.explain(new IOException(aborted));
      } finally {
        transfer.end();
      }
      if (!reply.head.isSuccessful()) {
        throw refusal(reply);
      } else if (!confirms(reply, request.method())) {
        throw new IOException(
            "status %d does not confirm the %s. %s"
                .formatted(reply.head.statusCode(), request.method(), text(reply.xml(), "Code")));
      }
      return reply;
    }
  }

  /** A service may fail after it has sent status 200, so a change needs more than that. */
  private static boolean confirms(Reply reply, SdkHttpMethod method) {
    return switch (method) {
      case PUT ->
          reply.head.firstMatchingHeader("ETag").isPresent()
              && (reply.body.length == 0 || !"Error".equals(reply.xml().elementName()));
      case DELETE -> reply.body.length == 0;
      case POST -> "DeleteResult".equals(reply.xml().elementName());
      default -> true;
    };
  }

  /** Rests before the next attempt and returns its token, or null if there is to be none. */
  private static @Nullable RetryToken awaitRetry(
      @Nullable RetryToken last, Exception failure, long deadlineNanos) throws IOException {
    RetryToken token =
        last != null
            ? last
            : RETRIES.acquireInitialToken(AcquireInitialTokenRequest.create("s3")).token();
    try {
      RefreshRetryTokenResponse next =
          RETRIES.refreshRetryToken(
              RefreshRetryTokenRequest.builder().token(token).failure(failure).build());
      rest(Math.min(next.delay().toNanos(), deadlineNanos - System.nanoTime()));
      return next.token();
    } catch (TokenAcquisitionFailedException _) {
      return null;
    }
  }

  private static void rest(long nanos) throws IOException {
    try {
      TimeUnit.NANOSECONDS.sleep(nanos);
    } catch (InterruptedException stopped) {
      Thread.currentThread().interrupt();
      throw interrupted("interrupted", stopped);
    }
  }

  private SdkException refusal(Reply reply) {
    XmlElement error = reply.xml();
    String code = text(error, "Code");
    var refusal =
        S3Exception.builder()
            .statusCode(reply.head.statusCode())
            .requestId(text(error, "RequestId"))
            .awsErrorDetails(
                AwsErrorDetails.builder()
                    .serviceName("S3")
                    .errorCode(code)
                    .errorMessage((code + " " + text(error, "Message")).strip())
                    .sdkHttpResponse(reply.head)
                    .build())
            .build();
    if (refusal.isClockSkewException()) {
      bucket.adoptClock(reply.head);
    }
    return refusal;
  }

  /** The text of an element's child, which is empty if there is no such child. */
  static String text(XmlElement parent, String name) {
    return parent.getOptionalElementByName(name).map(XmlElement::textContent).orElse("");
  }

  private static boolean isPassing(Throwable failure) {
    return failure instanceof S3Exception refusal
        && PASSING_ERRORS.contains(refusal.awsErrorDetails().errorCode());
  }

  private static IOException interrupted(String message, Exception cause) {
    IOException thrown = new InterruptedIOException(message);
    thrown.initCause(cause);
    return thrown;
  }
}
