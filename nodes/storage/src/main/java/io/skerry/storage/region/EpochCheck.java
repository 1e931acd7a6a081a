package io.skerry.storage.region;

import io.skerry.logclient.RegionState;
import io.skerry.storage.services.Services;
import java.time.Duration;
import java.util.function.Consumer;

/** Asks the log who leads a region, since a leader that appends nothing is never told. */
final class EpochCheck {
  /** Probes make a leader ask the log at most this often, however many gateways send them. */
  private static final Duration PROBE_GAP = Duration.ofSeconds(1);

  private final int region;
  private final Services services;
  private final Consumer<RegionState> onState;
  private boolean probedLately;

  EpochCheck(int region, Services services, Consumer<RegionState> onState) {
    this.region = region;
    this.services = services;
    this.onState = onState;
  }

  void now() {
    services.log().describe(region, onState);
  }

  void onProbed() {
    if (!probedLately) {
      probedLately = true;
      services.log().describe(region, this::answerProbe);
    }
  }

  private void answerProbe(RegionState state) {
    services.loop().after(PROBE_GAP, () -> probedLately = false);
    onState.accept(state);
  }
}
