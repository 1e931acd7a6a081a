package io.skerry.cli.admin;

import io.skerry.api.admin.StoreApi;
import io.skerry.base.Invariant;
import io.skerry.base.bytes.Slice;
import io.skerry.base.env.ObjectStore;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** A cluster's object store, read through one of its gateways. It takes only holds and tokens. */
final class GatewayStore implements ObjectStore {
  /** Long enough for a gateway to restart. */
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  private static final Duration RETRY_AFTER = Duration.ofMillis(100);

  private interface Request<T> {
    T send() throws IOException;
  }

  private final ClusterClient client;
  private final String url;

  private GatewayStore(ClusterClient client, String admin) {
    this.client = client;
    url = admin + "/store/";
  }

  /** Fails at once on a wrong address or token, which later reads would keep trying. */
  static GatewayStore connect(ClusterClient client, String admin) throws IOException {
    GatewayStore store = new GatewayStore(client, admin);
    if (client.download(store.url + "object?key=cluster/spec").isEmpty()) {
      throw new IOException(store.url + " is not served: is this a gateway?");
    }
    return store;
  }

  /** Where the store itself is. */
  String location() throws IOException {
    return text("location");
  }

  @Override
  public Optional<byte[]> get(String key) throws IOException {
    return fetch("object?key=" + ClusterClient.escape(key));
  }

  @Override
  public byte[] getRange(String key, long offset, int length) throws IOException {
    byte[] content = new byte[length];
    for (int done = 0; done < length; ) {
      int step = Math.min(length - done, StoreApi.MAX_RANGE_BYTES);
      String range = "&offset=" + (offset + done) + "&length=" + step;
      byte[] part =
          fetch("object?key=" + ClusterClient.escape(key) + range)
              .orElseThrow(() -> new NoSuchFileException(key));
      if (part.length != step) {
        throw new IOException(
            "the gateway sent " + part.length + " of " + step + " bytes of " + key);
      }
      System.arraycopy(part, 0, content, done, step);
      done += step;
    }
    return content;
  }

  @Override
  public List<String> list(String prefix) throws IOException {
    return text("keys?prefix=" + ClusterClient.escape(prefix)).lines().toList();
  }

  private String text(String request) throws IOException {
    return new String(
        fetch(request).orElseThrow(() -> new IOException(url + " is not served by this gateway")),
        StandardCharsets.UTF_8);
  }

  private Optional<byte[]> fetch(String request) throws IOException {
    return patiently(() -> client.download(url + request));
  }

  private <T> T patiently(Request<T> request) throws IOException {
    long deadline = System.nanoTime() + PATIENCE.toNanos();
    while (true) {
      try {
        return request.send();
      } catch (IOException failure) {
        if (System.nanoTime() - deadline > 0) {
          throw failure;
        }
      }
      try {
        Thread.sleep(RETRY_AFTER);
      } catch (InterruptedException stopped) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException("stopped while reading from " + url);
      }
    }
  }

  @Override
  public void put(String key, Slice content) throws IOException {
    Invariant.check(content.length() == 0, "holds and tokens are empty");
    if (StoreApi.TOKEN.matcher(key).matches()) {
      var _ = patiently(() -> client.post(url + "token?key=" + ClusterClient.escape(key)));
    } else {
      client.post(url + "hold?key=" + ClusterClient.escape(key));
    }
  }

  @Override
  public boolean putIfAbsent(String key, Slice content) throws IOException {
    throw new IOException(url + " takes only holds and tokens");
  }

  @Override
  public void delete(String key) throws IOException {
    client.post(url + "release?key=" + ClusterClient.escape(key));
  }
}
