package io.skerry.bench.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** One node's page of metrics. */
public final class NodeMetrics {
  private static final Duration TIMEOUT = Duration.ofSeconds(2);
  private static final Pattern LEADER = Pattern.compile("(?m)^skerry_log_leader\\S* 1(\\.0)?$");

  private final StoreClient client;

  NodeMetrics(URI node, @Nullable String token) {
    client = new StoreClient(List.of(node), token, TIMEOUT);
  }

  /** Empty if the node is silent. */
  String text() {
    try (InputStream body = client.open("GET", "/metrics")) {
      return new String(body.readAllBytes(), UTF_8);
    } catch (IOException silent) {
      return "";
    }
  }

  /** How many topics a log node leads. */
  public long topicsLed() {
    return LEADER.matcher(text()).results().count();
  }
}
