package io.skerry.base.format;

import java.util.List;

/**
 * What earlier releases may have left wrong in a cluster, and no code can find or repair. Only its
 * operator knows whether each applies.
 */
public final class Reviews {
  /**
   * One thing to check.
   *
   * @param throughLevel it concerns clusters that have run at this format level or below
   */
  private record Review(int throughLevel, String text) {}

  private static final List<Review> ALL =
      List.of(
          new Review(
              1,
              "A bucket DB/RP was stored whole, in the label db. New points get the labels db and"
                  + " rp, so check which retention rule keeps them."),
          new Review(
              1,
              "A delete under 0.4.0 could miss points if a split or a backup ran beside it. Repeat"
                  + " any whose points still show."),
          new Review(
              2,
              "What HA pairs sent between the start of the upgrade to 0.6.0 and its finalize may"
                  + " count twice, or have one replica's value in place of the other's."),
          new Review(
              2,
              "If retention was lengthened before that finalize, part of what had expired may"
                  + " show. Delete that time, or restore it from a backup."),
          new Review(
              2,
              "Regular expressions with \\p, (?i), an inner ^, or alternatives that differ in case"
                  + " may match other series than they did until 0.5.0. Check the retention rules"
                  + " and erasures that have one."));

  private Reviews() {}

  /** Those of a cluster that began at this format level. */
  public static List<String> since(int firstLevel) {
    return ALL.stream().filter(each -> firstLevel <= each.throughLevel).map(Review::text).toList();
  }

  /** For the end of a command's output. Empty if there are none. */
  public static String describe(List<String> reviews) {
    return reviews.isEmpty()
        ? ""
        : "\n"
            + "This data began on a release before 0.6.0. Check these, which Skerry cannot"
            + " repair:\n"
            + "- "
            + String.join("\n- ", reviews);
  }
}
