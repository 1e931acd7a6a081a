package io.skerry.series.retention;

import io.skerry.series.Condition;
import java.util.List;

/** Finds deletes by a label value, of which their {@link AuditLine}s have only the digest. */
public final class AuditSearch {
  private AuditSearch() {}

  /** The ids of the deletes in which every selector had this condition. */
  public static List<Long> deletesRequiring(Condition clear, List<AuditLine> lines) {
    return lines.stream()
        .filter(line -> line.deleted().filter(masked -> requires(masked, clear)).isPresent())
        .map(AuditLine::id)
        .toList();
  }

  private static boolean requires(AuditLine.Masked delete, Condition clear) {
    var masked = AuditLine.MaskedCondition.of(clear, delete.salt());
    return delete.selectors().stream().allMatch(selector -> selector.conditions().contains(masked));
  }
}
