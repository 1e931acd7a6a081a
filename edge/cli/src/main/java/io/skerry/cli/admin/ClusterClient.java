package io.skerry.cli.admin;

import io.skerry.api.read.JsonResponse;
import io.skerry.api.read.ReadApi;
import io.skerry.runtime.security.Authorities;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.ConnectException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.SocketException;
import java.net.URI;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.UUID;
import java.util.function.Consumer;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLHandshakeException;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.MissingNode;

/** Calls nodes' HTTP endpoints. Each failure is an exception whose message names the cause. */
public final class ClusterClient {
  private static final String FORM = "application/x-www-form-urlencoded";
  private static final Duration CONNECT_TIME = Duration.ofSeconds(5);
  private static final Duration GET_TIME = Duration.ofSeconds(30);
  private static final Duration POST_TIME = Duration.ofHours(1);

  private static final Duration TRANSFER_TIME = Duration.ofMinutes(6);
  private static final Duration PROBE_INTERVAL = Duration.ofMinutes(1);

  record Answer(int status, byte[] body) {
    /** Missing if the body is not JSON. */
    JsonNode json() {
      try {
        return JsonMapper.shared().readTree(body);
      } catch (JacksonException notJson) {
        return MissingNode.getInstance();
      }
    }
  }

  /** The node could not be reached, or did not answer in time. */
  static final class NoAnswer extends IOException {
    private static final long serialVersionUID = 1;

    NoAnswer(String url, Exception cause) {
      super("no answer from " + url + ": " + cause.getMessage() + hint(url, cause), cause);
    }

    private static String hint(String url, Exception cause) {
      if (cause instanceof SSLHandshakeException) {
        return "; check --tls-ca, and that the certificate names this host";
      }
      boolean hungUp = cause instanceof SocketException && !(cause instanceof ConnectException);
      return hungUp && url.startsWith("http:") ? "; if it has TLS, use https://" : "";
    }
  }

  /** The node answered with an error. */
  static final class Refused extends IOException {
    private static final long serialVersionUID = 1;

    final int status;

    Refused(int status, String message) {
      super(message);
      this.status = status;
    }
  }

  private final @Nullable String token;
  private final @Nullable SSLSocketFactory trust;

  public ClusterClient(@Nullable String token, @Nullable Path authority) throws IOException {
    this.token = token;
    this.trust = authority == null ? null : trusting(authority);
  }

  static String escape(String text) {
    return URLEncoder.encode(text, StandardCharsets.UTF_8).replace("+", "%20");
  }

  /** Adds a parameter to a URL's query, if it has a value. */
  static void addParameter(StringJoiner query, String name, @Nullable String value) {
    if (value != null) {
      query.add(escape(name) + "=" + escape(value));
    }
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
    check(url, answer);
    return Optional.of(answer.body());
  }

  /** Asks for a change, and waits until it is done. */
  public JsonNode post(String url) throws IOException {
    return json(url, call("POST", url, POST_TIME));
  }

  /** The same, with parameters that may be too long for a URL. */
  JsonNode post(String url, String form) throws IOException {
    return json(url, send(url, FORM, form.getBytes(StandardCharsets.UTF_8), POST_TIME));
  }

  /** Whether the node at this URL says that it has caught up. */
  public boolean isReady(String nodeUrl) {
    return statusOfReady(nodeUrl) == 200;
  }

  /** Zero if there is no answer. */
  private int statusOfReady(String nodeUrl) {
    try {
      return call("GET", nodeUrl + "/ready", CONNECT_TIME).status();
    } catch (IOException notListening) {
      return 0;
    }
  }

  /** Posts a body. The answer may have any status. */
  Answer upload(String url, byte[] body) throws NoAnswer {
    return send(url, "application/octet-stream", body, TRANSFER_TIME);
  }

  private Answer send(String url, String type, byte[] body, Duration patience) throws NoAnswer {
    try {
      return read(post(open("POST", url, patience), type, body));
    } catch (IOException | IllegalArgumentException failure) {
      throw new NoAnswer(url, failure);
    }
  }

  /** An export from a gateway, which throws if it is cut short. */
  InputStream export(
      String gateway, String form, Optional<Duration> timeout, Consumer<String> onWarning)
      throws IOException {
    String url = gateway + "/api/v1/export";
    String mark = UUID.randomUUID().toString();
    String warningMark = UUID.randomUUID().toString();
    var patience = new Patience(timeout, PROBE_INTERVAL, () -> statusOfReady(gateway) != 0);
    Answer refusal;
    try {
      HttpURLConnection connection = open("POST", url, Duration.ZERO);
      connection.setRequestProperty(ReadApi.BREAK_MARK_HEADER, mark);
      connection.setRequestProperty(JsonResponse.WARNING_MARK_HEADER, warningMark);
      byte[] body = form.getBytes(StandardCharsets.UTF_8);
      if (patience.await(() -> post(connection, FORM, body).getResponseCode()) == 200) {
        String warnings = connection.getHeaderField(ReadApi.WARNINGS_HEADER);
        if (warnings != null) {
          URLDecoder.decode(warnings, StandardCharsets.UTF_8).lines().forEach(onWarning);
        }
        return new ExportBody(connection.getInputStream(), mark, warningMark, onWarning, patience);
      }
      refusal = patience.await(() -> read(connection));
    } catch (IOException | IllegalArgumentException failure) {
      throw new NoAnswer(url, failure);
    }
    throw failure(url, refusal);
  }

  /** Throws unless the answer is a success. */
  static void check(String url, Answer answer) throws IOException {
    if (answer.status() / 100 != 2) {
      throw failure(url, answer);
    }
  }

  private static IOException failure(String url, Answer answer) {
    String cause = answer.json().path("error").asString(url + " failed");
    boolean login = answer.status() == 401 || answer.status() == 403;
    return new Refused(
        answer.status(), cause + (login ? "; give --token" : " (HTTP " + answer.status() + ")"));
  }

  private static JsonNode json(String url, Answer answer) throws IOException {
    check(url, answer);
    JsonNode body = answer.json();
    if (body.isMissingNode() && answer.body().length > 0) {
      throw new IOException(url + " did not answer as a Skerry gateway does");
    }
    return body;
  }

  private Answer call(String method, String url, Duration patience) throws NoAnswer {
    try {
      return read(open(method, url, patience));
    } catch (IOException | IllegalArgumentException failure) {
      throw new NoAnswer(url, failure);
    }
  }

  private HttpURLConnection open(String method, String url, Duration patience) throws IOException {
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
    return connection;
  }

  private static HttpURLConnection post(HttpURLConnection connection, String type, byte[] body)
      throws IOException {
    connection.setRequestProperty("Content-Type", type);
    connection.setDoOutput(true);
    try (OutputStream out = connection.getOutputStream()) {
      out.write(body);
    }
    return connection;
  }

  private static Answer read(HttpURLConnection connection) throws IOException {
    int status = connection.getResponseCode();
    try (InputStream body =
        status < 400 ? connection.getInputStream() : connection.getErrorStream()) {
      return new Answer(status, body == null ? new byte[0] : body.readAllBytes());
    }
  }

  private static SSLSocketFactory trusting(Path authority) throws IOException {
    try {
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, Authorities.in(authority), null);
      return context.getSocketFactory();
    } catch (GeneralSecurityException unusable) {
      throw new IOException(authority + " holds no usable certificate", unusable);
    }
  }
}
