package io.skerry.series.retention;

import io.skerry.base.cluster.RegionLayout;
import io.skerry.base.cluster.Setting;
import io.skerry.base.format.Since;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/**
 * A cluster's recent deletes. They pass through their stages in the order of their ids, so one id
 * says how far each stage has got.
 *
 * @param list oldest first: those that are being applied, and the latest few of the others. The
 *     regions' tombstones are all that an applied delete needs
 * @param appliedThrough every region has committed these, and no read shows their points
 * @param purgeThrough these are to be purged from the store
 * @param hastenedThrough an operator wants these purged now, so replaced objects are not kept for
 *     readers
 * @param purgedThrough the store holds nothing of these
 * @param forgottenLapse the id of the latest delete of {@link Lapses} that the list no longer has
 *     whole. Those have no audit line, so a copy of a region from before it cannot be mended unless
 *     it is among the {@code unlistedLapses}
 * @param unlistedLapses the latest of those that await their purge, oldest first. Until then the
 *     store may have manifests from before them
 */
public record Deletes(
    List<Delete> list,
    long appliedThrough,
    long purgeThrough,
    long hastenedThrough,
    long purgedThrough,
    @Since(4) long forgottenLapse,
    @Since(5) List<Delete> unlistedLapses) {
  public static final Deletes NONE = new Deletes(List.of(), 0, 0, 0, 0, 0, List.of());
  public static final Setting<Deletes> SETTING = Setting.of("deletes", Deletes.class, NONE);

  /** Every change sends the whole list to every node, so it must not grow with the backlog. */
  private static final int APPLIED_KEPT = 100;

  private static final int APPLIED_CHARACTERS_KEPT = 64 << 10;

  /**
   * One request.
   *
   * @param callId by which a repeat of the request is known; 0 if nobody asked for it
   * @param deletion without its selectors once it is purged, as they hold label values too
   */
  public record Delete(long id, long callId, long startedAtMillis, Deletion deletion, Reach reach) {
    /** The same request, for other points. */
    public Delete of(Deletion other) {
      return new Delete(id, callId, startedAtMillis, other, reach);
    }

    private Delete withoutSelectors() {
      return new Delete(id, callId, startedAtMillis, deletion.withoutSelectors(), Reach.EVERYWHERE);
    }
  }

  /**
   * The regions in which a delete's series can be.
   *
   * @param regions those among the first {@code outOf}, ascending. Any later region counts too
   * @param partitions those of its series, if they are known. All that was split from one of the
   *     regions gets the tombstone, since it may share that region's files
   */
  public record Reach(List<Integer> regions, int outOf, @Since(5) List<Integer> partitions) {
    public static final Reach EVERYWHERE = new Reach(List.of(), 0);

    public Reach(List<Integer> regions, int outOf) {
      this(regions, outOf, List.of());
    }

    /** False for a known child of a split that has none of the series as its own. */
    public boolean mayBeOwnedBy(int region, RegionLayout layout) {
      return partitions.isEmpty()
          || layout.parent(region).isEmpty()
          || partitions.stream().anyMatch(layout.range(region)::contains);
    }

    public boolean includes(int region) {
      return region >= outOf || Collections.binarySearch(regions, region) >= 0;
    }
  }

  /** Whether a delete is known to have reached a formatted region, and to have finished. */
  public boolean isFinishedIn(int formatted, Delete delete) {
    return delete.id <= appliedThrough
        && !delete.deletion.isEmpty()
        && delete.reach.includes(formatted);
  }

  public long lastId() {
    return list.isEmpty() ? 0 : list.getLast().id;
  }

  /** The deletes of {@link Lapses} that are being applied. Until then no cutoff moves back. */
  public List<Delete> reopening() {
    return after(appliedThrough).stream()
        .filter(each -> !each.deletion.lapses().isEmpty())
        .toList();
  }

  /** The id of the latest delete of {@link Lapses}, or zero. */
  public long lastLapse() {
    return list.stream()
        .filter(each -> !each.deletion.lapses().isEmpty())
        .mapToLong(Delete::id)
        .reduce(forgottenLapse, Math::max);
  }

  /** The deletes after an id. */
  public List<Delete> after(long id) {
    return list.stream().filter(delete -> delete.id > id).toList();
  }

  /**
   * Adds a request. Its id is at least the time, so that ids still rise if the settings are
   * restored from an older copy than the manifests.
   */
  public Deletes with(long callId, long wallMillis, Deletion deletion, Reach reach) {
    Delete added =
        new Delete(Math.max(lastId() + 1, wallMillis), callId, wallMillis, deletion, reach);
    return new Deletes(
        Stream.concat(list.stream(), Stream.of(added)).toList(),
        appliedThrough,
        purgeThrough,
        hastenedThrough,
        purgedThrough,
        forgottenLapse,
        unlistedLapses);
  }

  /**
   * Has every delete so far purged. A purge that is under way keeps its goal, or a stream of
   * requests would never let it end: {@link #hastenedThrough} then says that another is owed.
   */
  public Deletes purging(boolean hasten) {
    long goal = purgedThrough < purgeThrough ? purgeThrough : lastId();
    return new Deletes(
        list,
        appliedThrough,
        goal,
        hasten ? lastId() : hastenedThrough,
        purgedThrough,
        forgottenLapse,
        unlistedLapses);
  }

  /**
   * These as a restored cluster starts with them: all are applied, and those that its files still
   * hold are to be purged, again if they were before.
   *
   * @param others deletes that the restore has applied too, oldest first
   * @param oldestStored the lowest id of a tombstone in its manifests
   */
  public Deletes restored(List<Delete> others, long oldestStored) {
    List<Delete> later =
        others.stream()
            .filter(delete -> delete.id > lastId())
            .map(Delete::withoutSelectors)
            .toList();
    long last = later.isEmpty() ? lastId() : later.getLast().id;
    return new Deletes(
            Stream.concat(list.stream(), later.stream()).toList(),
            last,
            later.isEmpty() ? purgeThrough : last,
            0,
            Math.min(purgedThrough, oldestStored - 1),
            forgottenLapse,
            unlistedLapses)
        .reached(last, 0);
  }

  /** Records progress, unless more is recorded already. */
  public Deletes reached(long applied, long purged) {
    long nowPurged = Math.max(purgedThrough, purged);
    long nowApplied = Math.max(appliedThrough, applied);
    List<Delete> kept = new ArrayList<>();
    int count = 0;
    long characters = 0;
    for (Delete delete : list.reversed()) {
      kept.add(delete.id <= nowPurged ? delete.withoutSelectors() : delete);
      if (delete.id <= nowApplied) {
        characters += kept.getLast().deletion.characters();
        if (++count == APPLIED_KEPT || characters >= APPLIED_CHARACTERS_KEPT) {
          break;
        }
      }
    }
    long forgotten =
        list.stream()
            .filter(delete -> !delete.deletion.lapses().isEmpty())
            .mapToLong(Delete::id)
            .filter(id -> id <= nowPurged || id < kept.getLast().id)
            .reduce(forgottenLapse, Math::max);
    return new Deletes(
        List.copyOf(kept.reversed()),
        nowApplied,
        purgeThrough,
        hastenedThrough,
        nowPurged,
        forgotten,
        unlistedLapses.stream().filter(delete -> delete.id > nowPurged).toList());
  }

  /** These, with the lapses that have left the list since an earlier state. */
  public Deletes keepingLapsesOf(Deletes earlier) {
    List<Delete> all = new ArrayList<>(unlistedLapses);
    earlier.after(purgedThrough).stream()
        .filter(delete -> delete.id < list.getFirst().id && !delete.deletion.lapses().isEmpty())
        .forEach(all::add);
    while (all.size() > APPLIED_KEPT
        || all.stream().skip(1).mapToLong(delete -> delete.deletion.characters()).sum()
            >= APPLIED_CHARACTERS_KEPT) {
      all.removeFirst();
    }
    return new Deletes(
        list,
        appliedThrough,
        purgeThrough,
        hastenedThrough,
        purgedThrough,
        forgottenLapse,
        List.copyOf(all));
  }
}
