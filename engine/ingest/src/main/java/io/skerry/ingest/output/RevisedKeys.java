package io.skerry.ingest.output;

import io.skerry.base.RevisionMarks;
import io.skerry.base.bytes.Slice;
import io.skerry.ingest.output.PointWriter.Flaw;
import io.skerry.ingest.request.Parsed;
import io.skerry.rows.Keys;
import io.skerry.rows.ReplicaMarks;
import io.skerry.rows.RoutedRows;
import io.skerry.rows.Rows;
import java.util.BitSet;

/**
 * Gives keys the {@linkplain RevisionMarks mark of a revision}. A request's revision is added once
 * its rows are parsed, so no parser knows of it, and a plain write pays nothing.
 */
public final class RevisedKeys {
  private static final int KEY_BYTES_MAX = Rows.MAX_KEY_BYTES - RevisionMarks.BYTES;
  private static final int NAME_CHARACTERS_MAX = 200;

  private RevisedKeys() {}

  /** A parsed key in a revision, which must not be the plain one. */
  public static Slice of(Slice key, int revision) throws Flaw {
    if (ReplicaMarks.seriesOf(key).length() < key.length()) {
      // Without its label, both replicas' scrapes would be stored as one sender's.
      throw new Flaw("a revision cannot have the replica label; leave that out of a correction");
    } else if (key.length() > KEY_BYTES_MAX) {
      throw new Flaw("the labels of a revision are over " + KEY_BYTES_MAX + " bytes in all");
    }
    return RevisionMarks.after(key, revision);
  }

  /** What an output has just built, in a revision. A row that can have none is left out. */
  public static Parsed of(Parsed plain, int revision, Output output) {
    RoutedRows rows = plain.rows();
    String replicaLabel = output.replicaLabel();
    output.setReplicaLabel("");
    try {
      output.resetRows();
      BitSet leftOut = new BitSet();
      int leftOutRows = 0;
      for (int row = 0, place = 0; row < rows.count(); row++) {
        int values = rows.schema(row).size();
        output.effort().step();
        try {
          Slice key = of(rows.key(row), revision);
          output.add(rows.schema(row), values, key, rows.nanos(row), rows.values(row));
        } catch (Flaw flaw) {
          leftOut.set(place, place + values);
          leftOutRows++;
          if (output.reject()) {
            output.explain(nameOf(rows, row) + ": " + flaw.getMessage());
          }
        }
        place += values;
      }
      Parsed revised = output.build();
      return new Parsed(
          revised.rows(),
          plain.rejected() + plain.dataPoints().rejected(leftOut, leftOutRows),
          revised.causes(),
          plain.lastGivenNanos(),
          plain.dataPoints().without(leftOut),
          plain.warning());
    } finally {
      output.setReplicaLabel(replicaLabel);
    }
  }

  /** Its line is no longer known. */
  private static String nameOf(RoutedRows rows, int row) {
    String name = rows.schema(row).name(0) + Keys.decode(ReplicaMarks.seriesOf(rows.key(row)));
    return name.length() <= NAME_CHARACTERS_MAX
        ? name
        : name.substring(0, name.offsetByCodePoints(NAME_CHARACTERS_MAX + 1, -1)) + "…";
  }
}
