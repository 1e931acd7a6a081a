package io.skerry.runtime.store;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.awscore.endpoint.DualstackEnabledProvider;
import software.amazon.awssdk.awscore.endpoint.FipsEnabledProvider;
import software.amazon.awssdk.awscore.endpoints.AwsEndpointAttribute;
import software.amazon.awssdk.awscore.endpoints.authscheme.SigV4AuthScheme;
import software.amazon.awssdk.core.retry.ClockSkew;
import software.amazon.awssdk.endpoints.Endpoint;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.SdkHttpResponse;
import software.amazon.awssdk.http.auth.aws.signer.AwsV4HttpSigner;
import software.amazon.awssdk.http.auth.spi.signer.SignRequest;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.profiles.ProfileFileSystemSetting;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.endpoints.S3EndpointParams;
import software.amazon.awssdk.services.s3.endpoints.S3EndpointProvider;
import software.amazon.awssdk.utils.http.SdkHttpUtils;

/** Addresses and signs the requests to one bucket. The SDK's rules find its address, once. */
final class S3Bucket {
  private static final Duration PATIENCE = Duration.ofSeconds(10);
  private static final int FIRST_THREADS = 4;

  /** They are few, since each that hangs may keep a process. */
  private final ThreadPoolExecutor resolvers =
      new ThreadPoolExecutor(
          FIRST_THREADS,
          FIRST_THREADS,
          1,
          TimeUnit.MINUTES,
          new LinkedBlockingQueue<>(),
          Thread.ofPlatform().daemon().name("s3-credentials").factory());

  private final AwsV4HttpSigner signer = AwsV4HttpSigner.create();
  private final AwsCredentialsProvider credentials;
  private final SdkHttpRequest address;
  private final SigV4AuthScheme scope;
  private long nextThreadNanos = System.nanoTime();
  private volatile Clock serviceClock = Clock.systemUTC();

  S3Bucket(String name, S3Store.Service service, AwsCredentialsProvider credentials) {
    this.credentials = credentials;
    resolvers.allowCoreThreadTimeOut(true);
    Endpoint endpoint = resolve(name, service);
    address =
        SdkHttpRequest.builder()
            .method(SdkHttpMethod.GET)
            .uri(endpoint.endpointUrl().toUri())
            .build();
    scope = (SigV4AuthScheme) endpoint.attribute(AwsEndpointAttribute.AUTH_SCHEMES).getFirst();
  }

  private static Endpoint resolve(String name, S3Store.Service service) {
    String profile = ProfileFileSystemSetting.AWS_PROFILE.getStringValueOrThrow();
    ProfileFile profiles = ProfileFile.defaultProfileFile();
    var fips = FipsEnabledProvider.builder().profileFile(() -> profiles).profileName(profile);
    var dual = DualstackEnabledProvider.builder().profileFile(() -> profiles).profileName(profile);
    S3EndpointParams place =
        S3EndpointParams.builder()
            .bucket(name)
            .region(Region.of(Objects.requireNonNullElseGet(service.region(), AwsSettings::region)))
            .endpoint(Objects.toString(service.endpoint(), null))
            .forcePathStyle(service.pathStyle())
            .useFips(fips.build().isFipsEnabled().orElse(false))
            .useDualStack(dual.build().isDualstackEnabled().orElse(false))
            .disableS3ExpressSessionAuth(true)
            .build();
    return S3EndpointProvider.defaultProvider().resolveEndpoint(place).join();
  }

  /** Begins a request to the bucket itself. */
  SdkHttpRequest.Builder request(SdkHttpMethod method) {
    return address.toBuilder().method(method);
  }

  SdkHttpRequest.Builder request(SdkHttpMethod method, String key) {
    return request(method)
        .encodedPath(address.encodedPath() + "/" + SdkHttpUtils.urlEncodeIgnoreSlashes(key));
  }

  /** Signs the headers alone. They include a body's Content-MD5, so it is not hashed twice. */
  SdkHttpRequest sign(SdkHttpRequest request) throws IOException {
    return signer
        .sign(
            SignRequest.builder(currentCredentials())
                .request(request)
                .putProperty(AwsV4HttpSigner.SERVICE_SIGNING_NAME, scope.signingName())
                .putProperty(AwsV4HttpSigner.REGION_NAME, scope.signingRegion())
                .putProperty(AwsV4HttpSigner.DOUBLE_URL_ENCODE, false)
                .putProperty(AwsV4HttpSigner.NORMALIZE_PATH, false)
                .putProperty(AwsV4HttpSigner.PAYLOAD_SIGNING_ENABLED, false)
                .putProperty(AwsV4HttpSigner.SIGNING_CLOCK, serviceClock)
                .build())
        .request();
  }

  /** The SDK waits for a credential process for ever, and ignores interrupts meanwhile. */
  private AwsCredentials currentCredentials() throws IOException {
    Future<AwsCredentials> answer = resolvers.submit(credentials::resolveCredentials);
    try {
      return answer.get(PATIENCE.toNanos(), TimeUnit.NANOSECONDS);
    } catch (ExecutionException failure) {
      throw new IOException(
          "cannot get credentials: " + Objects.requireNonNull(failure.getCause()).getMessage(),
          failure);
    } catch (TimeoutException late) {
      answer.cancel(false);
      makeRoom();
      throw new IOException("cannot get credentials within " + PATIENCE.toSeconds() + " s", late);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while waiting for credentials");
    }
  }

  /** Adds a thread if all hang, at doubling intervals, so that a source which is back is asked. */
  private synchronized void makeRoom() {
    resolvers.purge();
    int threads = resolvers.getCorePoolSize();
    long now = System.nanoTime();
    if (resolvers.getActiveCount() == threads && now - nextThreadNanos >= 0) {
      nextThreadNanos = now + (PATIENCE.toNanos() << (threads - FIRST_THREADS));
      resolvers.setMaximumPoolSize(threads + 1);
      resolvers.setCorePoolSize(threads + 1);
    }
  }

  /** Dates later signatures by the service's clock, since it refuses those that are far off. */
  void adoptClock(SdkHttpResponse refusal) {
    ClockSkew.getServerTime(refusal)
        .map(time -> Duration.between(Instant.now(), time))
        .ifPresent(ahead -> serviceClock = Clock.offset(Clock.systemUTC(), ahead));
  }
}
