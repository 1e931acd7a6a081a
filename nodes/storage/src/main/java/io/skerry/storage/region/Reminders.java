package io.skerry.storage.region;

import io.skerry.base.cluster.RegionLayout;
import io.skerry.base.env.Address;
import io.skerry.logclient.Log;
import io.skerry.storage.data.Snapshots;
import io.skerry.storage.manifest.ObjectKeys;
import io.skerry.storage.services.Services;
import io.skerry.write.WriteMessage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/** Tells the leaders of other regions which of their objects this node's readers still need. */
public final class Reminders {

  private static final int PER_DELETION_DELAY = 4;

  /** A leader that takes over after a purge waits ten seconds to hear of readers. */
  private static final long PERIOD_NANOS_MAX = Duration.ofSeconds(4).toNanos();

  /** A node that leads a region, or has led it and may still have its objects queued. */
  private record Deleter(int region, Address address) {}

  private final Services services;
  private final Regions regions;
  private final Snapshots snapshots;
  private final Peers peers;

  /** Whom to remind, for each region that has readers. */
  private final Map<Integer, Set<Deleter>> audiences = new HashMap<>();

  private final List<Log.Call> inquiries = new ArrayList<>();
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
      long share = services.settings().deletionDelay().toNanos() / PER_DELETION_DELAY;
      Duration period = Duration.ofNanos(Math.min(share, PERIOD_NANOS_MAX));
      services.loop().after(period.plusMillis(10), this::remind);
    }
  }

  private void remind() {
    scheduled = false;
    inquiries.forEach(Log.Call::cancel);
    inquiries.clear();
    Map<Integer, Set<String>> read = snapshots.objectsByRegion(this::mayHaveAudience);
    audiences.keySet().retainAll(read.keySet());
    read.forEach((region, objects) -> remind(region, List.copyOf(objects)));
    if (snapshots.hasReaders()) {
      onReader();
    }
  }

  /** Nearly every reader is on the leader, which alone deletes unless the region is of a split. */
  private boolean mayHaveAudience(int region) {
    return regions.openLeader(region) == null
        || audiences.containsKey(region)
        || services.lineage().isChild(region)
        || services.lineage().layout().firstChild(region) != RegionLayout.UNSPLIT;
  }

  private void remind(int region, List<String> objects) {
    Set<Deleter> audience = audiences.computeIfAbsent(region, _ -> new LinkedHashSet<>());
    if (regions.redirection(region) instanceof WriteMessage.Leader leader) {
      audience.add(new Deleter(region, leader.address()));
    }
    audience.forEach(deleter -> tell(deleter, objects));
    deleting(region, objects)
        .filter(other -> regions.openLeader(other) == null)
        .forEach(
            other ->
                inquiries.add(
                    services
                        .log()
                        .describe(
                            other,
                            state -> {
                              var deleter = new Deleter(other, state.owner().address());
                              if (state.owned() && audience.add(deleter)) {
                                tell(deleter, objects);
                              }
                            })));
  }

  /** Whose leaders may delete a region's objects. A first child sweeps its parent's folder. */
  private IntStream deleting(int region, List<String> objects) {
    RegionLayout layout = services.lineage().layout();
    return layout
        .lineage(region)
        .filter(
            folder -> objects.stream().anyMatch(key -> key.startsWith(ObjectKeys.prefix(folder))))
        .flatMap(
            folder ->
                IntStream.concat(
                    IntStream.of(folder),
                    IntStream.iterate(
                        layout.firstChild(folder),
                        child -> child != RegionLayout.UNSPLIT,
                        layout::firstChild)))
        .filter(layout::isLive)
        .distinct();
  }

  private void tell(Deleter deleter, List<String> objects) {
    if (!deleter.address.equals(services.context().self().address())) {
      peers.send(deleter.address, new PeerMessage.StillReading(deleter.region, objects));
    }
  }
}
