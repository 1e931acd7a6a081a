package io.skerry.cli.admin;

import io.skerry.api.read.ExactLines;
import io.skerry.base.Spelling;
import io.skerry.series.retention.RestoredWrites;
import io.skerry.storage.backup.HeededDeletes;
import io.skerry.storage.backup.HeededDeletes.Part;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Sends a restore's batches as {@link RestoredWrites}. If a delete overtakes some, it sends those
 * again without that delete's points. Thread-safe.
 */
final class RestoreWriter {
  private static final int UNCONFIRMED_MAX = 16;

  private final String url;
  private final String replicaLabel;
  private final HeededDeletes deletes;
  private final Importer importer;
  private final List<List<Part>> unconfirmed = new ArrayList<>();
  private Importer.Counts confirmed = new Importer.Counts(0, 0);

  /** The address has parameters already, and the label is the receiver's or empty. */
  RestoreWriter(ClusterClient client, String url, String replicaLabel, HeededDeletes deletes)
      throws IOException {
    this.url = url;
    this.replicaLabel = replicaLabel;
    this.deletes = deletes;
    importer = new Importer(client, heedingUrl(), /* hasPrecision= */ true);
  }

  private String heedingUrl() {
    return url + "&" + RestoredWrites.PARAMETER + "=" + deletes.throughId();
  }

  Importer importer() {
    return importer;
  }

  Batch newBatch() {
    return new Batch();
  }

  /** For one thread. */
  final class Batch {
    private final ExactLines lines = new ExactLines(true, replicaLabel);
    private final List<Part> parts = new ArrayList<>();

    /** It keeps the part, which must not change. */
    void add(Part part) {
      if (part.points().size() > 0) {
        String spelling = Spelling.measurement(part.key().spelling(), part.key().metric());
        lines.add(part.key(), spelling, part.points());
        parts.add(part);
      }
    }

    int bytes() {
      return lines.bytes();
    }
  }

  /** Takes a batch, which may not be sent yet. */
  synchronized void add(Batch batch) throws IOException {
    if (!batch.parts.isEmpty()) {
      send(deletes.isEmpty() ? batch : leftOf(batch.parts));
      unconfirmed.add(batch.parts);
    }
    if (unconfirmed.size() == UNCONFIRMED_MAX) {
      confirm();
    }
  }

  /** Waits until every batch so far has been stored, or refused for good. */
  synchronized void confirm() throws IOException {
    if (!isThrough()) {
      // One at a time, so that frequent deletes undo little.
      for (List<Part> parts : unconfirmed) {
        do {
          send(leftOf(parts));
        } while (!isThrough());
      }
    }
    unconfirmed.clear();
  }

  /** Waits for all that was sent. If a delete has overtaken any of it, none counts. */
  private boolean isThrough() throws IOException {
    importer.finish();
    if (!importer.wasOvertaken()) {
      confirmed = importer.counts();
      return true;
    }
    importer.goBackTo(confirmed);
    deletes.learn();
    importer.sendTo(heedingUrl());
    return false;
  }

  private Batch leftOf(List<Part> parts) {
    Batch left = new Batch();
    deletes.leftOf(parts).forEach(left::add);
    return left;
  }

  private void send(Batch batch) throws IOException {
    importer.add("a batch of the backup", new ByteArrayInputStream(batch.lines.take()));
  }
}
