package io.skerry.api.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.skerry.runtime.http.HttpException;
import io.skerry.series.Condition;
import io.skerry.series.Labels;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class InfluxPredicateTest {
  @Test
  void quotesAndSpacingAreRead() {
    var predicate = parse("a=\"x \\\" AND y\" and \"b c\" != 'z'\tAND d=5");
    assertThat(passes(predicate.certain(), Map.of("a", "x \" AND y", "b c", "y", "d", "5")))
        .isTrue();
    assertThat(passes(predicate.certain(), Map.of("a", "x \" AND y", "b c", "z", "d", "5")))
        .isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"t=\"\"", "t!=\"a\"", "t!=\"\"", "t=\"a\""})
  void anAbsentTagNeverMatches(String predicate) {
    assertThat(passes(parse(predicate).certain(), Map.of("other", "a"))).isFalse();
  }

  @ParameterizedTest
  @CsvSource({
    "_measurement=m.1, m.1_kwh, true, false",
    "_measurement=m.1, mx1_kwh, false, false",
    "_measurement=m.1, m.10_kwh, false, false",
    "_measurement=net, net_response_time, false, true",
    "_measurement=net_response, net_response_time, false, true",
    "_measurement=net_response, net_drops, false, false",
    "_field=power, meter_power, true, false",
    "_field=power, meter_reactive_power, false, true",
    "_field=reactive_power, meter_reactive_power, false, true",
    "_field=power, meter_horsepower, false, false",
    "_field=bytes_in AND _measurement=net, net_bytes_in, true, false",
    "_field=bytes AND _measurement=net, net_bytes_in, false, false"
  })
  void aNameIsCertainOnlyIfItHasOneReading(
      String predicate, String metric, boolean certain, boolean ambiguous) {
    Map<String, String> series = Map.of(Labels.METRIC_NAME, metric);
    assertThat(passes(parse(predicate).certain(), series)).isEqualTo(certain);
    assertThat(passes(parse(predicate).ambiguous(), series)).isEqualTo(ambiguous);
  }

  @Test
  void aTagIsFoundWhereAWriteMovedIt() {
    Map<String, String> moved = Map.of("db", "grid", "exported_db", "orders");
    assertThat(passes(parse("db=orders").certain(), moved)).isTrue();
    assertThat(passes(parse("db!=grid").certain(), moved)).isTrue();
    assertThat(passes(parse("db!=grid").certain(), Map.of("db", "grid"))).isFalse();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "a=\"1\" OR b=\"2\"",
        "a=\"1\" b=\"2\"",
        "a=\"1\" AND",
        "a=\"1",
        "a=~/x/",
        "a>1",
        "\"\"!=\"keep\"",
        "''='revision<=x'",
        "(a=\"1\")",
        "_value=1",
        "_measurement!=\"m\"",
        "_measurement=\"m\" AND _measurement=\"n\"",
        "db=\"grid\"",
        "db!=\"orders\""
      })
  void whatCannotBeHonouredIsRefused(String predicate) {
    assertThatThrownBy(() -> parse(predicate)).isInstanceOf(HttpException.class);
  }

  private static InfluxPredicate parse(String text) {
    return InfluxPredicate.parse(text, Map.of("db", "grid"));
  }

  private static boolean passes(Optional<List<Condition>> conditions, Map<String, String> series) {
    return conditions.isPresent()
        && conditions.get().stream()
            .allMatch(each -> each.compile().matches(series.getOrDefault(each.label(), "")));
  }
}
