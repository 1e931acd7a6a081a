package io.skerry.runtime.http;

/**
 * An endpoint. It runs on one of the server's I/O threads, so it may compute but must not block. It
 * answers at once, or keeps the exchange and answers later from any thread.
 */
@FunctionalInterface
public interface HttpHandler {
  /** A thrown {@link HttpException} becomes its status, and any other exception a 500. */
  void handle(HttpExchange exchange);
}
