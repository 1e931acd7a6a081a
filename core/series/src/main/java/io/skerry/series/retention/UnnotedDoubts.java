package io.skerry.series.retention;

import io.skerry.base.NameKeptApart;
import io.skerry.series.Condition;
import io.skerry.series.Labels;
import io.skerry.series.Matcher;
import io.skerry.series.regex.Regex;
import io.skerry.series.retention.AuditLine.MaskedCondition;
import io.skerry.series.retention.AuditLine.MaskedSelector;
import java.util.ArrayList;
import java.util.List;

/**
 * Works out the {@linkplain AuditLine.Masked#doubtful doubts} of an InfluxDB delete from below
 * format level 6, whose line has none. Such a delete is known by its conditions on both {@code db}
 * and {@code rp}. Another that has those too costs a needless question.
 */
public final class UnnotedDoubts {
  /** What such a delete had in place of the measurement or field that it left out. */
  private static final String PLAIN_HALF = "[^_]+";

  private static final MaskedCondition NO_POLICY = inClear(Matcher.Type.EQUAL, "rp", "");
  private static final MaskedCondition ANY_POLICY = inClear(Matcher.Type.NOT_EQUAL, "rp", "");

  private UnnotedDoubts() {}

  public static AuditLine addTo(AuditLine line) {
    return line.isPurge() || line.hasDoubts()
        ? line
        : line.doubting(
            line.deleted().orElseThrow().selectors().stream()
                .filter(each -> names(each, "db") && names(each, "rp"))
                .flatMap(each -> of(each).stream())
                .toList());
  }

  private static List<MaskedSelector> of(MaskedSelector sure) {
    List<MaskedSelector> doubts = new ArrayList<>();
    if (sure.conditions().contains(NO_POLICY)) {
      doubts.add(replacing(sure, NO_POLICY, List.of(ANY_POLICY)));
    }
    MaskedSelector anyPolicy = replacing(sure, NO_POLICY, List.of());
    for (MaskedCondition each : sure.conditions()) {
      for (String names : otherNames(each.condition())) {
        var other = inClear(Matcher.Type.REGEX, Labels.METRIC_NAME, names);
        doubts.add(replacing(anyPolicy, each, List.of(other)));
      }
    }
    return doubts;
  }

  /** Patterns of the names that can be read in two ways, and of those that were kept apart. */
  private static List<String> otherNames(Condition sure) {
    String apart = NameKeptApart.SEPARATOR + ".+";
    String name = sure.value();
    if (!sure.label().equals(Labels.METRIC_NAME)) {
      return List.of();
    } else if (sure.type() == Matcher.Type.EQUAL) {
      return List.of(Regex.quote(name) + apart);
    }
    return sure.type() == Matcher.Type.REGEX && name.contains(PLAIN_HALF)
        ? List.of(name.replace(PLAIN_HALF, ".*_.*"), name.replace(PLAIN_HALF, ".+") + apart)
        : List.of();
  }

  private static boolean names(MaskedSelector selector, String label) {
    return selector.conditions().stream().anyMatch(each -> each.condition().label().equals(label));
  }

  private static MaskedSelector replacing(
      MaskedSelector selector, MaskedCondition old, List<MaskedCondition> others) {
    List<MaskedCondition> conditions = new ArrayList<>(selector.conditions());
    conditions.removeIf(old::equals);
    conditions.addAll(others);
    return new MaskedSelector(List.copyOf(conditions));
  }

  private static MaskedCondition inClear(Matcher.Type type, String label, String value) {
    return new MaskedCondition(new Condition(type, label, value), List.of());
  }
}
