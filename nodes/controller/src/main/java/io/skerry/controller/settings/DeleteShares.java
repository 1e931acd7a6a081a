package io.skerry.controller.settings;

import io.skerry.base.cluster.Setting;
import io.skerry.base.format.Feature;
import io.skerry.base.format.Since;
import io.skerry.series.retention.Deletes;
import java.util.List;
import java.util.stream.Stream;

/** The parts of the {@link DeleteBacklog} that tokens with a {@code db} have asked for. */
@Since(feature = Feature.AUDITED_REQUESTS)
record DeleteShares(List<Share> list) {
  static final Setting<DeleteShares> SETTING =
      Setting.of("delete-shares", DeleteShares.class, new DeleteShares(List.of()));

  record Share(String db, DeleteBacklog backlog) {}

  DeleteBacklog of(String db) {
    return list.stream()
        .filter(each -> each.db.equals(db))
        .map(Share::backlog)
        .findAny()
        .orElse(DeleteBacklog.SETTING.fallback());
  }

  DeleteShares with(String db, Deletes.Delete added) {
    var grown = new Share(db, of(db).with(added));
    return new DeleteShares(
        Stream.concat(list.stream().filter(each -> !each.db.equals(db)), Stream.of(grown))
            .toList());
  }

  /** Follows the purges that have begun and ended. */
  DeleteShares following(Deletes deletes) {
    return new DeleteShares(
        list.stream()
            .map(each -> new Share(each.db, each.backlog.following(deletes)))
            .filter(each -> each.backlog.count() > 0)
            .toList());
  }
}
