package io.skerry.runtime.http;

import io.skerry.runtime.security.Access;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * An endpoint and the rules for reaching it.
 *
 * @param path a literal path, in which a segment {@code {name}} matches any one segment
 * @param maxBodyBytes a longer body gets 413. Counts bytes as sent: the server decompresses nothing
 * @param form whether the body adds to the parameters, and so must be URL-encoded. If not, the
 *     handler must read it
 * @param nextBatchNanos if the handler only gathers requests for batches: when, by {@link
 *     System#nanoTime}, the next is made. The server may put off reading requests until shortly
 *     before. A time that has passed means at once. Asked from any thread
 * @param refusal words what the server itself refuses once it has accepted the token
 * @param bulk tells from the start of a body whether it gives way while many are arriving
 */
public record Route(
    List<String> methods,
    String path,
    Access access,
    int maxBodyBytes,
    boolean form,
    HttpHandler handler,
    @Nullable LongSupplier nextBatchNanos,
    Refusal refusal,
    BiPredicate<HttpExchange, HttpExchange.Body> bulk) {
  /** Answers with an error. */
  public interface Refusal {
    void send(HttpExchange exchange, int status, String cause);
  }

  private static final int DEFAULT_MAX_BODY_BYTES = 1 << 20;

  /** Serves GET and HEAD. */
  public static Route get(String path, Access access, HttpHandler handler) {
    return of(List.of("GET", "HEAD"), path, access, true, handler);
  }

  /** Serves POST, with a raw body of up to 1 MiB. */
  public static Route post(String path, Access access, HttpHandler handler) {
    return of(List.of("POST"), path, access, false, handler);
  }

  /** Serves POST, with parameters from the URL and from a form of up to 1 MiB. */
  public static Route postForm(String path, Access access, HttpHandler handler) {
    return of(List.of("POST"), path, access, true, handler);
  }

  /** Serves DELETE. */
  public static Route delete(String path, Access access, HttpHandler handler) {
    return of(List.of("DELETE"), path, access, true, handler);
  }

  /** Serves GET and POST, with parameters from the URL and from a form of up to 1 MiB. */
  public static Route getOrForm(String path, Access access, HttpHandler handler) {
    return of(List.of("GET", "POST"), path, access, true, handler);
  }

  /** Serves POST and PUT, with parameters from the URL and from a form of up to 1 MiB. */
  public static Route postOrPutForm(String path, Access access, HttpHandler handler) {
    return of(List.of("POST", "PUT"), path, access, true, handler);
  }

  private static Route of(
      List<String> methods, String path, Access access, boolean form, HttpHandler handler) {
    return new Route(
        methods,
        path,
        access,
        DEFAULT_MAX_BODY_BYTES,
        form,
        handler,
        null,
        HttpExchange::fail,
        (_, _) -> false);
  }

  public Route withMaxBodyBytes(int limit) {
    return new Route(methods, path, access, limit, form, handler, nextBatchNanos, refusal, bulk);
  }

  public Route withBatches(LongSupplier nextNanos) {
    return new Route(methods, path, access, maxBodyBytes, form, handler, nextNanos, refusal, bulk);
  }

  public Route withRefusal(Refusal other) {
    return new Route(
        methods, path, access, maxBodyBytes, form, handler, nextBatchNanos, other, bulk);
  }

  public Route withBulk(BiPredicate<HttpExchange, HttpExchange.Body> test) {
    return new Route(
        methods, path, access, maxBodyBytes, form, handler, nextBatchNanos, refusal, test);
  }
}
