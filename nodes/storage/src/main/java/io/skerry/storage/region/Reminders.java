package io.skerry.storage.region;

import io.skerry.storage.data.Snapshots;
import io.skerry.storage.services.Services;
import io.skerry.write.WriteMessage;
import java.time.Duration;
import java.util.List;

/** Tells the leaders of other regions which of their objects this node's readers still need. */
public final class Reminders {

  private static final int PER_DELETION_DELAY = 4;

  private final Services services;
  private final Regions regions;
  private final Snapshots snapshots;
  private final Peers peers;
  private boolean scheduled;

  public Reminders(Services services, Regions regions, Snapshots snapshots, Peers peers) {
    this.services = services;
    this.regions = regions;
    this.snapshots = snapshots;
    this.peers = peers;
  }

  /** Goes on reminding for as long as there are readers. */
  public void onReader() {
    if (!scheduled) {
      scheduled = true;
      Duration period = services.settings().deletionDelay().dividedBy(PER_DELETION_DELAY);
      services.loop().after(period.plusMillis(10), this::remind);
    }
  }

  private void remind() {
    scheduled = false;
    snapshots
        .objectsByRegion()
        .forEach(
            (region, objects) -> {
              onReader();
              if (regions.openLeader(region) == null
                  && regions.redirection(region) instanceof WriteMessage.Leader leader) {
                peers.send(
                    leader.address(), new PeerMessage.StillReading(region, List.copyOf(objects)));
              }
            });
  }
}
