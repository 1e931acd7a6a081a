package io.skerry.ingest.json;

import io.skerry.base.bytes.Slice;
import java.util.List;

/**
 * Reads the rollups that a restore or an import sends, each as one text at the time of its last
 * point.
 */
public interface BucketRows {
  /** The value is encoded. */
  record Row(Slice key, long nanos, Slice value) {}

  /** The cluster cannot take a bucket. */
  final class Refusal extends Exception {
    private static final long serialVersionUID = 1;

    public Refusal(String cause) {
      super(cause, null, false, false);
    }
  }

  /** The rows that store a bucket, or none if the text is no bucket. */
  List<Row> of(String metric, Slice key, long nanos, Slice text) throws Refusal;
}
