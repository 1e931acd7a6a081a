package io.skerry.bench.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Calls a store's read and admin endpoints, taking its URLs in turn. */
public final class StoreClient {
  private static final Duration TIMEOUT = Duration.ofMinutes(5);

  private final List<URI> urls;
  private final Set<URI> unready = new HashSet<>();
  private volatile List<URI> usable;
  private final @Nullable String token;
  private final Duration timeout;
  private final AtomicInteger turn = new AtomicInteger();
  private final HttpClient http =
      HttpClient.newBuilder()
          .version(HttpClient.Version.HTTP_1_1)
          .connectTimeout(Duration.ofSeconds(5))
          .build();

  public StoreClient(List<URI> urls, @Nullable String token) {
    this(urls, token, TIMEOUT);
  }

  /** Makes a client that hangs up if a response has not begun within {@code timeout}. */
  public StoreClient(List<URI> urls, @Nullable String token, Duration timeout) {
    this.timeout = timeout;
    this.urls = List.copyOf(urls);
    this.usable = this.urls;
    this.token = token;
  }

  public static String escape(String parameter) {
    return URLEncoder.encode(parameter, UTF_8);
  }

  /** Returns the URLs that have not failed their last health check, or all if each one has. */
  public List<URI> urls() {
    return usable;
  }

  /** Takes the outcome of a {@linkplain HealthChecks health check}. */
  public synchronized void setReady(URI url, boolean ready) {
    if (ready ? unready.remove(url) : unready.add(url)) {
      List<URI> rest = urls.stream().filter(other -> !unready.contains(other)).toList();
      usable = rest.isEmpty() ? urls : rest;
    }
  }

  private URI next(String path) {
    List<URI> choices = usable;
    return choices.get(Math.floorMod(turn.getAndIncrement(), choices.size())).resolve(path);
  }

  public NodeMetrics metricsOf(URI node) {
    return new NodeMetrics(node, token);
  }

  /** Returns the header line that carries the token, or nothing. */
  public String authorizationHeader() {
    return token == null ? "" : "Authorization: Bearer " + token + "\r\n";
  }

  public JsonNode get(String path) throws IOException {
    return json(open("GET", path));
  }

  public JsonNode post(String path) throws IOException {
    return json(open("POST", path));
  }

  /** Returns the body of a successful response as it arrives. */
  public InputStream open(String method, String path) throws IOException {
    URI url = next(path);
    HttpRequest.Builder request =
        HttpRequest.newBuilder(url)
            .timeout(timeout)
            .method(method, HttpRequest.BodyPublishers.noBody());
    if (token != null) {
      request.header("Authorization", "Bearer " + token);
    }
    HttpResponse<InputStream> response;
    try {
      response = http.send(request.build(), HttpResponse.BodyHandlers.ofInputStream());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while calling " + url);
    } catch (IOException e) {
      throw new IOException("no answer from " + url + ": " + e, e);
    }
    if (response.statusCode() / 100 == 2) {
      return response.body();
    }
    try (InputStream body = response.body()) {
      String text = new String(body.readNBytes(500), UTF_8);
      throw failure(method, url, response.statusCode(), text);
    }
  }

  /**
   * Like {@link #open} for a large body. It reads the socket on the caller's thread, where the
   * other client hands every 16 KiB from one thread to the next, which costs more than checking
   * them.
   */
  public InputStream download(String path) throws IOException {
    URI url = next(path);
    var connection = (HttpURLConnection) url.toURL().openConnection(Proxy.NO_PROXY);
    connection.setConnectTimeout(5000);
    connection.setReadTimeout((int) TIMEOUT.toMillis());
    if (token != null) {
      connection.setRequestProperty("Authorization", "Bearer " + token);
    }
    int status = connection.getResponseCode();
    if (status / 100 == 2) {
      return connection.getInputStream();
    }
    try (InputStream body = connection.getErrorStream()) {
      String text = body == null ? "" : new String(body.readNBytes(500), UTF_8);
      throw failure("GET", url, status, text);
    }
  }

  private static IOException failure(String method, URI url, int status, String text) {
    return new IOException(
        "%s %s answered %d: %s".formatted(method, url.getPath(), status, text.strip()));
  }

  private static JsonNode json(InputStream body) throws IOException {
    try (body) {
      return JsonMapper.shared().readTree(body);
    } catch (JacksonException e) {
      throw new IOException("the response broke off or is not JSON: " + e.getMessage(), e);
    }
  }
}
