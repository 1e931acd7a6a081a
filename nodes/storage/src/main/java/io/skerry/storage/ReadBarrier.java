package io.skerry.storage;

import io.skerry.base.env.Loop;
import io.skerry.control.StorageLink;
import io.skerry.logclient.Log;
import io.skerry.query.ReadSettings;
import io.skerry.query.node.RegionSource;
import io.skerry.query.protocol.ReadIndex;
import io.skerry.query.protocol.SummaryUpdate;
import io.skerry.storage.data.RegionData;
import io.skerry.storage.data.RegionSummary;
import io.skerry.storage.data.Snapshots;
import io.skerry.storage.region.CacheWarmer;
import io.skerry.storage.region.Leader;
import io.skerry.storage.region.Region;
import io.skerry.storage.region.Regions;
import io.skerry.storage.region.Role;
import io.skerry.storage.services.Services;
import io.skerry.write.WriteMessage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a region may be read. The log first confirms a leader's epoch, to the gateway or to
 * this node, so that no later one can have acknowledged anything, and then waits until all that is
 * committed is applied. A region whose {@link RegionSummary} shows no match is left out, and waits
 * only for the entries that bring new keys.
 */
final class ReadBarrier implements RegionSource {
  private static final Duration PATIENCE = Duration.ofSeconds(3);

  /** Hashing this much text for a gateway holds up the loop for a millisecond or two. */
  private static final int COPIED_BYTES_MAX = 512 << 10;

  private final Services services;
  private final Regions regions;
  private final Snapshots snapshots;
  private final StorageLink link;
  private final CacheWarmer warmer;

  ReadBarrier(
      Services services,
      Regions regions,
      Snapshots snapshots,
      StorageLink link,
      CacheWarmer warmer) {
    this.warmer = warmer;
    this.link = link;
    this.services = services;
    this.regions = regions;
    this.snapshots = snapshots;
  }

  @Override
  public void pin(Request request, Consumer<List<Answer>> onDone) {
    var pinning = new Pinning(request, onDone);
    if (!link.hasOrders()) {
      pinning.start(true);
    } else if (request.settingsVersion() <= link.settings().version()) {
      pinning.start(link.lease().held());
    } else {
      pinning.startOnceConfirmed();
    }
  }

  @Override
  public boolean replaysAny(int[] ids) {
    for (int id : ids) {
      Region region = regions.get(id);
      if (region != null
          && region.role() instanceof Leader leader
          && (leader.replaying() || leader.lacksManifest())) {
        return true;
      }
    }
    return false;
  }

  @Override
  public boolean isRecovering() {
    return warmer.isRecovering();
  }

  @Override
  public List<SummaryUpdate> updatesFor(List<SummaryUpdate.Position> copies) {
    List<SummaryUpdate> updates = new ArrayList<>();
    int bytesLeft = COPIED_BYTES_MAX;
    for (int i = 0; i < copies.size() && bytesLeft > 0; i++) {
      RegionSummary summary = regions.summary(copies.get(i).region());
      SummaryUpdate update =
          summary == null ? null : summary.updateFor(copies.get(i), bytesLeft).orElse(null);
      if (summary != null && update != null) {
        updates.add(update);
        bytesLeft -= summary.bytesOf(update, bytesLeft);
      }
    }
    return updates;
  }

  private final class Pinning {
    private final Request request;
    private final Consumer<List<Answer>> onDone;
    private final List<Answer> answers = new ArrayList<>();
    private final List<Wanted> wanted = new ArrayList<>();
    private boolean started;
    private int unanswered;
    private Loop.@Nullable Timer deadline;
    private Log.@Nullable Call confirming;

    Pinning(Request request, Consumer<List<Answer>> onDone) {
      this.request = request;
      this.onDone = onDone;
    }

    /**
     * A node that was suspended still holds its lease, and only the reader's version shows that it
     * is behind. It waits for a renewal and not for that version, which may be of a change that has
     * not succeeded, and that no witness has.
     */
    void startOnceConfirmed() {
      Loop.Timer limit = services.loop().after(PATIENCE, () -> start(false));
      link.lease()
          .confirm(
              () -> {
                limit.cancel();
                start(link.lease().held());
              });
    }

    /** A read hides what the settings say, so none is served while they are not vouched for. */
    void start(boolean vouched) {
      if (started) {
        return;
      }
      started = true;
      int[] ids = request.regions();
      for (int place = 0; place < ids.length; place++) {
        RegionSummary summary = regions.summary(ids[place]);
        if (!vouched) {
          answers.add(notHere(ids[place]));
        } else if (summary == null || !summary.rulesOut(request.sought(), request.index(), place)) {
          want(ids[place], place);
        }
      }

      unanswered = wanted.size();
      if (wanted.isEmpty()) {
        onDone.accept(answers);
      } else {
        proceed();
      }
    }

    private void want(int id, int place) {
      Region region = regions.get(id);
      if (region == null || region.held()) {
        answers.add(notHere(id));
      } else if (region.role() instanceof Leader leader) {
        wanted.add(new Wanted(this, place, region, leader));
      } else if (request.followerWillDo() && mayShowAsFollower(region)) {
        wanted.add(new Wanted(this, place, region, null));
      } else {
        answers.add(notHere(id));
      }
    }

    private void proceed() {
      ReadIndex index = request.index();
      List<Wanted> unconfirmed = new ArrayList<>();
      for (Wanted one : wanted) {
        if (one.leader == null) {
          one.readThrough(one.region.followerReadsThrough().orElseThrow());
        } else if (index.confirms(one.place, one.leader.epoch())) {
          one.onConfirmed(one.leader.epoch(), index.sequences()[one.place]);
        } else {
          unconfirmed.add(one);
        }
      }
      if (!unconfirmed.isEmpty()) {
        int[] ids = unconfirmed.stream().mapToInt(one -> one.region.id()).toArray();
        confirming = services.log().confirm(ids, confirmed -> onConfirmed(unconfirmed, confirmed));
      }
      if (unanswered > 0) {
        deadline = services.loop().after(PATIENCE, this::giveUp);
      }
    }

    private void onConfirmed(List<Wanted> led, Log.Confirmation confirmed) {
      confirming = null;
      for (int i = 0; i < led.size(); i++) {
        led.get(i).onConfirmed(confirmed.epochs()[i], confirmed.nextSequences()[i] - 1);
      }
    }

    void add(Optional<Answer> answer) {
      answer.ifPresent(answers::add);
      if (--unanswered == 0) {
        if (deadline != null) {
          deadline.cancel();
        }
        onDone.accept(answers);
      }
    }

    private void giveUp() {
      if (confirming != null) {
        confirming.cancel();
      }
      wanted.forEach(Wanted::giveUp);
    }
  }

  /** One region of a request, until it is answered. */
  private final class Wanted implements Runnable {
    private final Pinning pinning;
    private final int place;
    private final Region region;
    private final @Nullable Leader leader;
    private long sequence;
    private boolean answered;
    private boolean replays;

    Wanted(Pinning pinning, int place, Region region, @Nullable Leader leader) {
      this.pinning = pinning;
      this.place = place;
      this.region = region;
      this.leader = leader;
    }

    /** The log may have committed, and a follower shown, more than the leader has heard of. */
    void onConfirmed(long epoch, long committed) {
      if (leader != null && leader.stage().handedOver()) {
        refuse();
      } else if (leader != null && leader.epoch() == epoch) {
        readThrough(committed);
      } else {
        region.checkEpoch();
        refuse();
      }
    }

    void readThrough(long committed) {
      sequence = committed;
      run();
    }

    /** Once confirmed, any prefix of the log that reaches the sequence is a right answer. */
    @Override
    public void run() {
      RegionData data = region.data();
      long lastDefining = leader == null ? sequence : leader.intake().lastDefining();
      if (answered || region.role() instanceof Role.Closed) {
        refuse();
      } else if (data.applied() < Math.min(sequence, lastDefining)
          || data.awaitsParent()
          || (leader != null && leader.lacksManifest())) {
        awaitEntries();
      } else if (!mayMatch()) {
        answer(Optional.empty());
      } else if (data.applied() < sequence) {
        awaitEntries();
      } else {
        answer(Optional.of(new Pinned(region.id(), snapshots.take(data), leader == null)));
      }
    }

    private boolean mayMatch() {
      RegionSummary summary = region.data().summary();
      if (leader != null
          && leader.equals(region.role())
          && !leader.stage().handedOver()
          && region.data().applied() >= leader.intake().lastDefining()) {
        summary.remember(leader.epoch());
      }
      return summary.mayHave(pinning.request.sought());
    }

    private void awaitEntries() {
      replays = true;
      if (leader != null) {
        leader.onConfirmed(sequence);
      }
      region.data().await(this);
    }

    private void answer(Optional<Answer> answer) {
      answered = true;
      pinning.add(answer);
    }

    /** The wait has outlasted the pause between two loads, so the fault is no old news. */
    void giveUp() {
      region
          .storeFaultLasting(ReadSettings.PATIENCE)
          .ifPresentOrElse(fault -> refuse(new AwaitsStore(region.id(), fault)), this::putOff);
    }

    private void putOff() {
      if (replays && leader != null && leader.equals(region.role()) && !region.held()) {
        refuse(NotHere.replayedBy(services.context().self().address(), region.id()));
      } else {
        refuse();
      }
    }

    void refuse() {
      refuse(notHere(region.id()));
    }

    private void refuse(Answer refusal) {
      if (!answered) {
        region.data().stopAwaiting(this);
        answer(Optional.of(refusal));
      }
    }
  }

  /** A delete may be answered without this follower, so its reads go to the leader meanwhile. */
  private boolean mayShowAsFollower(Region region) {
    return services.removals().followersMayAnswer()
        && region.servesAsFollower()
        && region.hasAllDeletes();
  }

  private NotHere notHere(int region) {
    return new NotHere(
        region,
        regions.redirection(region) instanceof WriteMessage.Leader leader
            ? Optional.of(leader.address())
            : Optional.empty(),
        regions.firstChild(region));
  }
}
