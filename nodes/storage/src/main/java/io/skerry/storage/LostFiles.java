package io.skerry.storage;

import io.skerry.storage.region.Regions;
import io.skerry.storage.services.Services;
import java.time.Duration;

/** Tells which of the node's files a read or merge has lately found damaged or missing. */
final class LostFiles {
  /** A file may have been put back, and not read since. */
  private static final Duration TOLD_FOR = Duration.ofMinutes(10);

  private final Services services;
  private final Regions regions;
  private String name = "";
  private long foundNanos;

  LostFiles(Services services, Regions regions) {
    this.services = services;
    this.regions = regions;
  }

  /** Empty if there is none. A slow reader may miss a file that is replaced, which is no loss. */
  String latest() {
    long now = services.loop().nowNanos();
    String found = services.files().takeLost();
    if (services.files().isLossMended()) {
      name = "";
    } else if (isListed(found)) {
      name = found;
      foundNanos = now;
    } else if (now - foundNanos > TOLD_FOR.toNanos() || !isListed(name)) {
      name = "";
    }
    return name;
  }

  private boolean isListed(String file) {
    return !file.isEmpty()
        && regions.all().stream()
            .flatMap(region -> region.data().manifest().files().stream())
            .anyMatch(listed -> listed.name().equals(file));
  }
}
