package io.skerry.bench.check;

import io.skerry.bench.grid.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** What became of each batch, in one byte a batch. With the workload, it implies every point. */
public final class Ledger {
  /** An attempt to send the batch may have been stored. */
  static final int MAYBE_WRITTEN = 1;

  static final int WRITTEN = 2;
  static final int MAYBE_CORRECTED = 4;
  static final int CORRECTED = 8;

  private static final int FORMAT_VERSION = 1;

  private final Workload workload;
  private byte[] outcomes;
  private int batches;

  public Ledger(Workload workload) {
    this(workload, new byte[0]);
  }

  private Ledger(Workload workload, byte[] outcomes) {
    this.workload = workload;
    this.outcomes = outcomes;
    this.batches = outcomes.length;
  }

  public Workload workload() {
    return workload;
  }

  /** Takes the next batch's number. Until more is recorded, its points must be absent. */
  public synchronized int nextBatch() {
    if (batches == outcomes.length) {
      outcomes = Arrays.copyOf(outcomes, Math.max(1024, 2 * batches));
    }
    return batches++;
  }

  public synchronized void acknowledged(int batch, boolean correction) {
    outcomes[batch] |= (byte) (correction ? CORRECTED : WRITTEN);
  }

  public synchronized void inDoubt(int batch, boolean correction) {
    outcomes[batch] |= (byte) (correction ? MAYBE_CORRECTED : MAYBE_WRITTEN);
  }

  synchronized byte[] outcomes() {
    return Arrays.copyOf(outcomes, batches);
  }

  public void save(Path file) throws IOException {
    var saved =
        JsonMapper.shared()
            .createObjectNode()
            .put("version", FORMAT_VERSION)
            .putPOJO("workload", workload)
            .put("outcomes", outcomes());
    Files.write(file, JsonMapper.shared().writeValueAsBytes(saved));
  }

  public static Ledger load(Path file) throws IOException {
    JsonNode saved = JsonMapper.shared().readTree(Files.readAllBytes(file));
    if (saved.path("version").asInt(0) != FORMAT_VERSION) {
      throw new IOException(file + " is not a ledger of version " + FORMAT_VERSION);
    }
    // A ledger of 0.3.0 has no count of extra labels.
    Workload workload =
        JsonMapper.shared()
            .reader()
            .without(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
            .treeToValue(saved.path("workload"), Workload.class);
    return new Ledger(workload, saved.path("outcomes").binaryValue());
  }
}
