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
import java.util.Optional;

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

  /**
   * All that such a delete may have meant without a line that tells of it: a name with an
   * underscore in its measurement or field, or a db with a slash, in a bucket that has another.
   */
  public static final Deletion UNRECORDED =
      new Deletion(
          List.of(
              new Selector(
                  List.of(
                      new Condition(Matcher.Type.REGEX, Labels.METRIC_NAME, ".*_.*_.*"),
                      new Condition(Matcher.Type.NOT_EQUAL, "db", ""))),
              new Selector(List.of(new Condition(Matcher.Type.REGEX, "db", ".*/.*")))),
          Long.MIN_VALUE,
          Long.MAX_VALUE);

  private UnnotedDoubts() {}

  public static AuditLine addTo(AuditLine line) {
    if (line.isPurge() || line.hasDoubts()) {
      return line;
    }
    AuditLine.Masked deleted = line.deleted().orElseThrow();
    List<MaskedSelector> doubts = new ArrayList<>();
    for (MaskedSelector sure : deleted.selectors()) {
      if (names(sure, "db") && names(sure, "rp")) {
        doubts.addAll(of(sure));
        inNamesake(sure, deleted.salt())
            .ifPresent(
                other -> {
                  doubts.add(other);
                  doubts.addAll(of(other));
                });
      }
    }
    return line.doubting(List.copyOf(doubts));
  }

  /** What stands for a db with a slash. A line has a digest for each half of its bucket. */
  static Optional<String> digestAsBucket(String salt, String db) {
    int slash = db.indexOf('/');
    return slash < 0
        ? Optional.empty()
        : Optional.of(
            AuditLine.digest(salt, db.substring(0, slash))
                + "/"
                + AuditLine.digest(salt, db.substring(slash + 1)));
  }

  /** The same selector, in the db whose name is the whole bucket {@code DB/RP}. */
  private static Optional<MaskedSelector> inNamesake(MaskedSelector sure, String salt) {
    Optional<MaskedCondition> db = equality(sure, "db").filter(each -> !each.digests().isEmpty());
    Optional<MaskedCondition> policy = equality(sure, "rp");
    if (db.isEmpty() || policy.isEmpty()) {
      return Optional.empty();
    }
    String half =
        policy.get().digests().stream().findAny().orElse(AuditLine.digest(salt, "autogen"));
    var whole =
        new MaskedCondition(
            db.get().condition(), List.of(db.get().digests().getFirst() + "/" + half));
    return Optional.of(
        replacing(replacing(sure, policy.get(), List.of()), db.get(), List.of(whole)));
  }

  private static Optional<MaskedCondition> equality(MaskedSelector selector, String label) {
    return selector.conditions().stream()
        .filter(each -> each.condition().type() == Matcher.Type.EQUAL)
        .filter(each -> each.condition().label().equals(label))
        .findFirst();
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
