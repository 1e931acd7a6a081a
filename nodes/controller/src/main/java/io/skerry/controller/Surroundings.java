package io.skerry.controller;

import io.skerry.base.cluster.ClusterSpec;
import io.skerry.base.cluster.NodeContext;
import io.skerry.base.env.Loop;
import io.skerry.base.env.Metrics;
import io.skerry.logclient.Log;

/** What lasts for the whole process, whether it is active or standing by. */
record Surroundings(
    NodeContext context,
    ControllerSettings settings,
    Log log,
    ControllerLink link,
    Ticks ticks,
    Liveness liveness) {

  Loop loop() {
    return context.loop();
  }

  ClusterSpec cluster() {
    return context.cluster();
  }

  Metrics metrics() {
    return context.metrics();
  }
}
