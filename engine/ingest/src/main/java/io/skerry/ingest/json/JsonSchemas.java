package io.skerry.ingest.json;

import static io.skerry.ingest.json.JsonLinesParser.expect;

import io.skerry.base.NameKeptApart;
import io.skerry.ingest.output.Effort;
import io.skerry.ingest.output.PointWriter;
import io.skerry.ingest.output.PointWriter.Flaw;
import io.skerry.ingest.request.Limits;
import io.skerry.rows.Schema;
import java.util.HashMap;
import java.util.Map;

/** Makes the schemas of one request's JSON lines. */
final class JsonSchemas {
  private record Name(String metric, String spelling) {}

  private static final int KEPT = 10_000;

  private final Map<Name, Schema> known = new HashMap<>();
  private final Effort effort;

  JsonSchemas(Effort effort) {
    this.effort = effort;
  }

  /** If the line states a spelling, the region decides whether the name has that added. */
  Schema of(String metric, String spelling) throws Flaw {
    Name name = new Name(metric, spelling);
    Schema schema = known.get(name);
    if (schema == null) {
      expect(!metric.isEmpty(), "the series has no metric name");
      checkLength(metric);
      schema = fits(metric, spelling) ? spelled(metric, spelling) : literal(metric);
      if (known.size() == KEPT) {
        known.clear();
      }
      known.put(name, schema);
    }
    return schema;
  }

  /**
   * One that does not is left over from an export whose metric has been given another name. That of
   * a renamed series is the whole suffix, so it fits no name without that.
   */
  private static boolean fits(String metric, String spelling) {
    String sent = NameKeptApart.asSent(metric);
    return metric.equals(sent)
        ? !spelling.isEmpty() && NameKeptApart.isMeasurementOf(sent, spelling)
        : !NameKeptApart.spellingOf(metric).isEmpty() && metric.equals(sent + spelling);
  }

  private static Schema literal(String metric) {
    return NameKeptApart.spellingOf(metric).isEmpty()
        ? Schema.of(metric)
        : Schema.ofKeptApart(metric);
  }

  private Schema spelled(String metric, String stated) throws Flaw {
    String sent = NameKeptApart.asSent(metric);
    String spelling = metric.equals(sent) ? stated : NameKeptApart.spellingOf(metric);
    checkLength(NameKeptApart.of(sent, spelling));
    return metric.equals(sent)
        ? Schema.ofSpelling(sent, spelling)
        : Schema.ofRenamed(sent, spelling);
  }

  private void checkLength(String metric) throws Flaw {
    effort.spell(metric.length());
    if (PointWriter.utf8(metric).length > Limits.JOINED_NAME_BYTES) {
      throw new Flaw("the metric name is over " + Limits.JOINED_NAME_BYTES + " bytes");
    }
  }
}
