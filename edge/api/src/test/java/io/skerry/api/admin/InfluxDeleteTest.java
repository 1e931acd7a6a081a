package io.skerry.api.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.skerry.runtime.http.HttpException;
import io.skerry.series.Matcher;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class InfluxDeleteTest {
  @Test
  void comparisonsBecomeMatchers() {
    assertThat(InfluxDelete.matchers("a=\"x \\\" AND y\" and \"b c\" != 'z'\tAND d=5"))
        .containsExactly(
            Matcher.equal("a", "x \" AND y"),
            new Matcher(Matcher.Type.NOT_EQUAL, "b c", "z"),
            Matcher.equal("d", "5"));
  }

  @Test
  void aMeasurementIsTheLiteralStartOfAName() {
    Matcher name = InfluxDelete.matchers("_measurement=\"m.1\"").getFirst();
    assertThat(name.matches("m.1_kwh")).isTrue();
    assertThat(name.matches("mx1_kwh") || name.matches("m.10_kwh")).isFalse();
    Matcher both = InfluxDelete.matchers("_field=\"kwh\" AND _measurement=\"m\"").getFirst();
    assertThat(both.matches("m_kwh")).isTrue();
    assertThat(both.matches("m_kwh_total")).isFalse();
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
        "(a=\"1\")",
        "_value=1",
        "_measurement!=\"m\"",
        "_measurement=\"m\" AND _measurement=\"n\""
      })
  void whatCannotBeHonouredIsRefused(String predicate) {
    assertThatThrownBy(() -> InfluxDelete.matchers(predicate)).isInstanceOf(HttpException.class);
  }
}
