package io.skerry.series.retention;

import io.skerry.base.cluster.ClusterSettings;
import io.skerry.base.cluster.Setting;
import io.skerry.base.format.Since;
import io.skerry.series.retention.AuditLine.MaskedSelector;
import java.util.List;
import java.util.stream.Stream;

/**
 * What had expired past its grace when files came to keep more, as when retention was lengthened or
 * its clock went back. Compaction may have dropped any part of it, so the rest must never show.
 *
 * <p>A lapse is stored as a {@link Deletion}. Until every region has applied that, reads hide its
 * points and writes of them are refused. Until 0.6.0 it was numbered and kept in {@link #SETTING}
 * instead, where it hides only the points of files that are stamped with a lower number.
 *
 * @param list oldest first
 */
@Since(3)
public record Lapses(List<Lapse> list) {
  public static final Lapses NONE = new Lapses(List.of());
  public static final Setting<Lapses> SETTING = Setting.of("retention-lapses", Lapses.class, NONE);

  /**
   * The cutoffs by which files could drop points, up to one lengthening.
   *
   * @param number from 1, and never used again; or {@link #UNNUMBERED}
   * @param masked more rules of those policies, of which a purge by 0.6.0 took the label values
   */
  public record Lapse(
      int number, List<Policy> policies, long clockMillis, List<MaskedRule> masked) {
    /** Above every file's stamp. Such a lapse spares no write, whenever it was made. */
    public static final int UNNUMBERED = Integer.MAX_VALUE;

    public Lapse(int number, List<Policy> policies, long clockMillis) {
      this(number, policies, clockMillis, List.of());
    }

    public Cutoffs cutoffs() {
      return new Cutoffs(policies, masked, clockMillis);
    }
  }

  /**
   * A rule with the audit's digests in place of its label values.
   *
   * @param policy the position of the policy that it belongs to
   */
  public record MaskedRule(int policy, String salt, MaskedSelector selector, long periodMillis) {}

  /** Those that some region may have no tombstone of, so that reads must go by the settings. */
  public static Lapses inForce(ClusterSettings settings) {
    return new Lapses(
        Stream.concat(
                settings.get(SETTING).hiding().stream(),
                settings.get(Deletes.SETTING).reopening().stream()
                    .flatMap(delete -> delete.deletion().lapses().stream()))
            .toList());
  }

  /** The cutoffs before which writes are refused, whatever retention says now. */
  public List<Cutoffs> closed() {
    return list.stream()
        .filter(each -> each.number == Lapse.UNNUMBERED)
        .map(Lapse::cutoffs)
        .toList();
  }

  /** The number of the latest, with which files are stamped; 0 if there is none. */
  public int last() {
    return list.isEmpty() ? 0 : list.getLast().number;
  }

  /** Those that hide any time at all. */
  List<Lapse> hiding() {
    return list.stream().filter(each -> each.cutoffs().latestNanos() != Cutoffs.NEVER).toList();
  }

  /** Hides nothing, and keeps the number, so that stamps never fall. */
  Lapses emptied() {
    return new Lapses(List.of(new Lapse(last(), List.of(Policy.KEEP_ALL), 0)));
  }
}
