package io.skerry.promql;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.promql.syntax.QueryTimes;
import io.skerry.series.Labels;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Whatever drops a metric's name drops its type and unit too. */
class DroppedTypesTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "irate(a{id='2'}[5m])                              | id zone                   | 1",
        "sum without (id) (irate(a[5m]))                   | zone                      | 2",
        "sum without (id) (max_over_time((a * 1)[2m:1m]))  | zone                      | 120",
        "a{id='2'} * on (zone) group_left () a{id='1'}     | id zone                   | 3600",
        "sum without (id) (a{id='2'})                      | __type__ __unit__ zone    | 60",
        "last_over_time(a{id='2'}[5m]) > 1                 | __name__ __type__ __unit__ id zone |"
            + " 60"
      })
  void theyGoWithTheName(String text, String labels, double value) {
    var store = new TestStore();
    Labels plain = Labels.of("__name__", "a", "zone", "z", "id", "1");
    Labels typed = plain.with("id", "2").with("__type__", "counter").with("__unit__", "bytes");
    for (int seconds : new int[] {0, 60}) {
      store.add(plain, seconds * 1000L, seconds);
      store.add(typed, seconds * 1000L, seconds);
    }
    Labels expected = typed.retain(name -> (" " + labels + " ").contains(" " + name + " "));
    for (boolean pushDown : new boolean[] {true, false}) {
      var shards = store.shards(2, new Random(1));
      var answer =
          TestStore.run(text, QueryTimes.instant(60_000), pushDown, shards, TestStore.budget());
      assertThat(Results.series(answer.result()))
          .singleElement()
          .satisfies(
              series -> assertThat(series.labels()).isEqualTo(expected),
              series -> assertThat(series.values()).containsExactly(value));
    }
  }
}
