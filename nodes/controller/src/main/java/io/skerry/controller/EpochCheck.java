package io.skerry.controller;

import io.skerry.controller.process.ControllerContext;
import io.skerry.controller.process.Ticks;
import io.skerry.logclient.Log;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Asks the log for the control region's epoch. An active controller that writes nothing finds out
 * this way that it has been deposed, or that it has lost the log.
 */
final class EpochCheck {
  private static final int PERIOD_TICKS = 5 * Ticks.PER_SECOND;

  private final ControllerContext around;
  private final LongConsumer onSeen;
  private Log.@Nullable Call call;
  private long askedAt;

  EpochCheck(ControllerContext around, LongConsumer onSeen) {
    this.around = around;
    this.onSeen = onSeen;
  }

  /** It asks each second while the controller misses a log node. */
  void tick(boolean inDoubt) {
    if (call == null && around.ticks().every(inDoubt ? Ticks.PER_SECOND : PERIOD_TICKS)) {
      askedAt = around.ticks().now();
      call =
          around
              .log()
              .describe(
                  around.cluster().controlRegion(),
                  seen -> {
                    call = null;
                    onSeen.accept(seen.epoch());
                  });
    }
  }

  long ticksUnanswered() {
    return call == null ? 0 : around.ticks().since(askedAt);
  }

  void stop() {
    if (call != null) {
      call.cancel();
    }
  }
}
