package io.skerry.systemtests.queries;

import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;

/** A successful answer, and the time until its last byte. */
record Timed(double millis, byte[] body) {
  static Timed get(URI store, String path) throws IOException {
    long start = System.nanoTime();
    var connection = (HttpURLConnection) store.resolve(path).toURL().openConnection();
    if (connection.getResponseCode() != 200) {
      throw new IOException(store + path + ": status " + connection.getResponseCode());
    }
    try (var in = connection.getInputStream()) {
      byte[] body = in.readAllBytes();
      return new Timed((System.nanoTime() - start) / 1e6, body);
    }
  }
}
