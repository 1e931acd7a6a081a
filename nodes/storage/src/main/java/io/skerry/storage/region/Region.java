package io.skerry.storage.region;

import io.skerry.base.bytes.Slice;
import io.skerry.base.env.Address;
import io.skerry.control.wire.RegionOrder;
import io.skerry.control.wire.RegionReport;
import io.skerry.control.wire.RegionReport.Phase;
import io.skerry.logclient.Checkpoint;
import io.skerry.logclient.Log;
import io.skerry.logclient.RegionState;
import io.skerry.storage.data.RegionData;
import io.skerry.storage.intake.Intake;
import io.skerry.storage.manifest.Manifest;
import io.skerry.storage.services.Services;
import io.skerry.write.WriteMessage;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One region on one node: its data, and the changes of {@link Role} that orders and the log bring.
 *
 * <p>In a move the old leader does not step down. It takes writes until the target's claim fences
 * it, so writes pause for about one commit, and not at all if the target dies before claiming.
 */
public final class Region {
  private static final Logger LOG = LoggerFactory.getLogger(Region.class);

  /** A target that is still not level then claims anyway, if it can go on with its replay. */
  private static final Duration CATCH_UP_PATIENCE = Duration.ofSeconds(6);

  /** Probes make a leader ask the log at most this often, however many gateways send them. */
  private static final Duration PROBE_CHECK_GAP = Duration.ofSeconds(1);

  private final int id;
  private final Services services;
  private final Workers workers;
  private final RegionData data;
  private final Replayer replayer;
  private Role role = new Role.Following(false);
  private RegionState known = RegionState.INITIAL;
  private boolean described;
  private boolean mayReplay = true;

  /** Then the rest would have to wait for this node's flushes, and new writes with it. */
  private boolean catchUpOutranMemory;

  private boolean held;
  private boolean reportedReplaying;
  private boolean checkingAfterProbe;
  private @Nullable ClaimBack claimBack;

  /** The furthest that the data has been while level with the log; -1 if it never was. */
  private long shownThrough = -1;

  public Region(int id, Services services, Workers workers) {
    this.id = id;
    this.services = services;
    this.workers = workers;
    data = new RegionData(id, services);
    replayer = new Replayer(this, services);
  }

  public int id() {
    return id;
  }

  public RegionData data() {
    return data;
  }

  public Role role() {
    return role;
  }

  /** The leader, if this node leads the region and takes its writes. */
  public @Nullable Leader openLeader() {
    return role instanceof Leader leader && leader.open() ? leader : null;
  }

  /** The latest that the log has told of the region. */
  RegionState known() {
    return known;
  }

  public boolean described() {
    return described;
  }

  /** How far a follower's data must be, so that its reads never go back; -1 until it is level. */
  public long shownThrough() {
    return shownThrough;
  }

  public boolean servesAsFollower() {
    return shownThrough >= 0
        && !role.equals(new Role.Following(false))
        && !known.checkpoint().sealed();
  }

  /** Asks the log who leads, since a read has found that it may not be this node. */
  public void checkEpoch() {
    if (role instanceof Leader) {
      services.log().describe(id, this::learn);
    }
  }

  /** A gateway may probe because it knows of a later epoch, which an idle leader would not meet. */
  void onProbed() {
    if (role instanceof Leader && !checkingAfterProbe) {
      checkingAfterProbe = true;
      services
          .log()
          .describe(
              id,
              state -> {
                services.loop().after(PROBE_CHECK_GAP, () -> checkingAfterProbe = false);
                learn(state);
              });
    }
  }

  /** Whether the region has got to where its order put it. */
  public boolean settled() {
    return switch (role) {
      case Leader leader -> leader.open() && (held || !replaying(leader));
      case Role.Following(boolean ordered) -> !ordered || shownThrough >= 0 || !mayReplay;
      case Role.CatchingUp _, Role.Loading _, Role.Claiming _, Role.Closed _ -> false;
    };
  }

  /** Whether the region only logs its writes, since using its data may end the process. */
  public boolean held() {
    return held;
  }

  /** Whether the region is to be led here, and is still without its manifest. */
  public boolean awaitsManifest() {
    return !(role instanceof Role.Following || role instanceof Role.Closed || loaded());
  }

  public void obey(RegionOrder order) {
    cancelClaimBack();
    held = order instanceof RegionOrder.Lead lead && lead.held();
    switch (order) {
      case RegionOrder.Lead lead -> lead(lead.epoch(), lead.from());
      case RegionOrder.Follow _ -> {
        become(new Role.Following(true));
        report(shownThrough >= 0 ? Phase.FOLLOWING : Phase.CATCHING_UP, 0);
      }
      case RegionOrder.Drop _ -> {
        replayer.close();
        become(new Role.Closed());
        data.close();
      }
    }
  }

  /** What to tell a gateway whose parts this node does not take. */
  WriteMessage.Notice redirection() {
    Address address = known.owner().address();
    return !known.owned() || address.equals(services.context().self().address())
        ? new WriteMessage.Wait(id)
        : new WriteMessage.Leader(id, known.epoch(), known.owner().node(), address);
  }

  /** Takes in a committed state, however old. A later epoch deposes a leader. */
  void learn(RegionState state) {
    described = true;
    known = RegionStates.latest(known, state);
    if (role instanceof Leader leader && known.epoch() > leader.epoch()) {
      LOG.info(
          "region {}: epoch {} is fenced by epoch {} of {}",
          id,
          leader.epoch(),
          known.epoch(),
          known.owner().node());
      services.metrics().fenced.increment();
      become(new Role.Following(false));
      report(Phase.DEPOSED, known.epoch());
      if (claimBack != null) {
        claimBack.onDeposed(known);
      }
    }
  }

  /** A move's target is about to claim the epoch after this node's, or has just done so. */
  void onTaking(Address target, long epoch) {
    // The log's word of the claim can overtake the target's.
    boolean overtaken = role.equals(new Role.Following(false)) && known.epoch() == epoch;
    boolean ahead = role instanceof Leader leader && epoch == leader.epoch() + 1;
    if (ahead || (overtaken && claimBack == null)) {
      cancelClaimBack();
      claimBack =
          new ClaimBack(
              id,
              epoch,
              target,
              services.loop(),
              workers.peers(),
              () -> {
                LOG.warn(
                    "region {}: {} went silent with epoch {}; claiming back", id, target, epoch);
                services.metrics().claimsBack.increment();
                claimBack = null;
                claim(epoch + 1, Optional.empty());
              });
      claimBack.onDeposed(known);
    }
  }

  /** Another node says that it has won an epoch, so it is not silent. */
  void onTook(RegionState state) {
    if (claimBack != null && state.epoch() >= claimBack.epoch()) {
      cancelClaimBack();
    }
    learn(state);
  }

  /** The checkpoint that the data should start from. A leader's later ones are its own work. */
  Checkpoint wantedCheckpoint() {
    return role instanceof Leader leader ? leader.claimed().checkpoint() : known.checkpoint();
  }

  /** The last entry known to be committed. */
  public long wantedSequence() {
    return role instanceof Leader leader ? leader.intake().committed() : known.nextSequence() - 1;
  }

  boolean mayReplay() {
    return mayReplay && !held && !data.awaitsParent() && services.memory().mayApply();
  }

  public void allowReplay(boolean allowed) {
    mayReplay = allowed;
  }

  void onManifest(Checkpoint checkpoint, Manifest manifest) {
    boolean outdated = checkpoint.version() <= data.checkpoint().version();
    if (!outdated && checkpoint.version() <= wantedCheckpoint().version()) {
      data.install(checkpoint, manifest);
      onReplayed();
    }
  }

  void onReplayed() {
    boolean level = loaded() && data.applied() >= wantedSequence();
    if (role instanceof Leader leader) {
      openIfLoaded(leader);
      leader.afterReplay();
      if (reportedReplaying && !replaying(leader)) {
        reportLeading(leader);
      }
    } else if (role instanceof Role.Loading(long epoch) && loaded()) {
      claim(epoch, Optional.empty());
    } else if (level && role instanceof Role.CatchingUp catchingUp && takesWrites()) {
      claim(catchingUp.epoch(), Optional.of(catchingUp.from()));
    } else if (level && shownThrough < 0 && role.equals(new Role.Following(true))) {
      report(Phase.FOLLOWING, 0);
    }
    if (level || shownThrough >= 0) {
      shownThrough = Math.max(shownThrough, data.applied());
    }
    data.wakeWaiters();
  }

  /** Replay waits for memory. A flush by the leader frees some, and shortens what is to replay. */
  void onOutOfRoom() {
    if (role instanceof Role.CatchingUp) {
      catchUpOutranMemory = true;
      askLeaderToFlush();
    } else if (role instanceof Leader leader && data.frozen().isEmpty()) {
      leader.flush();
    }
  }

  /** Any flush frees all that a follower holds, so it asks for as little as it can. */
  public void askLeaderToFlush() {
    if (known.owned()) {
      var please = new PeerMessage.PleaseFlush(id, data.checkpoint().sequence() + 1);
      workers.peers().send(known.owner().address(), please);
    }
  }

  private boolean replaying(Leader leader) {
    return data.applied() < leader.claimed().nextSequence() - 1;
  }

  private boolean takesWrites() {
    return services.memory().creditBytes() > 0;
  }

  private boolean loaded() {
    return described && data.checkpoint().version() >= wantedCheckpoint().version();
  }

  /** A move must not turn a region that works into one that cannot be written or read. */
  private void endCatchUp(long epoch, Optional<Address> from) {
    boolean hasRoom = (mayReplay() && !catchUpOutranMemory) || data.awaitsParent();
    if (loaded() && hasRoom && takesWrites()) {
      claim(epoch, from);
      return;
    }
    String cause =
        !described
            ? "the log does not answer"
            : loaded() ? "its write buffer has no room" : "it cannot load the region's manifest";
    LOG.warn("region {}: declining epoch {}: {}", id, epoch, cause);
    become(new Role.Following(false));
    workers.controller().accept(RegionReport.declined(id, epoch, cause));
  }

  private void lead(long epoch, Optional<Address> from) {
    if (role instanceof Leader leader && leader.epoch() >= epoch) {
      leader.checkpointer().allowRewrites(!held);
      reportLeading(leader);
    } else if (role instanceof Role.Claiming claiming && claiming.epoch() >= epoch) {
      report(Phase.CATCHING_UP, 0);
    } else if (role instanceof Leader) {
      report(Phase.CATCHING_UP, 0);
      claim(epoch, from);
    } else if (from.isEmpty()) {
      report(Phase.CATCHING_UP, 0);
      become(new Role.Loading(epoch));
      onReplayed();
    } else {
      report(Phase.CATCHING_UP, 0);
      // Said again at the claim. A first message waits for a handshake, which a dead node never
      // ends.
      workers.peers().send(from.get(), new PeerMessage.Taking(id, epoch));
      catchUpOutranMemory = false;
      var patience = services.loop().after(CATCH_UP_PATIENCE, () -> endCatchUp(epoch, from));
      become(new Role.CatchingUp(epoch, from.get(), patience));
      onReplayed();
    }
  }

  private void claim(long epoch, Optional<Address> from) {
    from.ifPresent(leader -> workers.peers().send(leader, new PeerMessage.Taking(id, epoch)));
    WriterEvents events = new WriterEvents();
    Log.Call call = services.log().claim(id, epoch - 1, events, result -> onClaim(result, events));
    become(new Role.Claiming(epoch, from, services.loop().nowNanos(), call));
  }

  private void onClaim(Log.ClaimResult result, WriterEvents events) {
    Role.Claiming claim = (Role.Claiming) role;
    switch (result) {
      case Log.ClaimResult.Lost(RegionState state) -> {
        LOG.info("region {}: lost the claim to epoch {}", id, claim.epoch());
        learn(state);
        become(new Role.Following(false));
        report(Phase.DEPOSED, known.epoch());
      }
      case Log.ClaimResult.Won won -> {
        services.metrics().claims.increment();
        Leader leader = new Leader(id, data, claim, won, services, workers);
        events.intake = leader.intake();
        leader.checkpointer().allowRewrites(!held);
        cancelClaimBack();
        become(leader);
        report(Phase.OPENING, leader.epoch());
        learn(won.state());
        onReplayed();
      }
    }
  }

  private void openIfLoaded(Leader leader) {
    if (leader.open() || !loaded()) {
      return;
    }
    leader.open(services.loop().nowNanos(), this::onInherited);
    LOG.info(
        "region {}: leading at epoch {} with {} entries to replay",
        id,
        leader.epoch(),
        wantedSequence() - data.applied());
    services.metrics().takeOver.recordNanos(leader.pauseNanos());
    if (leader.sealer().stopped()) {
      leader.sealer().handOver();
    } else {
      workers.writes().route(id, leader.intake());
      workers.writes().gateways().tellAll(leader.announcement());
    }
    var took = new PeerMessage.Took(id, leader.claimed());
    leader.claim().from().ifPresent(old -> workers.peers().send(old, took));
    reportLeading(leader);
  }

  private void onInherited() {
    onReplayed();
    replayer.restart();
  }

  private void become(Role next) {
    Role last = role;
    role = next;
    last.end();
    if (last instanceof Leader) {
      workers.writes().route(id, null);
      workers.writes().gateways().tellAll(redirection());
      shownThrough = Math.max(shownThrough, shownThrough < 0 ? -1 : data.applied());
    }
    mayReplay |= !(next instanceof Role.Following);
    replayer.restart();
    data.wakeWaiters();
  }

  private void cancelClaimBack() {
    if (claimBack != null) {
      claimBack.cancel();
      claimBack = null;
    }
  }

  private void reportLeading(Leader leader) {
    reportedReplaying = replaying(leader);
    workers
        .controller()
        .accept(
            leader.open()
                ? RegionReport.leading(
                    id, leader.epoch(), leader.pauseNanos() / 1_000, reportedReplaying, held)
                : RegionReport.of(id, Phase.OPENING, leader.epoch()));
  }

  private void report(Phase phase, long epoch) {
    workers.controller().accept(RegionReport.of(id, phase, epoch));
  }

  /** A writer is closed when its role ends, so these come only while the role is its leader. */
  private final class WriterEvents implements Log.WriterListener {
    private @Nullable Intake intake;

    @Override
    public void onCommitted(long sequence, Slice entry, boolean receiptSent) {
      Objects.requireNonNull(intake).onCommitted(sequence, entry, receiptSent);
      if (intake.behind()) {
        replayer.proceed();
      } else if (data.frozenThrough() == sequence) {
        ((Leader) role).afterReplay();
      }
    }

    @Override
    public void onFenced(RegionState state) {
      learn(state);
    }

    @Override
    public void onFlushWanted() {
      if (data.frozen().isEmpty()) {
        ((Leader) role).flushThrough(Long.MAX_VALUE);
      }
    }
  }
}
