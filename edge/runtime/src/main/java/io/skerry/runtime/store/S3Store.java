package io.skerry.runtime.store;

import io.skerry.base.bytes.Slice;
import io.skerry.base.env.ObjectStore;
import java.io.ByteArrayInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.DefaultCredentialsProvider;
import software.amazon.awssdk.awscore.AwsRequestOverrideConfiguration;
import software.amazon.awssdk.checksums.DefaultChecksumAlgorithm;
import software.amazon.awssdk.checksums.SdkChecksum;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.ApiCallTimeoutException;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.model.GetObjectRequest;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;
import software.amazon.awssdk.services.s3.model.S3Exception;

/**
 * An object store under a prefix of an S3 bucket. The service must honour If-None-Match.
 *
 * <p>Each call ends by a deadline, with an {@link InterruptedIOException} if it has not finished.
 * The HTTP client is Apache's, because the JDK's cannot abort a stalled TLS write; see
 * journal/s3-client.md.
 */
public final class S3Store implements ObjectStore {
  /**
   * Where the bucket is served.
   *
   * @param endpoint a service other than Amazon's
   * @param pathStyle whether the bucket's name goes in the path, and not in the host name
   */
  public record Service(@Nullable URI endpoint, String region, boolean pathStyle) {}

  private static final int PRECONDITION_FAILED = 412;
  private static final String ATTEMPT = "attempt";
  private static final int MAX_CONNECTIONS = 256;

  /** A clash with another conditional write, and an upload that was damaged on its way. */
  private static final Set<String> PASSING_ERRORS =
      Set.of("ConditionalRequestConflict", "BadDigest", "XAmzContentSHA256Mismatch");

  /** The deadline of a call of known size is this, plus its bytes at the slowest rate. */
  private static final Duration BASE_DEADLINE = Duration.ofSeconds(30);

  private static final int SLOWEST_BYTES_PER_MILLISECOND = 512;

  private final S3Client client;
  private final String bucket;
  private final String root;
  private final Duration baseDeadline;

  /** Makes a client for a location such as {@code s3://bucket/prefix}; nothing is sent yet. */
  S3Store(
      String location, Service service, AwsCredentialsProvider credentials, Duration baseDeadline) {
    String[] parts = location.substring("s3://".length()).replaceAll("/+$", "").split("/", 2);
    bucket = parts[0];
    root = parts.length == 1 ? "" : parts[1] + "/";
    this.baseDeadline = baseDeadline;
    // Uploads carry Content-MD5. Some services ignore or refuse the SDK's newer checksums.
    S3ClientBuilder builder =
        S3Client.builder()
            .region(Region.of(service.region()))
            .forcePathStyle(service.pathStyle())
            .credentialsProvider(credentials)
            .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
            .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
            .serviceConfiguration(
                s3 -> s3.chunkedEncodingEnabled(false).expectContinueEnabled(false))
            .overrideConfiguration(
                calls ->
                    calls
                        .apiCallTimeout(Duration.ofMinutes(2))
                        .retryStrategy(retries -> retries.retryOnException(S3Store::isPassing)))
            .httpClientBuilder(
                Apache5HttpClient.builder()
                    .maxConnections(MAX_CONNECTIONS)
                    .expectContinueEnabled(false)
                    .connectionTimeout(Duration.ofSeconds(2))
                    .socketTimeout(Duration.ofSeconds(15)));
    if (service.endpoint() != null) {
      builder.endpointOverride(service.endpoint());
    }
    client = builder.build();
  }

  /**
   * Opens a store with credentials from the SDK's usual sources, which it renews as they expire.
   *
   * @throws IOException if there are none, which may pass if they come from a service
   */
  public static S3Store open(String location, Service service) throws IOException {
    AwsCredentialsProvider credentials = DefaultCredentialsProvider.builder().build();
    try {
      credentials.resolveCredentials();
    } catch (SdkException none) {
      throw new IOException(
          location
              + " needs AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, an AWS profile, a web"
              + " identity, or a container or instance role. "
              + none.getMessage(),
          none);
    }
    return new S3Store(location, service, credentials, BASE_DEADLINE);
  }

  @Override
  public void put(String key, Slice content) throws IOException {
    call(key, () -> client.putObject(putRequest(key, content).build(), body(content)));
  }

  @Override
  public boolean putIfAbsent(String key, Slice content) throws IOException {
    String attempt = UUID.randomUUID().toString();
    PutObjectRequest request =
        putRequest(key, content).ifNoneMatch("*").metadata(Map.of(ATTEMPT, attempt)).build();
    return call(
        key,
        () -> {
          try {
            client.putObject(request, body(content));
            return true;
          } catch (S3Exception refusal) {
            if (refusal.statusCode() != PRECONDITION_FAILED) {
              throw refusal;
            }
            // The SDK retries after a lost reply, so the object in the way may be this very one.
            return attempt.equals(
                client
                    .headObject(head -> head.bucket(bucket).key(root + key))
                    .metadata()
                    .get(ATTEMPT));
          }
        });
  }

  @Override
  public Optional<byte[]> get(String key) throws IOException {
    return call(
        key,
        () -> {
          try {
            return Optional.of(fetch(getRequest(key)));
          } catch (NoSuchKeyException missing) {
            return Optional.empty();
          }
        });
  }

  @Override
  public byte[] getRange(String key, long offset, int length) throws IOException {
    if (length == 0) {
      return new byte[0];
    }
    String range = "bytes=" + offset + "-" + (offset + length - 1);
    byte[] content =
        call(
            key, () -> fetch(getRequest(key).range(range).overrideConfiguration(deadline(length))));
    if (content.length != length) {
      throw new EOFException(key + " gave " + content.length + " bytes for " + range);
    }
    return content;
  }

  @Override
  public List<String> list(String prefix) throws IOException {
    return call(
        prefix,
        () ->
            client
                .listObjectsV2Paginator(list -> list.bucket(bucket).prefix(root + prefix))
                .contents()
                .stream()
                .map(object -> object.key().substring(root.length()))
                .filter(StoreKeys::isValid)
                .sorted()
                .toList());
  }

  @Override
  public void delete(String key) throws IOException {
    call(key, () -> client.deleteObject(delete -> delete.bucket(bucket).key(root + key)));
  }

  private PutObjectRequest.Builder putRequest(String key, Slice content) {
    return PutObjectRequest.builder()
        .bucket(bucket)
        .key(root + key)
        .contentMD5(md5(content))
        .overrideConfiguration(deadline(content.length()));
  }

  private AwsRequestOverrideConfiguration deadline(int bytes) {
    return AwsRequestOverrideConfiguration.builder()
        .apiCallTimeout(baseDeadline.plusMillis(bytes / SLOWEST_BYTES_PER_MILLISECOND))
        .build();
  }

  private static String md5(Slice content) {
    SdkChecksum md5 = SdkChecksum.forAlgorithm(DefaultChecksumAlgorithm.MD5);
    md5.update(content.array(), content.offset(), content.length());
    return Base64.getEncoder().encodeToString(md5.getChecksumBytes());
  }

  private static boolean isPassing(Throwable failure) {
    return failure instanceof S3Exception refusal
        && refusal.awsErrorDetails() != null
        && PASSING_ERRORS.contains(String.valueOf(refusal.awsErrorDetails().errorCode()));
  }

  private GetObjectRequest.Builder getRequest(String key) {
    return GetObjectRequest.builder().bucket(bucket).key(root + key);
  }

  private byte[] fetch(GetObjectRequest.Builder request) {
    return client.getObjectAsBytes(request.build()).asByteArrayUnsafe();
  }

  private static RequestBody body(Slice content) {
    return RequestBody.fromContentProvider(
        () -> new ByteArrayInputStream(content.array(), content.offset(), content.length()),
        content.length(),
        "application/octet-stream");
  }

  private <T> T call(String key, Supplier<T> request) throws IOException {
    try {
      return request.get();
    } catch (SdkException | UncheckedIOException failure) {
      String message = "s3://" + bucket + "/" + root + key + ": " + failure.getMessage();
      boolean late =
          failure instanceof ApiCallTimeoutException
              || failure.getCause() instanceof InterruptedIOException;
      IOException thrown = late ? new InterruptedIOException(message) : new IOException(message);
      thrown.initCause(failure);
      throw thrown;
    }
  }
}
