package io.skerry.storage.region;

import io.skerry.base.env.Loop;
import io.skerry.base.env.RetriedJob;
import io.skerry.logclient.Checkpoint;
import io.skerry.logclient.Log;
import io.skerry.logclient.RegionState;
import io.skerry.storage.manifest.Manifest;
import io.skerry.storage.services.Services;
import java.time.Duration;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A child's leader waits until the parent is sealed and wholly flushed, and loads its last
 * manifest. That becomes the child's first checkpoint, from which followers and later leaders
 * start.
 */
final class Inheritance {
  private static final Logger LOG = LoggerFactory.getLogger(Inheritance.class);

  /** No entry is wanted, only news of the checkpoint. */
  private static final long PAST_THE_END = Long.MAX_VALUE;

  private final int region;
  private final int parent;
  private final Services services;
  private final Consumer<Manifest> onManifest;
  private final RetriedJob loading;
  private Log.Call wait = () -> {};

  Inheritance(int region, Services services, Consumer<Manifest> onManifest) {
    this.region = region;
    this.services = services;
    this.onManifest = onManifest;
    loading = new RetriedJob(services.loop(), Loop.Pool.IO);
    parent = services.lineage().layout().parent(region).orElseThrow();
    watch(RegionState.INITIAL);
  }

  void close() {
    loading.cancel();
    wait.cancel();
  }

  private void watch(RegionState known) {
    if (services.lineage().layout().isRetired(parent)) {
      // Only a restore or a forced recovery leaves such a child without a manifest: it has no data.
      wait =
          services.loop().after(Duration.ZERO, () -> onManifest.accept(Manifest.empty(region)))
              ::cancel;
    } else if (known.finished()) {
      load(known.checkpoint());
    } else {
      wait = services.log().tail(parent, PAST_THE_END, 0, known, page -> watch(page.state()));
    }
  }

  private void load(Checkpoint last) {
    loading.attempt(
        () ->
            Manifest.load(
                services.context().store(), parent, last, services.removals().selectors()),
        manifest -> onManifest.accept(manifest.inheritedBy(region)),
        (failure, first) -> {
          services.metrics().storeFailures.increment();
          if (first) {
            LOG.warn(
                "region {}: cannot load its parent's manifest: {}", region, failure.toString());
          }
        },
        () -> watch(RegionState.INITIAL));
  }
}
