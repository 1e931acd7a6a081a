package io.skerry.runtime.store;

import io.skerry.base.bytes.Slice;
import io.skerry.base.env.ObjectStore;
import io.skerry.runtime.StartupException;
import java.io.ByteArrayInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProviderChain;
import software.amazon.awssdk.auth.credentials.EnvironmentVariableCredentialsProvider;
import software.amazon.awssdk.auth.credentials.ProfileCredentialsProvider;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.model.GetObjectRequest;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** An object store under a prefix of an S3 bucket. The service must honour If-None-Match. */
public final class S3Store implements ObjectStore {
  private static final int PRECONDITION_FAILED = 412;
  private static final String ATTEMPT = "attempt";

  private final S3Client client;
  private final String bucket;
  private final String root;

  /**
   * Makes a client; nothing is sent yet.
   *
   * @param location as in {@code s3://bucket/prefix}
   * @param endpoint a service other than Amazon's, which is then addressed by path
   */
  public S3Store(
      String location, @Nullable URI endpoint, String region, AwsCredentialsProvider credentials) {
    String[] parts = location.substring("s3://".length()).replaceAll("/+$", "").split("/", 2);
    bucket = parts[0];
    root = parts.length == 1 ? "" : parts[1] + "/";
    // Everything stored carries checksums of its own, and not every service takes the SDK's.
    S3ClientBuilder builder =
        S3Client.builder()
            .region(Region.of(region))
            .credentialsProvider(credentials)
            .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
            .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
            .serviceConfiguration(s3 -> s3.chunkedEncodingEnabled(false))
            .overrideConfiguration(calls -> calls.apiCallTimeout(Duration.ofMinutes(2)))
            .httpClientBuilder(
                UrlConnectionHttpClient.builder()
                    .connectionTimeout(Duration.ofSeconds(2))
                    .socketTimeout(Duration.ofSeconds(15)));
    if (endpoint != null) {
      builder.endpointOverride(endpoint).forcePathStyle(true);
    }
    client = builder.build();
  }

  /** Takes keys from the AWS environment variables or profile file, and from nowhere else. */
  public static S3Store withLocalKeys(String location, @Nullable URI endpoint, String region) {
    AwsCredentialsProvider keys =
        AwsCredentialsProviderChain.of(
            EnvironmentVariableCredentialsProvider.create(), ProfileCredentialsProvider.create());
    try {
      keys.resolveCredentials();
    } catch (SdkException none) {
      throw new StartupException(
          location + " needs AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or an AWS profile", none);
    }
    return new S3Store(location, endpoint, region, keys);
  }

  @Override
  public void put(String key, Slice content) throws IOException {
    call(key, () -> client.putObject(putRequest(key).build(), body(content)));
  }

  @Override
  public boolean putIfAbsent(String key, Slice content) throws IOException {
    String attempt = UUID.randomUUID().toString();
    PutObjectRequest request =
        putRequest(key).ifNoneMatch("*").metadata(Map.of(ATTEMPT, attempt)).build();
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
    byte[] content = call(key, () -> fetch(getRequest(key).range(range)));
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
                .sorted()
                .toList());
  }

  @Override
  public void delete(String key) throws IOException {
    call(key, () -> client.deleteObject(delete -> delete.bucket(bucket).key(root + key)));
  }

  private PutObjectRequest.Builder putRequest(String key) {
    return PutObjectRequest.builder().bucket(bucket).key(root + key);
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
      throw new IOException(
          "s3://" + bucket + "/" + root + key + ": " + failure.getMessage(), failure);
    }
  }
}
