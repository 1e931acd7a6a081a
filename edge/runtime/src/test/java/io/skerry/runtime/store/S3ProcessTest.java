package io.skerry.runtime.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import io.skerry.base.bytes.Slice;
import io.skerry.base.env.ObjectStore;
import io.skerry.runtime.PrometheusMetrics;
import io.skerry.runtime.store.MockAws.Reply;
import io.skerry.runtime.store.MockAws.Request;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLServerSocketFactory;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * What depends on a process's environment: credentials, host names and trusted certificates. Each
 * case runs in a JVM of its own that inherits no variable, resolves only the names given here, and
 * has every AWS endpoint set to a mock on loopback.
 */
class S3ProcessTest {
  private static final String ROLE = "arn:aws:iam::123456789012:role/skerry";
  private static final String EXPIRY = "2100-01-01T00:00:00Z";
  private static final Path JDK = Path.of(System.getProperty("java.home"), "bin");

  @TempDir Path directory;
  private MockAws aws;

  /** Uploads one object to a virtual-hosted bucket. */
  static final class Upload {
    static void main(String[] endpoint) throws IOException {
      S3Store.open("s3://bucket", new S3Store.Service(URI.create(endpoint[0]), null, false))
          .put("a/key", Slice.EMPTY);
    }
  }

  /** Uploads to a TLS server of its own, and prints the outcome. */
  static final class HttpsUpload {
    static void main() throws Exception {
      HttpsServer server =
          HttpsServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 1);
      server.setHttpsConfigurator(new HttpsConfigurator(SSLContext.getDefault()));
      server.createContext(
          "/",
          exchange -> {
            Reply.OK.headers().forEach(exchange.getResponseHeaders()::add);
            exchange.sendResponseHeaders(200, -1);
          });
      server.start();
      URI endpoint = URI.create("https://127.0.0.1:" + server.getAddress().getPort());
      try {
        S3FaultsTest.open(endpoint, Duration.ofMinutes(1)).put("a/key", Slice.EMPTY);
        System.out.println("uploaded");
      } catch (IOException failure) {
        System.out.println(failure.getMessage());
      } finally {
        server.stop(0);
      }
    }
  }

  /** Uploads to a TLS server that stops reading, and prints the metrics once that has failed. */
  static final class StalledUpload {
    static void main() throws IOException {
      AtomicReference<SSLSocket> stalled = new AtomicReference<>();
      ServerSocket server = SSLServerSocketFactory.getDefault().createServerSocket();
      server.setReceiveBufferSize(4096);
      server.bind(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0));
      Thread.startVirtualThread(
          () -> {
            try {
              stalled.set((SSLSocket) server.accept());
              stalled.get().startHandshake();
            } catch (IOException failure) {
              throw new UncheckedIOException(failure);
            }
          });
      PrometheusMetrics metrics = new PrometheusMetrics();
      URI endpoint = URI.create("https://127.0.0.1:" + server.getLocalPort());
      // More than a socket buffers. What it buffers makes the second up to five.
      ObjectStore store =
          new MeteredStore(S3FaultsTest.open(endpoint, Duration.ofSeconds(1)), 0, metrics);
      try {
        store.put("a/key", Slice.of(new byte[8_192_000]));
      } catch (InterruptedIOException late) {
        System.out.println(new String(metrics.scrape(), UTF_8));
      }
    }
  }

  @BeforeEach
  void startMock() throws IOException {
    aws = new MockAws(S3ProcessTest::answer);
  }

  @AfterEach
  void stopMock() {
    aws.close();
  }

  private static Reply answer(Request request) {
    String body =
        switch (request.path()) {
          case "/latest/api/token" -> "session";
          case "/latest/meta-data/iam/security-credentials/" -> "skerry";
          case "/latest/meta-data/iam/security-credentials/skerry" -> json("INSTANCE");
          case "/container" -> json("CONTAINER");
          case "/" ->
              request.body().contains("WebIdentityToken=the-token")
                  ? xml("AssumeRoleWithWebIdentity", "WEB")
                  : xml("AssumeRole", "ASSUMED");
          default -> "";
        };
    return new Reply(200, body, Reply.OK.headers());
  }

  private static String json(String key) {
    return """
    {"AccessKeyId":"%s","SecretAccessKey":"s","Token":"token","Expiration":"%s"}\
    """
        .formatted(key, EXPIRY);
  }

  private static String xml(String action, String key) {
    return """
    <%1$sResponse><%1$sResult><Credentials><AccessKeyId>%2$s</AccessKeyId>
    <SecretAccessKey>s</SecretAccessKey><SessionToken>token</SessionToken>
    <Expiration>%3$s</Expiration></Credentials>
    <AssumedRoleUser><Arn>%4$s</Arn></AssumedRoleUser></%1$sResult></%1$sResponse>
    """
        .formatted(action, key, EXPIRY, ROLE);
  }

  @Test
  void anInstanceRoleSignsUploads() throws Exception {
    assertSignedBy("INSTANCE", Map.of("AWS_EC2_METADATA_DISABLED", "false"));
  }

  @Test
  void aContainerRoleSignsUploads() throws Exception {
    assertSignedBy(
        "CONTAINER", Map.of("AWS_CONTAINER_CREDENTIALS_FULL_URI", aws.url() + "/container"));
  }

  @Test
  void aWebIdentitySignsUploads() throws Exception {
    Files.writeString(directory.resolve("token"), "the-token");
    assertSignedBy("WEB", Map.of("AWS_ROLE_ARN", ROLE, "AWS_WEB_IDENTITY_TOKEN_FILE", "token"));
  }

  @Test
  void aProfilesAssumedRoleSignsUploads() throws Exception {
    Files.writeString(
        directory.resolve("config"),
        """
        [default]
        role_arn = %s
        source_profile = base
        [profile base]
        aws_access_key_id = BASE
        aws_secret_access_key = s
        """
            .formatted(ROLE));
    assertSignedBy("ASSUMED", Map.of());
    assertThat(aws.requests.getFirst().headers().getFirst("Authorization")).contains("=BASE/");
  }

  @Test
  void theProfilesRegionSignsUploadsUnlessTheEnvironmentNamesOne() throws Exception {
    Files.writeString(
        directory.resolve("config"),
        """
        [profile grid]
        region = eu-north-1
        aws_access_key_id = KEY
        aws_secret_access_key = s
        """);
    List<String> upload = List.of(Upload.class.getName(), "http://s3.test:" + aws.url().getPort());
    runJava(upload, Map.of("AWS_PROFILE", "grid", "AWS_REGION", ""));
    assertThat(aws.requests.getLast().headers().getFirst("Authorization")).contains("/eu-north-1/");
    runJava(upload, Map.of("AWS_PROFILE", "grid"));
    assertThat(aws.requests.getLast().headers().getFirst("Authorization")).contains("/eu-west-1/");
  }

  @Test
  void aProxyIsUsedUnlessTheStoreIsExempt() throws Exception {
    Map<String, String> variables =
        new HashMap<>(Map.of("AWS_ACCESS_KEY_ID", "K", "AWS_SECRET_ACCESS_KEY", "s"));
    variables.put("HTTP_PROXY", aws.url().toString());
    runJava(List.of(Upload.class.getName(), "http://unresolved.test"), variables);
    assertThat(aws.requests.getLast().headers().getFirst("Host"))
        .isEqualTo("bucket.unresolved.test");
    variables.putAll(
        Map.of("HTTP_PROXY", "unresolved.test", "NO_PROXY", ".test", "AWS_SESSION_TOKEN", "token"));
    assertSignedBy("K", variables);
  }

  @Test
  void aServiceIsTrustedIfItsAuthorityIsInTheBundle() throws Exception {
    String keys = " -keystore keys -storepass secret";
    for (String step :
        List.of(
            " -genkeypair -keyalg EC -dname CN=s3 -ext san=ip:127.0.0.1",
            " -exportcert -rfc -file ca.pem")) {
      run(new ProcessBuilder((JDK.resolve("keytool") + step + keys).split(" ")));
    }
    List<String> upload =
        List.of(
            "-Djavax.net.ssl.keyStore=keys",
            "-Djavax.net.ssl.keyStorePassword=secret",
            HttpsUpload.class.getName());
    assertThat(runJava(upload, Map.of("AWS_CA_BUNDLE", "ca.pem"))).contains("uploaded");
    assertThat(runJava(upload, Map.of())).contains("PKIX");
  }

  @Test
  void aStalledHttpsUploadEndsByItsDeadlineAndIsCounted() throws Exception {
    String keytool =
        " -genkeypair -keyalg EC -keystore keys -storepass secret -dname CN=s3 -ext"
            + " san=ip:127.0.0.1";
    run(new ProcessBuilder((JDK.resolve("keytool") + keytool).split(" ")));
    List<String> arguments = new ArrayList<>();
    for (String store : List.of("key", "trust")) {
      arguments.add("-Djavax.net.ssl." + store + "Store=keys");
      arguments.add("-Djavax.net.ssl." + store + "StorePassword=secret");
    }
    arguments.add(StalledUpload.class.getName());
    assertThat(runJava(arguments, Map.of()))
        .contains("skerry_store_timeouts_total{call=\"put\"} 1");
  }

  private void assertSignedBy(String key, Map<String, String> variables) throws Exception {
    String host = "s3.test:" + aws.url().getPort();
    runJava(List.of(Upload.class.getName(), "http://" + host), variables);
    Request upload = aws.requests.getLast();
    assertThat(upload.path()).isEqualTo("/a/key");
    assertThat(upload.headers().getFirst("Host")).isEqualTo("bucket." + host);
    assertThat(upload.headers().getFirst("Authorization")).contains("Credential=" + key + "/");
    assertThat(upload.headers().getFirst("X-Amz-Security-Token")).isEqualTo("token");
  }

  private String runJava(List<String> arguments, Map<String, String> variables) throws Exception {
    Files.writeString(directory.resolve("hosts"), "127.0.0.1 localhost bucket.s3.test\n");
    ProcessBuilder java =
        new ProcessBuilder(
            JDK.resolve("java").toString(),
            "-XX:TieredStopAtLevel=1",
            "-Djdk.net.hosts.file=hosts",
            "-Duser.home=" + directory,
            "-cp",
            System.getProperty("java.class.path"));
    java.command().addAll(arguments);
    String mock = aws.url().toString();
    java.environment().clear();
    java.environment()
        .putAll(
            Map.of(
                "AWS_REGION", "eu-west-1",
                "AWS_CONFIG_FILE", "config",
                "AWS_SHARED_CREDENTIALS_FILE", "credentials",
                "AWS_EC2_METADATA_DISABLED", "true",
                "AWS_EC2_METADATA_SERVICE_ENDPOINT", mock,
                "AWS_ENDPOINT_URL_STS", mock,
                "AWS_ENDPOINT_URL", mock));
    java.environment().putAll(variables);
    return run(java);
  }

  private String run(ProcessBuilder command) throws Exception {
    Path output = directory.resolve("output");
    Process process =
        command
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(output.toFile())
            .start();
    try {
      assertThat(process.waitFor(90, TimeUnit.SECONDS)).as("the process ends").isTrue();
      assertThat(process.exitValue()).as(Files.readString(output)).isZero();
      return Files.readString(output);
    } finally {
      process.destroyForcibly();
    }
  }
}
