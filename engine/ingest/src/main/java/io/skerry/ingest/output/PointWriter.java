package io.skerry.ingest.output;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.skerry.base.bytes.Slice;
import io.skerry.ingest.request.Limits;
import io.skerry.ingest.request.RequestLabels;
import io.skerry.rows.Keys;
import io.skerry.rows.ReplicaMarks;
import io.skerry.rows.Rows;
import io.skerry.rows.Schema;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Makes one request's rows from whole keys and values, for the JSON lines and OTLP. */
public final class PointWriter {
  /**
   * Why a series or point cannot be stored. It has no stack trace, as a body may cause millions.
   */
  public static final class Flaw extends Exception {
    private static final long serialVersionUID = 1;

    public Flaw(String cause) {
      super(cause, null, false, false);
    }
  }

  /** Prometheus' marker for a series that has ended. */
  public static final double STALE = Double.longBitsToDouble(0x7FF0000000000002L);

  public static final int STORED_LABELS = Limits.LABELS + Limits.REQUEST_LABELS;
  public static final String TOO_MANY_STORED_LABELS = "there are over " + STORED_LABELS + " labels";

  private final Output output;
  private final RequestLabels requestLabels;

  public PointWriter(Output output, RequestLabels requestLabels) {
    this.output = output;
    this.requestLabels = requestLabels;
  }

  public String replicaLabel() {
    return output.replicaLabel();
  }

  /** See {@link Output#isRouting}. */
  public boolean isRouting(String label) {
    return output.isRouting(label);
  }

  /** Whether the request gives every series this label. */
  public boolean isAdded(String label) {
    return requestLabels.byName().containsKey(label);
  }

  public Effort effort() {
    return output.effort();
  }

  /**
   * The key of a series' own labels, without its metric name, and the request's. It takes whatever
   * an export can hold, where the labels of the first request are among the series' own and a name
   * may have grown by {@code exported_}. A replica's mark takes the place of {@code replicaLabel}.
   */
  public Slice key(Map<String, String> own, String replicaLabel) throws Flaw {
    for (Map.Entry<String, String> label : own.entrySet()) {
      if (label.getKey().isEmpty() || label.getKey().equals("__name__")) {
        throw new Flaw("a label cannot have the name '" + label.getKey() + "'");
      }
      utf8(label.getKey());
      utf8(label.getValue());
    }
    Map<String, String> all = requestLabels.addTo(own);
    if (all.size() > STORED_LABELS) {
      throw new Flaw(TOO_MANY_STORED_LABELS);
    }
    for (Map.Entry<String, String> label : all.entrySet()) {
      if (!Keys.canHold(label.getKey()) || !Keys.canHold(label.getValue())) {
        throw new Flaw(Output.KEY_TOO_LARGE);
      }
    }
    Slice labels = Keys.encode(all);
    effort().spell(labels.length());
    Slice key = ReplicaMarks.replaceLabel(replicaLabel.getBytes(UTF_8), labels);
    if (key.length() > Rows.MAX_KEY_BYTES) {
      throw new Flaw(Output.KEY_TOO_LARGE);
    }
    return key;
  }

  public boolean mayBeUntimely(long nanos) {
    return output.mayBeUntimely(nanos);
  }

  public void checkIsTimely(String metric, Slice key, long nanos) throws Flaw {
    if (output.mayBeUntimely(nanos)) {
      String why = output.whyUntimely(metric, key.array(), key.offset(), key.length(), nanos);
      if (why != null) {
        effort().spell(key.length());
        throw new Flaw(why);
      }
    }
  }

  public void addRow(Schema schema, int count, Slice key, long nanos, Slice values) {
    output.add(schema, count, key, nanos, values);
  }

  /** Counts a line or point as left out. */
  public void reject(String where, @Nullable String cause) {
    if (output.reject()) {
      output.explain(where + ": " + cause);
    }
  }

  /** Refuses half a surrogate pair, which JSON can spell and encoding would turn into a '?'. */
  public static byte[] utf8(String text) throws Flaw {
    byte[] bytes = text.getBytes(UTF_8);
    if (!new String(bytes, UTF_8).equals(text)) {
      throw new Flaw(Output.NOT_UTF8);
    }
    return bytes;
  }
}
