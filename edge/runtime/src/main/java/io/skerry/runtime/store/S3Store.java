package io.skerry.runtime.store;

import io.skerry.base.bytes.Slice;
import io.skerry.base.env.LatePuts;
import io.skerry.base.env.ObjectStore;
import io.skerry.base.env.StoreNeed;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletionException;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import javax.xml.stream.XMLOutputFactory;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamWriter;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.DefaultCredentialsProvider;
import software.amazon.awssdk.checksums.DefaultChecksumAlgorithm;
import software.amazon.awssdk.checksums.SdkChecksum;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.protocols.query.unmarshall.XmlElement;
import software.amazon.awssdk.services.s3.model.S3Exception;

/**
 * An object store under a prefix of an S3 bucket. The service must honour If-None-Match.
 *
 * <p>A call that makes no progress ends with an {@link InterruptedIOException}.
 */
public final class S3Store implements ObjectStore {
  /**
   * Where the bucket is served.
   *
   * @param endpoint a service other than Amazon's
   * @param region null for that of the environment or the AWS profile
   * @param pathStyle whether the bucket's name goes in the path, and not in the host name
   */
  public record Service(@Nullable URI endpoint, @Nullable String region, boolean pathStyle) {}

  private interface Call<T> {
    T run() throws IOException;
  }

  private static final int PRECONDITION_FAILED = 412;
  private static final String ATTEMPT = "x-amz-meta-attempt";

  /** The most keys that S3 takes in one deletion. */
  private static final int DELETES_MAX = 1000;

  private static final int GETS_AT_ONCE = 32;

  /** How long an upload or a ranged read is tried without progress. */
  private static final Duration BASE_DEADLINE = Duration.ofSeconds(30);

  private static final Duration SILENCE_MAX = Duration.ofSeconds(15);
  private static final Duration UNKNOWN_SIZE_DEADLINE = Duration.ofMinutes(2);

  /** S3 refuses a request whose signature is older than this. */
  private static final Duration SIGNATURE_LIFE = Duration.ofMinutes(15);

  private final LatePuts latePuts = new LatePuts(SIGNATURE_LIFE);
  private final S3Bucket bucket;
  private final S3Calls calls;
  private final S3Versions versions;
  private final String bucketName;
  private final String root;
  private final Duration baseDeadline;

  /** Makes a client for a location such as {@code s3://bucket/prefix}; nothing is sent yet. */
  S3Store(
      String location, Service service, AwsCredentialsProvider credentials, Duration baseDeadline)
      throws IOException {
    this(location, service, credentials, baseDeadline, SILENCE_MAX);
  }

  S3Store(
      String location,
      Service service,
      AwsCredentialsProvider credentials,
      Duration baseDeadline,
      Duration silenceMax)
      throws IOException {
    String[] parts = location.substring("s3://".length()).replaceAll("/+$", "").split("/", 2);
    bucketName = parts[0];
    root = parts.length == 1 ? "" : parts[1] + "/";
    this.baseDeadline = baseDeadline;
    bucket = call("", "", () -> new S3Bucket(parts[0], service, credentials));
    calls = new S3Calls(bucket, silenceMax);
    versions = new S3Versions(bucket, (expected, request) -> expect(expected, send(request)));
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
    return new S3Store(location, service, credentials, BASE_DEADLINE).checked();
  }

  /**
   * Amazon takes a doubled slash as it stands. MinIO and many proxies drop it from an object's path
   * and not from a listing's prefix, so that a full store would pass for empty. Such a location is
   * therefore good only for a store that is listed there already.
   */
  S3Store checked() throws IOException {
    if (("/" + root).contains("//")
        && list("cluster/").isEmpty()
        && list("backup/catalogs/").isEmpty()) {
      throw new IOException(name("") + " has a doubled slash; give it with single ones");
    }
    return this;
  }

  @Override
  public void put(String key, Slice content) throws IOException {
    call(key, () -> upload(key, putRequest(key), content));
  }

  Turns turns() {
    return calls.turns();
  }

  @Override
  public LatePuts latePuts() {
    return latePuts;
  }

  @Override
  public boolean putIfAbsent(String key, Slice content) throws IOException {
    String attempt = UUID.randomUUID().toString();
    SdkHttpRequest.Builder put =
        putRequest(key).putHeader("If-None-Match", "*").putHeader(ATTEMPT, attempt);
    return call(
        key,
        () -> {
          try {
            upload(key, put, content);
            return true;
          } catch (S3Exception refusal) {
            if (refusal.statusCode() != PRECONDITION_FAILED) {
              throw refusal;
            }
            // A lost reply is followed by a retry, so the object in the way may be this very one.
            return send(request(SdkHttpMethod.HEAD, key))
                .head()
                .matchingHeaders(ATTEMPT)
                .contains(attempt);
          }
        });
  }

  @Override
  public Optional<byte[]> get(String key) throws IOException {
    return call(
        key,
        () -> {
          try {
            return Optional.of(send(request(SdkHttpMethod.GET, key)).body());
          } catch (S3Exception refusal) {
            if (!refusal.awsErrorDetails().errorCode().equals("NoSuchKey")) {
              throw refusal;
            }
            return Optional.empty();
          }
        });
  }

  @Override
  public Map<String, byte[]> getAll(Collection<String> keys) throws IOException {
    StoreNeed need = StoreNeed.current();
    try {
      return keys.stream()
          .gather(Gatherers.mapConcurrent(GETS_AT_ONCE, key -> getUnchecked(key, need)))
          .flatMap(Optional::stream)
          .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue, (one, _) -> one));
    } catch (UncheckedIOException failure) {
      throw failure.getCause();
    }
  }

  private Optional<Map.Entry<String, byte[]>> getUnchecked(String key, StoreNeed need) {
    try {
      return need.run(() -> get(key)).map(content -> Map.entry(key, content));
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  @Override
  public byte[] getRange(String key, long offset, int length) throws IOException {
    if (length == 0) {
      return new byte[0];
    }
    String range = "bytes=" + offset + "-" + (offset + length - 1);
    SdkHttpRequest get = request(SdkHttpMethod.GET, key).putHeader("Range", range).build();
    byte[] content = call(key, () -> calls.send(get, Slice.EMPTY, baseDeadline).body());
    if (content.length != length) {
      throw new EOFException(key + " gave " + content.length + " bytes for " + range);
    }
    return content;
  }

  @Override
  public List<String> list(String prefix) throws IOException {
    return listing(prefix, (key, _) -> key);
  }

  @Override
  public List<Listed> describe(String prefix) throws IOException {
    try {
      return listing(
          prefix, (key, object) -> new Listed(key, Long.parseLong(S3Calls.text(object, "Size"))));
    } catch (NumberFormatException unreadable) {
      throw new IOException(name(prefix) + ": the listing lacks a size", unreadable);
    }
  }

  /** A listing that may be short is an error, since callers take what it lacks to be gone. */
  private <T> List<T> listing(String prefix, BiFunction<String, XmlElement, T> entry)
      throws IOException {
    SdkHttpRequest.Builder list =
        bucket
            .request(SdkHttpMethod.GET)
            .putRawQueryParameter("list-type", "2")
            .putRawQueryParameter("prefix", root + prefix);
    Map<String, T> entries = new TreeMap<>();
    Set<String> tokens = new HashSet<>();
    while (true) {
      S3Calls.Reply reply = call(prefix, () -> send(list));
      XmlElement page = call(prefix, () -> expect("ListBucketResult", reply));
      for (XmlElement object : page.getElementsByName("Contents")) {
        String listed = S3Calls.text(object, "Key");
        if (!listed.startsWith(root + prefix)) {
          throw new IOException(
              "%s: the service lists %s, which is not under that prefix; look for a doubled slash in the store's location"
                  .formatted(name(prefix), listed));
        }
        String key = listed.substring(root.length());
        if (StoreKeys.isValid(key)) {
          entries.put(key, entry.apply(key, object));
        }
      }
      String next = S3Calls.text(page, "NextContinuationToken");
      if (next.isEmpty() && !Boolean.parseBoolean(S3Calls.text(page, "IsTruncated").strip())) {
        return List.copyOf(entries.values());
      }
      if (next.isEmpty() || !tokens.add(next)) {
        throw new IOException(
            name(prefix)
                + ": the listing is truncated, with no new continuation token. The service must"
                + " support ListObjectsV2");
      }
      list.rawQueryParameters(reply.request().rawQueryParameters())
          .putRawQueryParameter("continuation-token", next);
    }
  }

  @Override
  public Optional<OldVersions> oldVersions(List<String> prefixes) throws IOException {
    List<OldVersions> found = new ArrayList<>();
    if (call("", versions::mayExist)) {
      for (String prefix : prefixes) {
        call(prefix, () -> versions.under(root + prefix)).ifPresent(found::add);
      }
    }
    return found.stream().reduce(OldVersions::with);
  }

  @Override
  public void delete(String key) throws IOException {
    call(key, () -> send(request(SdkHttpMethod.DELETE, key)));
  }

  @Override
  public void deleteAll(List<String> keys) throws IOException {
    for (List<String> batch : keys.stream().gather(Gatherers.windowFixed(DELETES_MAX)).toList()) {
      SdkHttpRequest.Builder post =
          bucket
              .request(SdkHttpMethod.POST)
              .putRawQueryParameter("delete", "")
              .putHeader("Content-Type", "application/xml");
      XmlElement result = call(batch.getFirst(), () -> upload("", post, deletionOf(batch)).xml());
      List<XmlElement> errors = result.getElementsByName("Error");
      if (!errors.isEmpty()) {
        XmlElement first = errors.getFirst();
        throw new IOException(
            "s3://%s/%s: %s"
                .formatted(bucketName, S3Calls.text(first, "Key"), S3Calls.text(first, "Code")));
      }
    }
  }

  private Slice deletionOf(List<String> keys) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try {
      XMLStreamWriter xml =
          XMLOutputFactory.newDefaultFactory().createXMLStreamWriter(bytes, "UTF-8");
      xml.writeStartElement("Delete");
      xml.writeDefaultNamespace("http://s3.amazonaws.com/doc/2006-03-01/");
      for (String key : keys) {
        xml.writeStartElement("Object");
        xml.writeStartElement("Key");
        xml.writeCharacters(root + key);
        xml.writeEndElement();
        xml.writeEndElement();
      }
      xml.writeStartElement("Quiet");
      xml.writeCharacters("true");
      xml.writeEndDocument();
      xml.close();
    } catch (XMLStreamException failure) {
      throw new IOException(failure);
    }
    return Slice.of(bytes.toByteArray());
  }

  private SdkHttpRequest.Builder putRequest(String key) {
    return request(SdkHttpMethod.PUT, key).putHeader("Content-Type", "application/octet-stream");
  }

  private SdkHttpRequest.Builder request(SdkHttpMethod method, String key) {
    return bucket.request(method, root + key);
  }

  private S3Calls.Reply send(SdkHttpRequest.Builder request) throws IOException {
    return calls.send(request.build(), Slice.EMPTY, UNKNOWN_SIZE_DEADLINE);
  }

  /** Uploads carry Content-MD5. Some services ignore or refuse S3's newer checksums. */
  private S3Calls.Reply upload(String key, SdkHttpRequest.Builder request, Slice content)
      throws IOException {
    SdkChecksum md5 = SdkChecksum.forAlgorithm(DefaultChecksumAlgorithm.MD5);
    md5.update(content.array(), content.offset(), content.length());
    request
        .putHeader("Content-MD5", Base64.getEncoder().encodeToString(md5.getChecksumBytes()))
        .putHeader("Content-Length", Integer.toString(content.length()));
    S3Calls.Reply reply =
        latePuts.track(
            key, onUnanswered -> calls.send(request.build(), content, baseDeadline, onUnanswered));
    versions.onUploaded(reply);
    return reply;
  }

  /** S3 may report an error under status 200, which must not pass for an empty result. */
  private static XmlElement expect(String result, S3Calls.Reply reply) throws IOException {
    XmlElement document = reply.xml();
    if (!result.equals(document.elementName())) {
      throw new IOException("the answer is no " + result + ". " + S3Calls.text(document, "Code"));
    }
    return document;
  }

  private String name(String key) {
    return "s3://" + bucketName + "/" + root + key;
  }

  private <T> T call(String key, Call<T> request) throws IOException {
    return call(key, calls.noteOfProxy(), request);
  }

  /** Whether the service has answered that the credentials or the bucket are wrong. */
  public static boolean isRefusal(IOException failure) {
    return failure.getCause() instanceof S3Exception refusal
        && Set.of(401, 403, 404).contains(refusal.statusCode());
  }

  /** Names the object in any failure, and adds a note. */
  private <T> T call(String key, String note, Call<T> request) throws IOException {
    try {
      return request.run();
    } catch (IOException | SdkException | UncheckedIOException | CompletionException failure) {
      String message = name(key) + ": " + failure.getMessage() + note;
      IOException thrown =
          failure instanceof InterruptedIOException
              ? new InterruptedIOException(message)
              : new IOException(message);
      thrown.initCause(failure);
      throw thrown;
    }
  }
}
