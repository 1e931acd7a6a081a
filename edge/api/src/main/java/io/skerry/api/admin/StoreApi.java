package io.skerry.api.admin;

import io.skerry.base.bytes.Slice;
import io.skerry.base.env.ObjectStore;
import io.skerry.base.env.StoreNeed;
import io.skerry.runtime.http.HttpException;
import io.skerry.runtime.http.HttpExchange;
import io.skerry.runtime.http.ResponseStream;
import io.skerry.runtime.http.Route;
import io.skerry.runtime.security.Access;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.regex.Pattern;

/**
 * Lets {@code skerry backup} read the cluster's object store and hold files in it, so that it needs
 * neither a way to the store nor its credentials.
 */
public final class StoreApi {
  /** The most that one request may ask of a data file. */
  public static final int MAX_RANGE_BYTES = 4 << 20;

  /** Requests beyond these get 503, which bounds the memory that backups can take. */
  public static final int MAX_REQUESTS = 16;

  private static final String PART = "/[\\w-][\\w.-]{0,99}";
  private static final Pattern KEY =
      Pattern.compile("(?:cluster|formats|incarnations|manifests|regions)(?:" + PART + "){1,4}");

  /** Never the whole of the store's files, which could be millions. */
  private static final Pattern PREFIX = Pattern.compile(KEY.pattern() + "/");

  private static final String TOKENS = "cluster/backups/";

  /** What a backup leaves in its cluster's store. It is empty, and cannot be deleted from here. */
  public static final Pattern TOKEN = Pattern.compile(TOKENS + "[0-9]{1,18}-[0-9a-f-]{36}");

  /** The only other objects that can be written from here, which are empty too. */
  private static final Pattern HOLD =
      Pattern.compile("cluster/holds/[0-9]{1,9}(?:-[0-9]{1,18}){2}(?:-firm)?");

  private interface Read {
    Optional<byte[]> run() throws IOException;
  }

  private final ObjectStore store;
  private final String location;
  private final Semaphore requests = new Semaphore(MAX_REQUESTS);

  /** The location is as the gateway was given it, with a directory's path made absolute. */
  public StoreApi(ObjectStore store, String location) {
    this.store = store;
    this.location = location;
  }

  public List<Route> routes() {
    return List.of(
        Route.get("/admin/store/keys", Access.BACKUP, this::list),
        Route.get(
            "/admin/store/location",
            Access.BACKUP,
            exchange -> exchange.respond(200, "text/plain", location)),
        Route.get("/admin/store/object", Access.BACKUP, this::get),
        Route.postForm(
            "/admin/store/hold", Access.BACKUP, exchange -> change(exchange, HOLD, true)),
        Route.postForm(
            "/admin/store/token", Access.BACKUP, exchange -> change(exchange, TOKEN, true)),
        Route.postForm(
            "/admin/store/release", Access.BACKUP, exchange -> change(exchange, HOLD, false)));
  }

  private void change(HttpExchange exchange, Pattern keys, boolean stored) {
    String key = required(exchange, "key", keys);
    serve(
        exchange,
        () -> {
          if (stored) {
            store.put(key, Slice.EMPTY);
          } else {
            store.delete(key);
          }
          return Optional.of(new byte[0]);
        });
  }

  private void list(HttpExchange exchange) {
    String prefix = required(exchange, "prefix", PREFIX);
    serve(
        exchange,
        () -> Optional.of(String.join("\n", store.list(prefix)).getBytes(StandardCharsets.UTF_8)));
  }

  private void get(HttpExchange exchange) {
    String key = required(exchange, "key", KEY);
    if (!key.endsWith(".data") && exchange.parameter("offset") == null) {
      serve(exchange, () -> store.get(key));
      return;
    }
    long offset = Long.parseLong(required(exchange, "offset", Pattern.compile("[0-9]{1,18}")));
    int length = Integer.parseInt(required(exchange, "length", Pattern.compile("[1-9][0-9]{0,8}")));
    if (length > MAX_RANGE_BYTES) {
      throw new HttpException(400, "the length must be at most " + MAX_RANGE_BYTES);
    }
    serve(exchange, () -> range(key, offset, length));
  }

  private Optional<byte[]> range(String key, long offset, int length) throws IOException {
    try {
      return Optional.of(store.getRange(key, offset, length));
    } catch (IOException failure) {
      if (store.list(key.substring(0, key.lastIndexOf('/') + 1)).contains(key)) {
        throw failure;
      }
      return Optional.empty();
    }
  }

  private static String required(HttpExchange exchange, String name, Pattern form) {
    String value = exchange.parameter(name);
    if (value == null || !form.matcher(value).matches()) {
      throw new HttpException(400, "the parameter " + name + " must match " + form);
    }
    return value;
  }

  private void serve(HttpExchange exchange, Read read) {
    if (!requests.tryAcquire()) {
      throw new HttpException(503, MAX_REQUESTS + " reads of the store are under way");
    }
    Thread.ofVirtual().name("store-read").start(() -> answer(exchange, read));
  }

  private void answer(HttpExchange exchange, Read read) {
    try {
      Optional<byte[]> content = StoreNeed.READ.run(read::run);
      if (content.isEmpty()) {
        exchange.fail(404, "the store has no such object");
        return;
      }
      try (ResponseStream out = exchange.stream(200, "application/octet-stream")) {
        out.write(content.get());
        out.finish();
      }
    } catch (IOException | RuntimeException failure) {
      exchange.fail(503, "cannot read the object store: " + failure.getMessage());
    } finally {
      requests.release();
    }
  }
}
