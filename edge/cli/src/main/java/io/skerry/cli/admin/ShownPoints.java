package io.skerry.cli.admin;

import io.skerry.series.Labels;
import io.skerry.series.SeriesKey;
import java.io.IOException;
import java.io.InputStream;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.function.BiPredicate;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.json.JsonMapper;

/** What a cluster shows before a restore writes into it. Thread-safe. */
record ShownPoints(ClusterClient client, String gateway) {
  /** Whether a selected point passes a test of its series and time. A bucket is its last point. */
  boolean any(List<String> matches, long minNanos, long maxNanos, BiPredicate<SeriesKey, Long> test)
      throws IOException {
    try (InputStream lines = export(matches, minNanos, maxNanos);
        JsonParser json = JsonMapper.shared().createParser(lines)) {
      SeriesKey key = new SeriesKey();
      while (json.nextToken() != null) {
        for (String member; (member = json.nextName()) != null; json.skipChildren()) {
          json.nextToken();
          if (member.equals("metric")) {
            Labels labels = labels(json);
            key.set(labels.metric(), labels.key(), 0, labels.key().length);
          }
          while (member.equals("timestamps") && json.nextToken() != JsonToken.END_ARRAY) {
            if (test.test(key, json.getLongValue())) {
              return true;
            }
          }
        }
      }
      return false;
    } catch (JacksonException broken) {
      throw brokeOff(broken);
    }
  }

  private static Labels labels(JsonParser json) {
    Labels.Builder labels = Labels.builder();
    for (String name; (name = json.nextName()) != null; ) {
      labels.set(name, json.nextStringValue());
    }
    return labels.build();
  }

  private IOException brokeOff(JacksonException cause) {
    return new IOException(
        "an export from " + gateway + " broke off: " + cause.getOriginalMessage(), cause);
  }

  private InputStream export(List<String> matches, long minNanos, long maxNanos)
      throws IOException {
    String form = form(matches, minNanos, maxNanos) + "&rollups=last";
    return client.export(gateway, form, Optional.empty(), _ -> {});
  }

  static String form(List<String> matches, long minNanos, long maxNanos) {
    StringJoiner form = new StringJoiner("&");
    matches.forEach(selector -> ClusterClient.addParameter(form, "match[]", selector));
    if (minNanos > Long.MIN_VALUE) {
      ClusterClient.addParameter(form, "start", Instant.EPOCH.plusNanos(minNanos).toString());
    }
    ClusterClient.addParameter(form, "end", Instant.EPOCH.plusNanos(maxNanos).toString());
    ClusterClient.addParameter(form, "precision", "ns");
    return form.toString();
  }
}
