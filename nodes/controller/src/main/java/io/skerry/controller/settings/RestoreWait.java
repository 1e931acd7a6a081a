package io.skerry.controller.settings;

import io.skerry.base.env.Loop;
import io.skerry.base.env.ObjectStore;
import io.skerry.controller.process.ControllerContext;
import io.skerry.controller.process.Ticks;
import io.skerry.series.retention.Deletes;
import io.skerry.series.retention.RestoredWrites;
import java.util.List;

/** Holds each new delete back until the {@link RestoredWrites} from before it have ended. */
final class RestoreWait {
  private final ControllerContext around;
  private final Runnable onCleared;
  private long clearedThrough;

  /** The latest delete when the wait began. Later ones have a wait of their own. */
  private long goal;

  private long waitingSince;
  private boolean looking;

  RestoreWait(ControllerContext around, Runnable onCleared) {
    this.around = around;
    this.onCleared = onCleared;
  }

  /** Regions may begin only the deletes with a lower id. */
  long heldFrom() {
    return clearedThrough + 1;
  }

  /** The deletes are in the store. If it fails, a later call tries again. */
  void look(Deletes stored) {
    clearedThrough = Math.max(clearedThrough, stored.appliedThrough());
    if (looking || clearedThrough >= stored.lastId()) {
      return;
    } else if (goal <= clearedThrough) {
      goal = stored.lastId();
      waitingSince = around.ticks().now();
    }
    long id = goal;
    boolean overdue = around.ticks().since(waitingSince) > Ticks.of(RestoredWrites.LIFE);
    ObjectStore store = around.context().store();
    looking = true;
    around
        .loop()
        .offload(
            Loop.Pool.IO,
            () -> {
              List<String> signs = RestoredWrites.unawareOf(store, id);
              if (overdue) {
                store.deleteAll(signs);
              }
              return overdue || signs.isEmpty();
            },
            cleared -> {
              looking = false;
              if (cleared) {
                clearedThrough = Math.max(clearedThrough, id);
                onCleared.run();
              }
            },
            _ -> looking = false);
  }
}
