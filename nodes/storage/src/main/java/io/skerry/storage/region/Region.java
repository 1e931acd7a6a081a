package io.skerry.storage.region;

import io.skerry.base.Invariant;
import io.skerry.base.bytes.Slice;
import io.skerry.base.env.Address;
import io.skerry.control.wire.RegionOrder;
import io.skerry.control.wire.RegionReport.Phase;
import io.skerry.logclient.Checkpoint;
import io.skerry.logclient.Log;
import io.skerry.logclient.RegionState;
import io.skerry.lsm.SeriesTable;
import io.skerry.storage.data.RegionData;
import io.skerry.storage.intake.RegionWritePath;
import io.skerry.storage.manifest.Manifest;
import io.skerry.storage.region.Role.Loading.Step;
import io.skerry.storage.services.LocalFile;
import io.skerry.storage.services.Services;
import io.skerry.write.WriteMessage;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One region on one node: its data, and the changes of {@link Role} that orders and the log bring.
 * A leader's {@link Lifecycle} takes the region through a split.
 *
 * <p>In a move the old leader does not step down. It takes writes until the target's claim fences
 * it, so writes pause for about one commit, and not at all if the target dies before claiming.
 */
public final class Region {
  private static final Logger LOG = LoggerFactory.getLogger(Region.class);

  /** After this long a move's target claims though it is not level, if its replay can go on. */
  private static final Duration CATCH_UP_PATIENCE = Duration.ofSeconds(6);

  private static final Duration FURTHER_PATIENCE = Duration.ofSeconds(1);

  private final int id;
  private final Services services;
  private final Workers workers;
  private final RegionData data;
  private final Replayer replayer;
  private final Reporter reporter;
  private final EpochCheck epochCheck;
  private final OwedDeletes owedDeletes;
  private RegionOrder order;
  private Role role = new Role.Following(false);
  private RegionState known = RegionState.INITIAL;
  private Standing standing = new Standing.Unknown();
  private @Nullable ClaimBack claimBack;

  /** That of the present role, once it has begun. */
  private CacheWarmer.@Nullable Warming warming;

  /** Why the last load of a manifest or a table must wait for the store; empty if it need not. */
  private String storeFault = "";

  private long storeFaultSinceNanos;

  /** Whether the node's memory has room for this region's replay, as last reviewed. */
  private boolean mayReplay = true;

  public Region(int id, Services services, Workers workers) {
    this.id = id;
    this.services = services;
    this.workers = workers;
    order = new RegionOrder.Drop(id);
    data = new RegionData(id, services, this::mayHaveDeleteAfter, this::onDataProgress);
    reporter = new Reporter(id, workers.controller());
    epochCheck = new EpochCheck(id, services, this::learn);
    owedDeletes = new OwedDeletes(id, services);
    replayer = new Replayer(this, services, workers);
  }

  public int id() {
    return id;
  }

  public RegionData data() {
    return data;
  }

  public OwedDeletes owedDeletes() {
    return owedDeletes;
  }

  public Role role() {
    return role;
  }

  /** The leader, if this node leads the region and has loaded its manifest. */
  public @Nullable Leader openLeader() {
    return role instanceof Leader leader && leader.open() ? leader : null;
  }

  /** The latest that the log has told of the region. */
  RegionState known() {
    return known;
  }

  /** Whether the log has told anything of the region yet. */
  public boolean described() {
    return !(standing instanceof Standing.Unknown);
  }

  /** The entry that a follower's read must reach; empty if the region cannot be read as one. */
  public OptionalLong followerReadsThrough() {
    return standing instanceof Standing.Level(long shownThrough)
            && !role.equals(new Role.Following(false))
            && !known.checkpoint().sealed()
            && !lacksRoomToFollow()
            && (hasRoom() || data.applied() >= shownThrough)
        ? OptionalLong.of(shownThrough)
        : OptionalLong.empty();
  }

  public boolean servesAsFollower() {
    return followerReadsThrough().isPresent();
  }

  /** Asks the log who leads, since a read has found that it may not be this node. */
  public void checkEpoch() {
    if (role instanceof Leader) {
      epochCheck.now();
    }
  }

  /** A gateway may probe because it knows of a later epoch, which an idle leader would not meet. */
  void onProbed() {
    if (role instanceof Leader) {
      epochCheck.onProbed();
    }
  }

  /** Whether the region has got to where its order put it. */
  public boolean settled() {
    return switch (role) {
      case Leader leader -> awaitsStore() || (leader.open() && (held() || !leader.replaying()));
      case Role.Following(boolean ordered) ->
          !ordered || hasBeenLevel() || !hasRoom() || awaitsStore();
      case Role.CatchingUp _, Role.Loading _, Role.Claiming _, Role.Closed _ -> false;
    };
  }

  /** Whether the region only logs its writes, since using its data may end the process. */
  public boolean held() {
    return order instanceof RegionOrder.Lead lead && lead.held();
  }

  /** Whether it can apply nothing until the store is back. A leader only logs its writes. */
  public boolean awaitsStore() {
    return (!storeFault.isEmpty() && (!loaded() || data.table().isLacking()))
        || (role instanceof Leader leader && leader.lifecycle().awaitsParentInVain());
  }

  /** What the store has said, if this leader has awaited its manifest or table for so long. */
  public Optional<String> storeFaultLasting(Duration time) {
    long thenNanos = services.loop().nowNanos() - time.toNanos();
    return role instanceof Leader leader
            && !storeFault.isEmpty()
            && awaitsStore()
            && thenNanos - storeFaultSinceNanos >= 0
            && thenNanos - leader.claim().sinceNanos() >= 0
        ? Optional.of(storeFault)
        : Optional.empty();
  }

  /** Whether the region is to be led here, and is still without its manifest. */
  public boolean awaitsManifest() {
    return !(role instanceof Role.Following || role instanceof Role.Closed || loaded());
  }

  public void obey(RegionOrder order) {
    cancelClaimBack();
    this.order = order;
    switch (order) {
      case RegionOrder.Lead lead -> lead(lead.epoch(), lead.from());
      case RegionOrder.Follow _ -> {
        become(new Role.Following(true));
        reporter.following(hasBeenLevel(), loaded());
        warmCacheOfFollower();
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

  /** Takes in a state from the log, which may be outdated. A later epoch deposes a leader. */
  void learn(RegionState state) {
    standing = standing.described();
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
      reporter.report(Phase.DEPOSED, known.epoch());
      if (claimBack != null) {
        claimBack.onDeposed(known);
      }
    }
  }

  /** A move's target is about to claim the epoch after this node's, or has just done so. */
  void onTaking(Address target, long epoch) {
    // The log may have told of the claim before the target's own message came.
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

  /**
   * The checkpoint to load. A leader needs none after its claim's, since it writes those itself.
   */
  Checkpoint wantedCheckpoint() {
    return role instanceof Leader leader ? leader.claimed().checkpoint() : known.checkpoint();
  }

  /** The last entry known to be committed. */
  public long wantedSequence() {
    return role instanceof Leader leader ? leader.intake().committed() : known.nextSequence() - 1;
  }

  boolean mayReplay() {
    return hasRoom() && !held() && !data.awaitsParent() && services.memory().mayReplay();
  }

  /** Whether a follower has stopped, perhaps for good, since its table does not fit. */
  public boolean lacksRoomToFollow() {
    return role.equals(new Role.Following(true)) && !hasRoomForTable();
  }

  private boolean hasRoom() {
    return mayReplay && hasRoomForTable();
  }

  private boolean hasRoomForTable() {
    long toLoad = data.table().isLacking() ? data.table().loadedBytes() - data.table().bytes() : 0;
    return services.memory().mayLoadTable(toLoad, role instanceof Role.Following);
  }

  /** Whether it is claimed here, and has a replay ahead that nothing stops. */
  boolean owesReplay() {
    return role instanceof Leader leader
        ? leader.replaying() && canReplay()
        : role instanceof Role.Claiming;
  }

  boolean canReplay() {
    return mayReplay() && !awaitsStore() && !data.unreadable();
  }

  boolean yieldsToFailovers() {
    return !(role instanceof Role.Following) && workers.failovers().holdUpReplay();
  }

  boolean defersManifest() {
    return role.mayDeferManifest() && workers.failovers().holdUpReplay();
  }

  /** Neither the store nor this node's disk gives it the manifest or the table. */
  void onStoreStalled(String cause) {
    storeFaultSinceNanos = storeFault.isEmpty() ? services.loop().nowNanos() : storeFaultSinceNanos;
    storeFault = cause;
    if (role instanceof Leader leader) {
      reportIfAwaitingStore(leader);
    } else if (role instanceof Role.Loading loading && described()) {
      takeOver(loading);
    }
  }

  private void reportIfAwaitingStore(Leader leader) {
    if (!leader.open() && !storeFault.isEmpty()) {
      reporter.awaitingStore(leader, storeFault);
    }
  }

  void onManifestLost(String key, Exception cause) {
    storeFault = "";
    if (role instanceof Leader leader && !leader.open()) {
      workers.failovers().vouching().remove(leader);
      leader.lifecycle().onManifestLost();
    } else if (!(role instanceof Role.Loading loading) || loading.step() == Step.OUTDATED) {
      return;
    }
    reporter.damaged(key.equals(cause.getMessage()) ? key : key + " (" + cause.getMessage() + ")");
  }

  public void allowReplay(boolean allowed) {
    mayReplay = allowed;
  }

  void onTable(SeriesTable table) {
    storeFault = "";
    data.table().onLoaded(table);
    onReplayed();
  }

  void onManifest(Checkpoint checkpoint, Manifest manifest) {
    storeFault = "";
    boolean outdated = checkpoint.version() <= data.checkpoint().version();
    if (!outdated && checkpoint.version() <= wantedCheckpoint().version()) {
      data.install(checkpoint, manifest);
      if (role instanceof Role.CatchingUp catchingUp) {
        role = catchingUp.afterManifest();
        stopWarming();
      } else if (role.equals(new Role.Following(true))) {
        warmCacheOfFollower();
      }
      onReplayed();
    }
  }

  void onReplayed() {
    boolean level = loaded() && data.applied() >= wantedSequence();
    if (role instanceof Leader leader) {
      openIfLoaded(leader);
      warmCacheOfHeir(leader);
      leader.afterReplay();
      reporter.afterReplay(leader, held());
    } else if (role instanceof Role.Loading loading && described()) {
      takeOver(loading);
    } else if (role instanceof Role.CatchingUp catchingUp && mayClaimForMove(catchingUp, level)) {
      claim(catchingUp.epoch(), Optional.of(catchingUp.from()));
    } else if (!hasBeenLevel() && loaded() && role.equals(new Role.Following(true))) {
      reporter.following(level, true);
    }
    standing = standing.reached(data.applied(), level);
    data.wakeWaiters();
  }

  /**
   * Whether a move's target can take the region now, with writes pausing for one commit and reads
   * for little more. It must be level, unless the old leader flushes too fast for that.
   */
  private boolean mayClaimForMove(Role.CatchingUp catchingUp, boolean level) {
    return warmCache(catchingUp.from())
        && (level || (catchingUp.isOutrun() && mayReplay()))
        && !data.table().isLacking()
        && takesWrites();
  }

  /** Starts to fetch the recent files once it knows them. Says whether a claim need not wait. */
  private boolean warmCache(Address leader) {
    if (warming == null && data.checkpoint().version() > 0) {
      workers.peers().askForResults(leader, id);
      warming = workers.warmer().forMove(data, this::onReplayed);
    }
    return warming == null || warming.isDone();
  }

  /**
   * As soon as the manifest names the files, and so beside the table's load and the replay. After a
   * move it gets only what a slow store or a last flush has left.
   */
  private void warmCacheOfHeir(Leader leader) {
    if (warming == null && leader.open()) {
      warming = workers.warmer().forLeader(data, leader.claim().from().isEmpty());
    }
  }

  /** After each manifest, so that it could take over and answer rules without the store. */
  private void warmCacheOfFollower() {
    stopWarming();
    warming = workers.warmer().forFollower(data);
  }

  /** Whether it is followed here, and the store has not given all that rules would read. */
  boolean lacksRecentFiles() {
    return role instanceof Role.Following && warming != null && warming.isStalled();
  }

  /** The cache has all that the leader's had for that version of the manifest. */
  void onCopied(long version) {
    if (lacksRecentFiles() && data.checkpoint().version() == version) {
      stopWarming();
    }
  }

  private void stopWarming() {
    if (warming != null) {
      warming.cancel();
      warming = null;
    }
  }

  /** Replay waits for memory. A flush by the leader frees some, and shortens what is to replay. */
  void onOutOfRoom() {
    if (role instanceof Role.CatchingUp catchingUp) {
      role = catchingUp.outOfRoom();
      askLeaderToFlush();
    } else if (role instanceof Leader leader && !workers.files().outlook().isDraining(data)) {
      leader.flush();
    }
  }

  /**
   * Asks for a flush of one entry or more. That is enough, since a follower drops all of its
   * buffers when it loads a new checkpoint.
   */
  public void askLeaderToFlush() {
    if (known.owned()) {
      var please = new PeerMessage.PleaseFlush(id, data.checkpoint().sequence() + 1);
      workers.peers().send(known.owner().address(), please);
    }
  }

  /**
   * Flushes a region that this node does not lead to local files, and says whether it could. A
   * flush decides names for good, so it must know of every delete that came before its entries.
   */
  public boolean flushCopy() {
    if (!loaded() || !hasAllDeletes()) {
      return false;
    }
    if (!workers.files().outlook().isDraining(data)) {
      data.applier().freeze();
    }
    workers.files().flusher().offer(data);
    return true;
  }

  /** Once it is closed it hears of no more. */
  private boolean mayHaveDeleteAfter(long deleteId) {
    return role instanceof Role.Closed || owedDeletes.anyAfter(deleteId);
  }

  /** Whether its manifest has every delete that this node knows to reach it. */
  public boolean hasAllDeletes() {
    return owedDeletes.areAllIn(data.manifest().tombstones());
  }

  /**
   * Goes back to the checkpoint and replays. A leader does so in a new epoch, like a node that
   * takes the region over, so none of its uploads or numbers has to be undone.
   */
  public void dropLocalFiles() {
    if (role instanceof Leader leader) {
      claim(leader.epoch() + 1, Optional.empty());
    }
    data.dropBuffers();
    replayer.restart();
  }

  /** Called when a local file of the node is found lost or damaged. */
  public void replayIfFileLost() {
    if (data.buffers().files().stream().anyMatch(LocalFile::isLost)) {
      LOG.warn(
          "region {}: a spilled file is lost or damaged; replaying from entry {}",
          id,
          data.checkpoint().sequence() + 1);
      dropLocalFiles();
    }
  }

  /** The replay cannot get past an entry. */
  void onLost(long sequence, String why) {
    if (!data.unreadable()) {
      LOG.warn(
          "region {}: {}. No writes until it is back, or force-recovery has given it up", id, why);
    }
    data.markLost(sequence, why);
    if (role instanceof Leader leader) {
      reporter.afterReplay(leader, held());
    }
  }

  void reportLostTable() {
    if (known.owned()) {
      workers
          .peers()
          .send(
              known.owner().address(), new PeerMessage.TableLost(id, data.checkpoint().version()));
    }
  }

  private boolean hasBeenLevel() {
    return standing instanceof Standing.Level;
  }

  private boolean takesWrites() {
    return services.memory().creditBytes() > 0;
  }

  private boolean loaded() {
    return described() && data.checkpoint().version() >= wantedCheckpoint().version();
  }

  /**
   * The target's patience is over. It declines unless it could serve the region, since a move must
   * not turn a region that works into one that cannot be written or read. While the node owes
   * another replay it goes on catching up, or a burst of moves would leave it all theirs at once.
   */
  private void endCatchUp() {
    Role.CatchingUp catchingUp = (Role.CatchingUp) role;
    long epoch = catchingUp.epoch();
    String cause = causeToDecline(catchingUp);
    if (!cause.isEmpty()) {
      LOG.warn("region {}: declining epoch {}: {}", id, epoch, cause);
      become(new Role.Following(false));
      reporter.declined(epoch, cause);
    } else if (workers.failovers().anyOwesReplay() || hasLongReplayAhead()) {
      if (hasLongReplayAhead()) {
        askLeaderToFlush();
      }
      role = catchingUp.waitingOn(services.loop().after(FURTHER_PATIENCE, this::endCatchUp));
    } else {
      claim(epoch, Optional.of(catchingUp.from()));
    }
  }

  /** Empty if there is none. */
  private String causeToDecline(Role.CatchingUp catchingUp) {
    boolean hasRoom = (mayReplay() && !catchingUp.ranOutOfRoom()) || data.awaitsParent();
    if (!loaded()) {
      return described() ? "it cannot load the region's manifest" : "the log does not answer";
    } else if (hasRoom && data.table().isLacking()) {
      return "it cannot load the region's table of series";
    } else if (hasRoom && isFarBehind()) {
      return "too much of the region waits for the object store, and would have to be replayed";
    } else if (!hasRoom || !takesWrites()) {
      return "its write buffer has no room";
    }
    return warming != null && warming.isStalled()
        ? "it cannot fetch the files that rules read"
        : "";
  }

  /** Whether it has replayed much, and has half as much again to go. A flush would spare that. */
  private boolean hasLongReplayAhead() {
    long done = data.applied() - data.checkpoint().sequence();
    return data.bytes() > 4L * services.memory().pageBytes()
        && wantedSequence() - data.applied() > done / 2;
  }

  /** Whether a backlog that has outgrown memory would keep reads waiting for seconds more. */
  private boolean isFarBehind() {
    long done = data.applied() - data.checkpoint().sequence();
    return !data.buffers().files().isEmpty() && wantedSequence() - data.applied() > done / 3;
  }

  private void lead(long epoch, Optional<Address> from) {
    if (role instanceof Leader leader && leader.epoch() >= epoch) {
      leader.checkpointer().allowRewrites(!held());
      reporter.leading(leader, held());
      reportIfAwaitingStore(leader);
    } else if (role instanceof Role.Claiming claiming && claiming.epoch() >= epoch) {
      reporter.report(Phase.CATCHING_UP, 0);
    } else if (role instanceof Leader) {
      reporter.report(Phase.CATCHING_UP, 0);
      claim(epoch, from);
    } else if (from.isEmpty()) {
      reporter.report(Phase.CATCHING_UP, 0);
      become(new Role.Loading(epoch, Step.DESCRIBING));
      onReplayed();
    } else {
      reporter.report(Phase.CATCHING_UP, 0);
      // This opens the connection to the old leader. Otherwise the same message, sent again at the
      // claim, would wait for a handshake, and be lost if this node died just after claiming.
      workers.peers().send(from.get(), new PeerMessage.Taking(id, epoch));
      var patience = services.loop().after(CATCH_UP_PATIENCE, this::endCatchUp);
      become(new Role.CatchingUp(epoch, from.get(), patience, false, 0));
      onReplayed();
    }
  }

  private void takeOver(Role.Loading loading) {
    long epoch = loading.epoch();
    Step step = loading.step() == Step.DESCRIBING ? stepAfterDescribing(epoch) : loading.step();
    role = new Role.Loading(epoch, step);
    if (step != Step.OUTDATED && (loaded() || claimsEarly())) {
      claim(epoch, Optional.empty());
    }
  }

  private boolean claimsEarly() {
    return !loaded() && workers.failovers().claimsEarly(!storeFault.isEmpty());
  }

  private Step stepAfterDescribing(long epoch) {
    // A new controller does not know a dead node's epochs, and need not wait for a claim to fail.
    if (known.epoch() >= epoch && redirection() instanceof WriteMessage.Leader) {
      reporter.report(Phase.DEPOSED, known.epoch());
      return Step.OUTDATED;
    }
    return Step.LOADING;
  }

  private void claim(long epoch, Optional<Address> from) {
    from.ifPresent(leader -> workers.peers().send(leader, new PeerMessage.Taking(id, epoch)));
    WriterEvents events = new WriterEvents();
    Log.Call call = services.log().claim(id, epoch - 1, events, result -> onClaim(result, events));
    become(new Role.Claiming(epoch, from, claimsEarly(), services.loop().nowNanos(), call));
  }

  private void onClaim(Log.ClaimResult result, WriterEvents events) {
    Role.Claiming claim = (Role.Claiming) role;
    switch (result) {
      case Log.ClaimResult.Lost(RegionState state) -> {
        LOG.info("region {}: lost the claim to epoch {}", id, claim.epoch());
        learn(state);
        become(new Role.Following(false));
        reporter.report(Phase.DEPOSED, known.epoch());
      }
      case Log.ClaimResult.Won won -> {
        services.metrics().claims.increment();
        dropEntriesBeyond(won.state().nextSequence() - 1);
        Leader leader = new Leader(id, data, claim, won, services, workers);
        events.intake = leader.intake();
        leader.checkpointer().allowRewrites(!held());
        cancelClaimBack();
        become(leader);
        reporter.report(Phase.OPENING, leader.epoch());
        learn(won.state());
        if (role.equals(leader) && leader.lacksManifest()) {
          if (!leader.stage().handedOver()) {
            workers.failovers().vouching().add(leader);
          }
          reportIfAwaitingStore(leader);
        }
        onReplayed();
      }
    }
  }

  /** Only a rollback of every log disk leaves any. New entries would be taken for their repeats. */
  private void dropEntriesBeyond(long lastLogged) {
    if (data.applier().received() > lastLogged) {
      LOG.warn(
          "region {}: the log has gone back from entry {} to {}; replaying it",
          id,
          data.applier().received(),
          lastLogged);
      data.dropBuffers();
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
    var took = new PeerMessage.Took(id, leader.claimed());
    leader.claim().from().ifPresent(old -> workers.peers().send(old, took));
    reporter.leading(leader, held());
  }

  private void onDataProgress() {
    onReplayed();
    replayer.proceed();
  }

  private void onInherited() {
    onReplayed();
    replayer.restart();
  }

  private void become(Role next) {
    Role last = role;
    Invariant.check(last.mayBecome(next), "a node leads only by a claim, and never after a drop");
    role = next;

    last.end();
    stopWarming();
    workers.failovers().onChange(this, last, next);
    if (last instanceof Leader) {
      workers.writes().route(id, null);
      workers.writes().gateways().tellAll(redirection());
      standing = standing.reached(data.applied(), false);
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

  /** A leader closes its writer when it ends, so during these calls the role is that leader. */
  private final class WriterEvents implements Log.WriterListener {
    private @Nullable RegionWritePath intake;

    @Override
    public void onCommitted(long sequence, Slice entry, boolean receiptSent) {
      Objects.requireNonNull(intake).onCommitted(sequence, entry, receiptSent);
      afterCommit(intake, sequence);
    }

    @Override
    public void onConfirmed(long sequence, Slice entry) {
      Objects.requireNonNull(intake).onConfirmed(sequence, entry);
      afterCommit(intake, sequence);
    }

    private void afterCommit(RegionWritePath intake, long sequence) {
      if (intake.behind()) {
        replayer.proceed();
      } else if (data.buffers().frozenThrough() == sequence) {
        ((Leader) role).afterReplay();
      }
    }

    @Override
    public void onFenced(RegionState state) {
      learn(state);
    }

    @Override
    public void onFlushWanted() {
      boolean congested = services.log().congested(services.context().cluster().topicOf(id));
      boolean hasRoom = !congested && services.log().headroomBytes() == Long.MAX_VALUE;
      // The log asks again.
      if (data.buffers().frozen().isEmpty() && !(hasRoom && workers.failovers().holdUpTrimming())) {
        if (data.applier().awaitsFreeze() && congested) {
          // The entries that the flush waits for may need the room that it is to free.
          data.applier().freeze();
        }
        ((Leader) role).flushThrough(Long.MAX_VALUE);
      }
    }
  }
}
