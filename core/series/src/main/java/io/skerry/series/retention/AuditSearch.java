package io.skerry.series.retention;

import io.skerry.series.Condition;
import io.skerry.series.retention.AuditLine.MaskedCondition;
import io.skerry.series.retention.AuditLine.MaskedSelector;
import java.util.List;
import java.util.function.Predicate;

/** Finds deletes by a label value, of which their {@link AuditLine}s have only the digest. */
public final class AuditSearch {
  private AuditSearch() {}

  /**
   * The ids of the deletes whose selectors were all {@linkplain Selector#isConfinedTo confined}.
   */
  public static List<Long> deletesConfinedTo(String label, String value, List<AuditLine> lines) {
    return lines.stream()
        .filter(line -> line.deleted().filter(each -> isConfined(each, label, value)).isPresent())
        .map(AuditLine::id)
        .toList();
  }

  private static boolean isConfined(AuditLine.Masked delete, String label, String value) {
    String digest = AuditLine.digest(delete.salt(), value);
    Predicate<MaskedSelector> confined =
        masked ->
            new Selector(masked.conditions().stream().map(AuditSearch::onDigests).toList())
                .isConfinedTo(label, digest);
    return delete.selectors().isEmpty()
        ? delete.doubtful().stream().anyMatch(confined)
        : delete.selectors().stream().allMatch(confined);
  }

  private static Condition onDigests(MaskedCondition masked) {
    Condition blank = masked.condition();
    return new Condition(blank.type(), blank.label(), String.join("|", masked.digests()));
  }
}
