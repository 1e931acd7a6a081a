package io.skerry.controller.settings;

import io.skerry.base.cluster.ClusterSettings;
import io.skerry.control.admin.AdminReply;
import io.skerry.control.admin.AdminRequest.HoldRollups;
import io.skerry.control.wire.ControlMessage;
import io.skerry.controller.process.Ticks;
import io.skerry.series.retention.FormerRollups;
import io.skerry.series.retention.RollupHolds;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Begins and ends the {@link RollupHolds}. Renewals are not stored, so each hold gets a new term
 * from each new controller. No answer depends on that term, since an ended hold takes no writes.
 */
public final class RollupHoldKeeper {
  private static final Logger LOG = LoggerFactory.getLogger(RollupHoldKeeper.class);

  private final Ticks ticks;
  private final SettingsKeeper settings;
  private final Map<Long, Long> renewedAt = new HashMap<>();

  RollupHoldKeeper(Ticks ticks, SettingsKeeper settings) {
    this.ticks = ticks;
    this.settings = settings;
  }

  public void change(ControlMessage.Call call, HoldRollups hold, Consumer<AdminReply> onDone) {
    switch (hold.step()) {
      case BEGIN, BEGIN_IMPORT ->
          settings.storeAndSpread(
              call, old -> FormerRollups.expectingBuckets(begun(old, hold.id())), onDone);
      case RENEW -> {
        renewedAt.replace(hold.id(), ticks.now());
        onDone.accept(new AdminReply.Done());
      }
      case END -> settings.storeAndSpread(call, old -> ended(old, hold.id()), onDone);
    }
  }

  /** Ends the holds of commands that have died. */
  void tick() {
    List<Long> ids = settings.current().get(RollupHolds.SETTING).ids();
    renewedAt.keySet().retainAll(ids);
    for (long id : ids) {
      if (ticks.since(renewedAt.computeIfAbsent(id, _ -> ticks.now()))
          > Ticks.of(RollupHolds.TERM)) {
        LOG.warn("a restore or import has fallen silent, and no longer holds rollups off");
        renewedAt.remove(id);
        settings.store(old -> ended(old, id), _ -> {});
      }
    }
  }

  private static ClusterSettings begun(ClusterSettings old, long id) {
    RollupHolds holds = old.get(RollupHolds.SETTING).with(id);
    if (holds.ids().size() > RollupHolds.HOLDS_MAX) {
      throw new SettingsKeeper.Refusal(
          "%d restores and imports write at rolled-up times, which is the limit"
              .formatted(RollupHolds.HOLDS_MAX));
    }
    return old.with(RollupHolds.SETTING, holds);
  }

  private static ClusterSettings ended(ClusterSettings old, long id) {
    return old.with(RollupHolds.SETTING, old.get(RollupHolds.SETTING).without(id));
  }
}
