package io.skerry.cli.admin;

import io.skerry.runtime.StartupException;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.Optional;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocketFactory;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.MissingNode;

/** Calls nodes' HTTP endpoints. Each failure is an exception whose message names the cause. */
public final class ClusterClient {
  private static final Duration CONNECT_TIME = Duration.ofSeconds(5);
  private static final Duration GET_TIME = Duration.ofSeconds(30);
  private static final Duration POST_TIME = Duration.ofHours(1);

  private record Answer(int status, byte[] body) {}

  private final @Nullable String token;
  private final @Nullable SSLSocketFactory trust;

  public ClusterClient(@Nullable String token, @Nullable Path authority) throws IOException {
    this.token = token;
    this.trust = authority == null ? null : trusting(authority);
  }

  static String escape(String text) {
    return URLEncoder.encode(text, StandardCharsets.UTF_8).replace("+", "%20");
  }

  public JsonNode get(String url) throws IOException {
    return json(url, call("GET", url, GET_TIME));
  }

  /** The body as it is, or empty for 404. */
  Optional<byte[]> download(String url) throws IOException {
    Answer answer = call("GET", url, GET_TIME);
    if (answer.status() == 404) {
      return Optional.empty();
    }
    if (answer.status() != 200) {
      json(url, answer);
    }
    return Optional.of(answer.body());
  }

  /** Asks for a change, and waits until it is done. */
  public JsonNode post(String url) throws IOException {
    return json(url, call("POST", url, POST_TIME));
  }

  /** Whether the node at this URL says that it has caught up. */
  public boolean isReady(String nodeUrl) {
    try {
      return call("GET", nodeUrl + "/ready", CONNECT_TIME).status() == 200;
    } catch (IOException notListening) {
      return false;
    }
  }

  private static JsonNode json(String url, Answer answer) throws IOException {
    JsonNode body;
    try {
      body = JsonMapper.shared().readTree(answer.body());
    } catch (JacksonException notJson) {
      if (answer.status() / 100 == 2) {
        throw new IOException(url + " did not answer as a Skerry gateway does", notJson);
      }
      body = MissingNode.getInstance();
    }
    if (answer.status() == 401 || answer.status() == 403) {
      throw new StartupException(body.path("error").asString("refused") + "; give --token");
    }
    if (answer.status() / 100 != 2) {
      throw new IOException(
          body.path("error").asString(url + " failed") + " (HTTP " + answer.status() + ")");
    }
    return body;
  }

  private Answer call(String method, String url, Duration patience) throws IOException {
    try {
      var connection = (HttpURLConnection) URI.create(url).toURL().openConnection(Proxy.NO_PROXY);
      if (trust != null && connection instanceof HttpsURLConnection secure) {
        secure.setSSLSocketFactory(trust);
      }
      connection.setRequestMethod(method);
      connection.setInstanceFollowRedirects(false);
      connection.setConnectTimeout((int) CONNECT_TIME.toMillis());
      connection.setReadTimeout((int) patience.toMillis());
      if (token != null) {
        connection.setRequestProperty("Authorization", "Bearer " + token);
      }
      int status = connection.getResponseCode();
      try (InputStream body =
          status < 400 ? connection.getInputStream() : connection.getErrorStream()) {
        return new Answer(status, body == null ? new byte[0] : body.readAllBytes());
      }
    } catch (IOException | IllegalArgumentException failure) {
      throw new IOException("no answer from " + url + ": " + failure.getMessage(), failure);
    }
  }

  private static SSLSocketFactory trusting(Path authority) throws IOException {
    try (InputStream pem = Files.newInputStream(authority)) {
      KeyStore roots = KeyStore.getInstance(KeyStore.getDefaultType());
      roots.load(null, null);
      for (Certificate root : CertificateFactory.getInstance("X.509").generateCertificates(pem)) {
        roots.setCertificateEntry("root" + roots.size(), root);
      }
      TrustManagerFactory managers = TrustManagerFactory.getInstance("PKIX");
      managers.init(roots);
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, managers.getTrustManagers(), null);
      return context.getSocketFactory();
    } catch (GeneralSecurityException unusable) {
      throw new IOException(authority + " holds no usable certificate", unusable);
    }
  }
}
