package io.skerry.ingest.output;

import io.skerry.base.RevisionMarks;
import io.skerry.base.bytes.Slice;
import io.skerry.ingest.output.PointWriter.Flaw;
import io.skerry.ingest.request.BodyException;
import io.skerry.ingest.request.Parsed;
import io.skerry.rows.ReplicaMarks;
import io.skerry.rows.RoutedRows;
import io.skerry.rows.Rows;

/**
 * Gives keys the {@linkplain RevisionMarks mark of a revision}. A request's revision is added once
 * its rows are parsed, so no parser knows of it, and a plain write pays nothing.
 */
public final class RevisedKeys {
  private static final int KEY_BYTES_MAX = Rows.MAX_KEY_BYTES - RevisionMarks.BYTES;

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

  /** What an output has just built, in a revision. One row that can have none refuses them all. */
  public static Parsed of(Parsed plain, int revision, Output output) {
    RoutedRows rows = plain.rows();
    String replicaLabel = output.replicaLabel();
    output.setReplicaLabel("");
    try {
      output.resetRows();
      for (int row = 0; row < rows.count(); row++) {
        Slice key = of(rows.key(row), revision);
        output.effort().step();
        output.add(
            rows.schema(row), rows.schema(row).size(), key, rows.nanos(row), rows.values(row));
      }
      return plain.withTimes(output.build().rows(), plain.lastGivenNanos());
    } catch (Flaw flaw) {
      throw BodyException.undecodable(String.valueOf(flaw.getMessage()));
    } finally {
      output.setReplicaLabel(replicaLabel);
    }
  }
}
