package io.skerry.api.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.runtime.security.Caller;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class TopQueriesTest {
  private final TopQueries top = new TopQueries();

  @Test
  void eachListHasItsOwnOrder() {
    for (int minute = 0; minute < 4; minute++) {
      add("often", 1, 10, minute);
      add("often", 1, 10, minute);
      add("steady", 300, 10, minute);
    }
    add("slow", 1000, 10, 3);
    add("large", 5, 5000, 3);

    JsonNode lists = lists(10, 3);
    assertThat(lists.at("/topByCount/0/count").asInt()).isEqualTo(8);
    assertThat(lists.at("/topByAvgDuration/0/query").asString()).isEqualTo("slow");
    assertThat(lists.at("/topBySumDuration/0/sumDurationSeconds").asDouble()).isEqualTo(1.2);
    assertThat(lists.at("/topByAvgMemoryUsage/0/query").asString()).isEqualTo("large");
    assertThat(lists.at("/topByCount/0/timeRangeSeconds").asInt()).isEqualTo(3600);
    assertThat(lists(1, 3).at("/topByCount/0/count").asInt()).isEqualTo(4);
    assertThat(lists(10, 14).get("topByCount")).isEmpty();
  }

  @Test
  void longTextsStayApartAndTheOldestMakeRoom() {
    String start = "x".repeat(2000);
    for (int number = 0; number < 10_000; number++) {
      add(start + number, 1, number, 0);
    }
    JsonNode kept = lists(10, 0).get("topByAvgMemoryUsage");
    assertThat(kept.size()).isBetween(1000, TopQueries.BYTES_MAX / 4000);
    assertThat(kept.at("/0/avgMemoryBytes").asInt()).isEqualTo(9999);
  }

  private void add(String text, long millis, long bytes, int minute) {
    var subject = new Subject(text, 3_600_000);
    top.add(Caller.ANONYMOUS, "/", subject, millis * 1_000_000, bytes, nanos(minute));
  }

  private JsonNode lists(int minutes, int minute) {
    return JsonMapper.shared()
        .readTree(top.toJson(_ -> true, 10_000, minutes * 60_000L, nanos(minute)));
  }

  private static long nanos(int minute) {
    return Duration.ofMinutes(minute).toNanos();
  }
}
