package io.skerry.promql;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.promql.syntax.QueryTimes;
import io.skerry.series.Labels;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** A template refers to groups by Go's rules. */
class LabelReplaceTest {
  @Test
  void aReferenceTakesEveryLetterAndDigit() {
    assertThat(replaced("<$1é>", "(n).*")).isEqualTo("<>");
    assertThat(replaced("<$1٣>", "(n).*")).isEqualTo("<>");
    assertThat(replaced("<${é}>", "(n).*")).isEqualTo("<>");
    assertThat(replaced("${1}é $1€", "(n).*")).isEqualTo("né n€");
  }

  @Test
  void aSharedNameMeansTheFirstGroupThatTookPart() {
    assertThat(replaced("$x", "(?P<x>n).*|(?P<x>s).*")).isEqualTo("n");
    assertThat(replaced("$x", "(?P<x>s).*|(?P<x>n).*")).isEqualTo("n");
    assertThat(replaced("<$x>", "(?P<x>s?)(?P<x>n).*")).isEqualTo("<>");
  }

  private static String replaced(String template, String regex) {
    var store = new TestStore();
    store.add(Labels.of("__name__", "m", "site", "north"), 0, 1);
    String query = "label_replace(m, 'out', '%s', 'site', '%s')".formatted(template, regex);
    var shards = store.shards(1, new Random(1));
    var run = TestStore.run(query, QueryTimes.instant(0), true, shards, TestStore.budget());
    return Results.series(run.result()).getFirst().labels().get("out");
  }
}
