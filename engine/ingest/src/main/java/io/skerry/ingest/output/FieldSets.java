package io.skerry.ingest.output;

import io.skerry.ingest.request.BodyException;
import io.skerry.ingest.request.Limits;
import io.skerry.rows.Schema;
import java.util.HashSet;
import java.util.Set;

/**
 * Each different set of fields takes about a kilobyte of a write buffer, and each of its names 160
 * bytes more. A log entry is applied whole, so only the request's size can bound that.
 */
public final class FieldSets {
  private FieldSets() {}

  /** Throws {@link BodyException} if there are too many. The list may have repeats. */
  public static void check(Schema[] schemas) {
    if (schemas.length <= Limits.FIELD_SETS && namesIn(schemas) <= Limits.FIELD_SET_NAMES) {
      return;
    }
    Set<Schema> distinct = new HashSet<>();
    for (Schema schema : schemas) {
      if (distinct.add(schema) && distinct.size() > Limits.FIELD_SETS) {
        throw BodyException.overLimit(
            "the request", Limits.FIELD_SETS, "different metrics or sets of fields");
      }
    }
    if (namesIn(distinct.toArray(Schema[]::new)) > Limits.FIELD_SET_NAMES) {
      throw BodyException.overLimit(
          "the request", Limits.FIELD_SET_NAMES, "names in its different sets of fields");
    }
  }

  private static long namesIn(Schema[] schemas) {
    long names = 0;
    for (Schema schema : schemas) {
      names += schema.size();
    }
    return names;
  }
}
