package io.skerry.promql.syntax;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PrinterTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          info(m,{__name__="a",b="c"})        | info(m, {__name__="a",b="c"})
          info(m,{})                          | info(m, {})
          m[step()]offset(12*step())          | m[step()] offset (12 * step())
          m offset -step()[min_of(range(),-1h+2d):step()/2] | m offset -step()[min_of(range(), -1h + 2d):step() / 2]
          foo/bar                             | foo / bar
          SUM(rate(m{z='1',a=~"x"}[90m]))by(a) | sum by (a) (rate(m{a=~"x",z="1"}[1h30m]))
          topk without()(3,-(a+b)^2)          | topk without () (3, -(a + b) ^ 2)
          a>bool on(x)group_left b            | a > bool on (x) group_left () b
          m[14d] offset -90d @ end()          | m[2w] @ end() offset -90d
          max_over_time(m@1.5[1h:] offset 1s) | max_over_time(m @ 1.500[1h:] offset 1s)
          m offset 1m smoothed+rate(m[1h]@5 smoothed) | m smoothed offset 1m + rate(m[1h] smoothed @ 5.000)
          {"a.b","c d"!="e"} or {"nan"}       | {"c d"!="e",__name__="a.b"} or {__name__="nan"}
          """)
  void aShortQueryTakesOneLine(String query, String expected) {
    assertThat(format(query)).isEqualTo(expected);
    assertThat(format(expected)).isEqualTo(expected);
  }

  @Test
  void aLongQueryIsSplitAtItsOperators() {
    String name = "m".repeat(95);
    assertThat(format("sum by(a)(rate(" + name + "[5m]))/2"))
        .isEqualTo("  sum by (a) (\n    rate(\n      " + name + "[5m]\n    )\n  )\n/\n  2");
    assertThat(format("info(" + name + ",{})")).isEqualTo("info(\n  " + name + ",\n  {}\n)");
  }

  @Test
  void aDurationThatDependsOnTheStepIsNotShownAsANumber() {
    assertThatThrownBy(() -> Parser.parseWithFixedDurations("m[step()+1]"))
        .hasMessageContaining("step()");
  }

  private static String format(String query) {
    return Printer.format(Parser.parseAsWritten(query));
  }
}
