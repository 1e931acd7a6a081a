package io.skerry.bench.answers;

import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.json.JsonMapper;

/** One series of a query's JSON answer, with its values at the times that will be checked. */
public record Answer(Map<String, String> labels, Map<Long, Double> valueAtMillis) {
  public static List<Answer> read(InputStream body, LongPredicate timesMillis) throws IOException {
    try (JsonParser json = JsonMapper.shared().createParser(body)) {
      while (!"result".equals(json.nextName())) {
        if (json.currentToken() == null) {
          throw new IOException("the answer has no result");
        }
      }
      json.nextToken();
      List<Answer> series = new ArrayList<>();
      while (json.nextToken() == JsonToken.START_OBJECT) {
        series.add(readSeries(json, timesMillis));
      }
      return series;
    }
  }

  private static Answer readSeries(JsonParser json, LongPredicate timesMillis) throws IOException {
    Answer answer = new Answer(new HashMap<>(), new HashMap<>());
    for (String key = json.nextName(); key != null; key = json.nextName()) {
      json.nextToken();
      switch (key) {
        case "metric" -> {
          for (String name = json.nextName(); name != null; name = json.nextName()) {
            answer.labels.put(name, json.nextStringValue());
          }
        }
        case "value" -> answer.readPoint(json, timesMillis);
        case "values" -> {
          while (json.nextToken() == JsonToken.START_ARRAY) {
            answer.readPoint(json, timesMillis);
          }
        }
        default -> json.skipChildren();
      }
    }
    return answer;
  }

  private void readPoint(JsonParser json, LongPredicate timesMillis) throws IOException {
    json.nextToken();
    long millis = Math.round(json.getDoubleValue() * 1000);
    json.nextToken();
    if (timesMillis.test(millis)
        && valueAtMillis.put(
                millis, Double.parseDouble(json.getString().replace("Inf", "Infinity")))
            != null) {
      throw new IOException(labels + " has two values at " + millis);
    }
    json.nextToken();
  }
}
