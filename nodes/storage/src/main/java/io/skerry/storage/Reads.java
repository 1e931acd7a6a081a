package io.skerry.storage;

import io.skerry.base.env.Loop;
import io.skerry.logclient.Log;
import io.skerry.query.node.RegionSource;
import io.skerry.storage.data.Snapshots;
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
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a region may be read. The log first confirms a leader's epoch, to the gateway or to
 * this node, so that no later one can have acknowledged anything, and then waits until all that is
 * committed is applied.
 */
final class Reads implements RegionSource {
  private static final Duration PATIENCE = Duration.ofSeconds(3);

  private final Services services;
  private final Regions regions;
  private final Snapshots snapshots;
  private final BooleanSupplier settingsVouched;

  /** A read hides what the settings say, so none is served while they are not vouched for. */
  Reads(Services services, Regions regions, Snapshots snapshots, BooleanSupplier settingsVouched) {
    this.settingsVouched = settingsVouched;
    this.services = services;
    this.regions = regions;
    this.snapshots = snapshots;
  }

  @Override
  public void pin(Request request, Consumer<List<Answer>> onDone) {
    new Pinning(request.regions().length, onDone).start(request);
  }

  private final class Pinning {
    private final int count;
    private final Consumer<List<Answer>> onDone;
    private final List<Answer> answers = new ArrayList<>();
    private final List<Wanted> wanted = new ArrayList<>();
    private final Loop.Timer deadline = services.loop().after(PATIENCE, this::giveUp);
    private Log.@Nullable Call confirming;

    Pinning(int count, Consumer<List<Answer>> onDone) {
      this.count = count;
      this.onDone = onDone;
    }

    void start(Request request) {
      List<Wanted> led = new ArrayList<>();
      List<Runnable> ready = new ArrayList<>();
      for (int place = 0; place < count; place++) {
        int id = request.regions()[place];
        Region region = regions.get(id);
        if (!settingsVouched.getAsBoolean() || (region != null && region.held())) {
          answers.add(notHere(id));
        } else if (region != null && region.role() instanceof Leader leader) {
          var one = new Wanted(this, region, leader, leader.intake().committed());
          wanted.add(one);
          if (request.index().confirms(place, leader.epoch())) {
            long committed = request.index().sequences()[place];
            leader.hurryThrough(committed);
            ready.add(() -> one.onConfirmed(leader.epoch(), committed));
          } else {
            led.add(one);
          }
        } else if (region != null && request.followerWillDo() && mayShowAsFollower(region)) {
          wanted.add(new Wanted(this, region, null, region.followerReadsThrough().orElseThrow()));
          ready.add(wanted.getLast());
        } else {
          answers.add(notHere(id));
        }
      }

      if (wanted.isEmpty()) {
        finish();
      } else if (!led.isEmpty()) {
        int[] ledIds = led.stream().mapToInt(one -> one.region.id()).toArray();
        confirming = services.log().confirm(ledIds, confirmed -> onConfirmed(led, confirmed));
      }
      ready.forEach(Runnable::run);
    }

    private void onConfirmed(List<Wanted> led, Log.Confirmation confirmed) {
      confirming = null;
      for (int i = 0; i < led.size(); i++) {
        led.get(i).onConfirmed(confirmed.epochs()[i], confirmed.nextSequences()[i] - 1);
      }
    }

    void add(Answer answer) {
      answers.add(answer);
      if (answers.size() == count) {
        finish();
      }
    }

    private void giveUp() {
      if (confirming != null) {
        confirming.cancel();
      }
      wanted.forEach(Wanted::refuse);
    }

    private void finish() {
      deadline.cancel();
      onDone.accept(answers);
    }
  }

  /** One region of a request, until it is answered. */
  private final class Wanted implements Runnable {
    private final Pinning pinning;
    private final Region region;
    private final @Nullable Leader leader;
    private long sequence;
    private boolean answered;

    Wanted(Pinning pinning, Region region, @Nullable Leader leader, long sequence) {
      this.pinning = pinning;
      this.region = region;
      this.leader = leader;
      this.sequence = sequence;
    }

    /** The log may have committed, and a follower shown, more than the leader has heard of. */
    void onConfirmed(long epoch, long committed) {
      if (leader != null && leader.stage().handedOver()) {
        refuse();
      } else if (leader != null && leader.epoch() == epoch) {
        sequence = committed;
        run();
      } else {
        region.checkEpoch();
        refuse();
      }
    }

    /** Once confirmed, any prefix of the log that reaches the sequence is a right answer. */
    @Override
    public void run() {
      if (region.role() instanceof Role.Closed) {
        refuse();
      } else if (region.data().applied() < sequence
          || region.data().awaitsParent()
          || (leader != null && leader.lacksManifest())) {
        region.data().await(this);
      } else if (!answered) {
        answered = true;
        pinning.add(new Pinned(region.id(), snapshots.take(region.data())));
      }
    }

    void refuse() {
      if (!answered) {
        answered = true;
        region.data().stopAwaiting(this);
        pinning.add(notHere(region.id()));
      }
    }
  }

  /** A delete may be answered without this follower, so its reads go to the leader meanwhile. */
  private boolean mayShowAsFollower(Region region) {
    return services.removals().followersMayAnswer()
        && region.servesAsFollower()
        && region.owedDeletes().areAllIn(region.data().manifest().tombstones());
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
