package io.skerry.ingest;

import io.skerry.ingest.RecentPoints.Claims;
import io.skerry.ingest.RecentPoints.Speller;
import io.skerry.rows.Partitioner;
import io.skerry.rows.Schema;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Does for the lines of one schema across requests what {@link Spellings} does within one. A line
 * is claimed whole, since a claim for each point would take longer than to parse it. Names are
 * compared once in each request.
 */
final class SchemaClaims {
  /** Another schema, which spells one of this one's fields otherwise. */
  private record Rival(Speller speller, int field) {}

  private final Schema schema;
  private final Speller self;

  /** A hash of each name, or zero for one that has only one spelling. */
  private final long[] names;

  private @Nullable Claims comparedFor;
  private List<Rival> rivals = List.of();

  private SchemaClaims(Schema schema, int split, long[] names) {
    this.schema = schema;
    this.names = names;
    var bytes = schema.bytes();
    self = new Speller(Partitioner.hash(bytes.array(), bytes.offset(), bytes.length()), split);
  }

  /** Null if none of the names has another spelling. */
  static @Nullable SchemaClaims of(Schema schema, String measurement, List<String> fields) {
    long prefixHash = Spellings.extend(Spellings.extend(1, measurement), "_");
    boolean all = measurement.contains("_");
    boolean any = false;
    long[] names = new long[fields.size()];
    for (int field = 0; field < names.length; field++) {
      if (all || fields.get(field).contains("_")) {
        names[field] = Spellings.extend(prefixHash, fields.get(field));
        any = true;
      }
    }
    return any ? new SchemaClaims(schema, measurement.length(), names) : null;
  }

  /** Says which of a row's points an earlier request spelled otherwise, or else returns null. */
  @Nullable String findClash(Claims claims, byte[] out, int body) {
    if (!claims.equals(comparedFor)) {
      compareNames(claims);
    }
    if (rivals.isEmpty()) {
      return null;
    }
    long row = Spellings.hashOfRow(out, body);
    for (Rival rival : rivals) {
      if (claims.isHeldByAnother(row ^ rival.speller.schema())) {
        return Spellings.clash(
            schema.names().get(rival.field), self.split(), rival.speller.split(), "request");
      }
    }
    return null;
  }

  void add(Claims claims, byte[] out, int body) {
    claims.add(Spellings.hashOfRow(out, body) ^ self.schema(), 0);
  }

  private void compareNames(Claims claims) {
    comparedFor = claims;
    rivals = new ArrayList<>();
    for (int field = 0; field < names.length; field++) {
      if (names[field] != 0) {
        for (Speller other : claims.spellersOf(names[field], self)) {
          if (other.split() != self.split()) {
            rivals.add(new Rival(other, field));
          }
        }
      }
    }
  }
}
