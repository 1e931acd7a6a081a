package io.skerry.runtime.store;

import io.skerry.base.bytes.Slice;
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
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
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
 * Sends requests to S3, each with the SDK's retries and one deadline for all its attempts.
 *
 * <p>It joins the SDK's signer, retry rules and HTTP client without the SDK's {@code S3Client}. A
 * node calls too seldom for that one's long pipeline to get compiled. The HTTP client is Apache's,
 * because the JDK's cannot abort a stalled TLS write. See journal/s3-client.md for both.
 */
final class S3Calls {
  record Reply(SdkHttpResponse head, byte[] body) {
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

  private static final Duration SILENCE_MAX = Duration.ofSeconds(15);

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

  S3Calls(S3Bucket bucket) {
    this.bucket = bucket;
    SdkHttpRequest any = bucket.request(SdkHttpMethod.GET).build();
    proxy = new ProxyVariables(System.getenv()).proxyFor(any.protocol(), any.host(), any.port());
    forFirstAttempts = client(proxy);
    forRetries = client(proxy);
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
            .socketTimeout(SILENCE_MAX);
    AwsSettings.authorities().ifPresent(roots -> client.tlsTrustManagersProvider(() -> roots));
    return client.build();
  }

  Reply send(SdkHttpRequest request, Slice body, Duration limit) throws IOException {
    return send(request, body, limit, () -> {});
  }

  /**
   * Returns a successful reply.
   *
   * @param onUnanswered called for each failed attempt that the service may yet carry out
   * @throws S3Exception if the service refuses
   * @throws InterruptedIOException if the time runs out
   */
  Reply send(SdkHttpRequest request, Slice body, Duration limit, Runnable onUnanswered)
      throws IOException {
    long deadlineNanos = System.nanoTime() + limit.toNanos();
    RetryToken token = null;
    for (int attempts = 1; ; attempts++) {
      try {
        ExecutableHttpRequest exchange =
            prepare(token == null ? forFirstAttempts : forRetries, request, body);
        return token == null && request.method() == SdkHttpMethod.GET
            ? hedged(exchange, request, deadlineNanos)
            : attempt(exchange, request.method(), deadlineNanos, UnaryOperator.identity());
      } catch (IOException | SdkException failure) {
        if (isUnanswered(failure)) {
          onUnanswered.run();
        }
        long leftNanos = deadlineNanos - System.nanoTime();
        if (leftNanos <= 0) {
          throw interrupted("not done within " + limit.toMillis() + " ms", failure);
        } else if (failure instanceof S3Exception refusal && refusal.isThrottlingException()) {
          long restNanos = THROTTLED.computeDelay(attempts + 1).toNanos();
          if (restNanos > leftNanos / 2) {
            throw failure;
          }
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

  private Reply hedged(ExecutableHttpRequest first, SdkHttpRequest get, long deadlineNanos)
      throws IOException {
    Callable<Reply> second =
        () ->
            attempt(
                prepare(forRetries, get, Slice.EMPTY),
                get.method(),
                deadlineNanos,
                UnaryOperator.identity());
    try (var hedge = new Hedge<>(first, second, repeats, ALARMS)) {
      try {
        return attempt(first, get.method(), deadlineNanos, hedge::watch);
      } catch (IOException failure) {
        return hedge.awaitAnswer().orElseThrow(() -> failure);
      }
    }
  }

  private ExecutableHttpRequest prepare(SdkHttpClient http, SdkHttpRequest request, Slice body)
      throws IOException {
    HttpExecuteRequest.Builder signed = HttpExecuteRequest.builder().request(bucket.sign(request));
    if (body.length() > 0) {
      signed.contentStreamProvider(
          () -> new ByteArrayInputStream(body.array(), body.offset(), body.length()));
    }
    return http.prepareRequest(signed.build());
  }

  private Reply attempt(
      ExecutableHttpRequest exchange,
      SdkHttpMethod method,
      long deadlineNanos,
      UnaryOperator<InputStream> watch)
      throws IOException {
    Future<?> alarm =
        ALARMS.schedule(exchange::abort, deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
    Reply reply;
    try {
      HttpExecuteResponse response = exchange.call();
      try (InputStream content = response.responseBody().map(watch).orElse(null)) {
        reply =
            new Reply(
                response.httpResponse(), content == null ? new byte[0] : content.readAllBytes());
      }
    } catch (IllegalStateException aborted) {
      // Apache's way to say that the alarm came while it was between steps.
      throw new IOException(aborted);
    } finally {
      alarm.cancel(false);
    }
    if (!reply.head.isSuccessful()) {
      throw refusal(reply);
    } else if (!confirms(reply, method)) {
      throw new IOException(
          "status %d does not confirm the %s. %s"
              .formatted(reply.head.statusCode(), method, text(reply.xml(), "Code")));
    }
    return reply;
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
