package io.skerry.bench.grid;

import java.util.Objects;

/**
 * Which devices a grid has.
 *
 * @param substationsOnly whether it has no meters
 * @param latePercent the share of all readings that come hours late, or 0 for 2% of the meters'
 */
public record Population(
    boolean substationsOnly, int latePercent, int devicesPerZone, Source source) {
  public static final Population USUAL = new Population(false, 0, 2000, Source.TIDY);

  public Population {
    // A ledger of 0.8.0 has none.
    source = Objects.requireNonNullElse(source, Source.TIDY);
  }

  /** The odds that a site of this kind is sending late readings, or 0 if it never is. */
  int oneOutageIn(Fleet.Kind kind) {
    return latePercent > 0 ? 100 / latePercent : kind == Fleet.Kind.METER ? 50 : 0;
  }
}
