package io.skerry.controller.process;

import io.skerry.base.cluster.ClusterSpec;
import io.skerry.base.cluster.NodeContext;
import io.skerry.base.env.Loop;
import io.skerry.base.env.Metrics;
import io.skerry.logclient.Log;

/** What lasts for the whole process, whether it is active or standing by. */
public record ControllerContext(
    NodeContext context,
    ControllerSettings settings,
    Log log,
    ControllerLink link,
    Ticks ticks,
    Liveness liveness,
    StoreAccess storeAccess,
    Certificates certificates,
    SettingsCheck settingsCheck) {

  public Loop loop() {
    return context.loop();
  }

  public ClusterSpec cluster() {
    return context.cluster();
  }

  public Metrics metrics() {
    return context.metrics();
  }
}
