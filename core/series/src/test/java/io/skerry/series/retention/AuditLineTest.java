package io.skerry.series.retention;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.series.Matcher;
import java.util.List;
import org.junit.jupiter.api.Test;

class AuditLineTest {
  private static final Matcher METRIC = Matcher.metric("power");

  @Test
  void aLineHoldsNoValueThatItsDeleteLists() {
    AuditLine line =
        line(
            METRIC,
            Matcher.equal("customer", "Ann"),
            new Matcher(Matcher.Type.REGEX, "meter", "m\\.1|m\\.2"),
            new Matcher(Matcher.Type.NOT_EQUAL, "site", "north"));
    assertThat(line.toString())
        .contains("power", "customer=sha256(")
        .doesNotContain("Ann", "m.1", "m\\", "north");
  }

  @Test
  void unmaskingSelectsWhatTheDeleteDidAmongTheValuesOffered() {
    Matcher pattern = new Matcher(Matcher.Type.REGEX, "phase", "l[12]");
    Unmasker unmasker =
        new Unmasker(
            List.of(
                line(Matcher.equal("customer", "Ann"), pattern),
                line(Matcher.equal("customer", "gone")),
                line(new Matcher(Matcher.Type.REGEX, "customer", "a\\.b|Ann|gone")),
                line(METRIC, new Matcher(Matcher.Type.NOT_EQUAL, "customer", "Bob")),
                line(METRIC, new Matcher(Matcher.Type.NOT_EQUAL, "customer", "gone"))));
    assertThat(unmasker.labels()).containsExactly("customer");
    List.of("Ann", "Bob", "a.b", "axb").forEach(value -> unmasker.offer("customer", value));
    assertThat(unmasker.deletes())
        .map(delete -> delete.deletion().selectors().toString())
        .containsExactly(
            "[{customer=\"Ann\",phase=~\"l[12]\"}]",
            "[]",
            "[{customer=~\"Ann|a\\\\.b\"}]",
            "[{__name__=\"power\",customer!=\"Bob\"}]",
            "[{__name__=\"power\"}]");
  }

  private static AuditLine line(Matcher... matchers) {
    Deletion deletion = new Deletion(List.of(Selector.of(List.of(matchers))), 0, 1);
    return AuditLine.ofDelete(
        new Deletes.Delete(1, 1, 1, deletion, Deletes.Reach.EVERYWHERE), "admin", "salt");
  }
}
