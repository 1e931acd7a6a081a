package io.skerry.controller.settings;

import io.skerry.base.cluster.Setting;
import io.skerry.series.retention.Deletes;

/**
 * How much awaits its purge. The settings list only the latest deletes, so they are counted here.
 *
 * @param countedThrough the id of the latest delete that is counted, and has its audit line
 * @param waiting those whose purge has not begun
 */
record DeleteBacklog(long countedThrough, Pile waiting, Pile purging) {
  static final Setting<DeleteBacklog> SETTING =
      Setting.of("delete-backlog", DeleteBacklog.class, new DeleteBacklog(0, Pile.NONE, Pile.NONE));

  /** Regions hold the deletes that are not purged in memory, so those are limited. */
  private static final int COUNT_MAX = 65_536;

  private static final int CHARACTERS_MAX = 4 << 20;

  /**
   * Some deletes.
   *
   * @param sinceMillis when the first was asked for
   */
  record Pile(int count, long characters, long sinceMillis) {
    static final Pile NONE = new Pile(0, 0, 0);

    Pile plus(Pile later) {
      return count == 0
          ? later
          : new Pile(count + later.count, characters + later.characters, sinceMillis);
    }
  }

  int count() {
    return waiting.count + purging.count;
  }

  /** Whether more than this fraction of either limit is used. */
  boolean isOver(int divisor) {
    return count() > COUNT_MAX / divisor || characters() > CHARACTERS_MAX / divisor;
  }

  /** Whether as much as a part of it is still free. A db may have no more, so others have room. */
  boolean hasRoomLike(DeleteBacklog part) {
    return count() + part.count() <= COUNT_MAX
        && characters() + part.characters() <= CHARACTERS_MAX;
  }

  private long characters() {
    return waiting.characters + purging.characters;
  }

  DeleteBacklog with(Deletes.Delete added) {
    Pile one = new Pile(1, added.deletion().characters(), added.startedAtMillis());
    return new DeleteBacklog(added.id(), waiting.plus(one), purging);
  }

  /** Follows the purges that have begun and ended. */
  DeleteBacklog following(Deletes deletes) {
    boolean begun = deletes.purgeThrough() >= countedThrough;
    Pile nowPurging = begun ? purging.plus(waiting) : purging;
    return new DeleteBacklog(
        countedThrough,
        begun ? Pile.NONE : waiting,
        deletes.purgedThrough() >= deletes.purgeThrough() ? Pile.NONE : nowPurging);
  }
}
