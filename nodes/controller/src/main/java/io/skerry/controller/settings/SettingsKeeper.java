package io.skerry.controller.settings;

import io.skerry.base.cluster.ClusterSettings;
import io.skerry.base.cluster.SettingsStore;
import io.skerry.base.env.Address;
import io.skerry.base.env.Loop;
import io.skerry.control.Serving;
import io.skerry.control.SettingsLease;
import io.skerry.control.admin.AdminReply;
import io.skerry.control.admin.AdminReply.Failed;
import io.skerry.control.wire.ControlMessage;
import io.skerry.controller.cluster.Member;
import io.skerry.controller.cluster.Roster;
import io.skerry.controller.cluster.Topics;
import io.skerry.controller.process.ControllerContext;
import io.skerry.controller.process.Ticks;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The active controller's care of the {@link ClusterSettings}: it stores changes in order, under
 * its {@link SettingsClaim}, and sends the latest version to each node whose heartbeat shows an
 * older one.
 */
public final class SettingsKeeper {
  private static final Logger LOG = LoggerFactory.getLogger(SettingsKeeper.class);

  /** How often it looks for changes that a command or another controller made in the store. */
  private static final int REFRESH_TICKS = 10 * Ticks.PER_SECOND;

  /** A lease's term, and some more for clocks that run at different rates. */
  private static final long LAPSE_NANOS = SettingsLease.TERM.plusMillis(50).toNanos();

  /** Thrown by a change that the latest settings do not allow. */
  public static final class Refusal extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final Failed.Kind kind;

    public Refusal(String cause) {
      this(Failed.Kind.CONFLICT, cause);
    }

    public Refusal(Failed.Kind kind, String cause) {
      super(cause);
      this.kind = kind;
    }
  }

  /** Thrown if the stored claim is no longer this controller's. */
  private static final class Superseded extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  private record Update(UnaryOperator<ClusterSettings> change, Consumer<AdminReply> onStored) {}

  /** A version on its way to the nodes. */
  private static final class Spreading {
    final long version;
    final Predicate<Member> concerned;
    final Runnable onDone;

    /** Since when no lease has been given for an older version. */
    OptionalLong witnessedNanos = OptionalLong.empty();

    Spreading(long version, Predicate<Member> concerned, Runnable onDone) {
      this.version = version;
      this.concerned = concerned;
      this.onDone = onDone;
    }
  }

  private final ControllerContext around;
  private final Roster roster;
  private final Map<String, Long> versionOfNode = new HashMap<>();

  /** Those that wait for the next write. {@code Admin} bounds the requests that wait. */
  private final List<Update> updates = new ArrayList<>();

  private final List<Spreading> spreading = new ArrayList<>();
  private final long holder;
  private List<Member> witnesses = List.of();
  private @Nullable Failed failure;
  private boolean writing;
  private boolean loaded;
  private boolean claimed;
  private long claimedAt;
  private Inheritance inherited = new Inheritance(ClusterSettings.NONE);
  private boolean superseded;
  private boolean stopped;

  public SettingsKeeper(ControllerContext around, Roster roster) {
    this.around = around;
    this.roster = roster;
    holder = around.loop().random().nextLong();
    refresh();
  }

  public ClusterSettings current() {
    return around.link().settings();
  }

  /** Whether {@link #current} has been read from the store since this controller took over. */
  public boolean loaded() {
    return loaded;
  }

  /** Whether this controller has claimed the settings, so that no earlier one can change them. */
  public boolean claimed() {
    return claimed;
  }

  /** The tick at which they were {@link #claimed}. */
  public long claimedAt() {
    return claimedAt;
  }

  /** What the settings held just before they were {@link #claimed}. */
  public Inheritance inherited() {
    return inherited;
  }

  /** Why the settings are not {@link #claimed}; empty if the first attempt is still under way. */
  public Optional<Failed> claimFailure() {
    return Optional.ofNullable(failure);
  }

  /** Whether another controller has claimed them since. No change is then stored or answered. */
  public boolean superseded() {
    return superseded;
  }

  /**
   * Stores a change, which runs on another thread as {@link SettingsStore#update} describes.
   *
   * @param onStored gets {@link AdminReply.Done} or {@link Failed}
   */
  public void store(UnaryOperator<ClusterSettings> change, Consumer<AdminReply> onStored) {
    updates.add(new Update(change, onStored));
    writeNext();
  }

  /** Like {@link #storeOnce}, but done only when no node can act on earlier settings. */
  public void storeAndSpread(
      ControlMessage.Call call,
      UnaryOperator<ClusterSettings> change,
      Consumer<AdminReply> onDone) {
    storeOnce(
        call,
        change,
        reply -> {
          if (reply instanceof AdminReply.Done) {
            whenInForce(_ -> true, () -> onDone.accept(reply));
          } else {
            onDone.accept(reply);
          }
        });
  }

  /**
   * Like {@link #store}, but once for each call. It writes a version even if no value changes,
   * since that is what stops an earlier write, whose outcome is unknown, from landing afterwards.
   */
  void storeOnce(
      ControlMessage.Call call,
      UnaryOperator<ClusterSettings> change,
      Consumer<AdminReply> onDone) {
    store(
        stored -> {
          StoredCalls calls = new StoredCalls(stored);
          if (calls.has(call)) {
            return stored;
          }
          ClusterSettings changed = change.apply(stored);
          calls.add(call);
          return calls.storedIn(changed);
        },
        onDone);
  }

  /** Calls back once none of the concerned nodes can act on settings before the current ones. */
  void whenInForce(Predicate<Member> concerned, Runnable onDone) {
    Set<String> gone = Set.copyOf(current().get(Serving.SETTING).gone());
    spreading.add(
        new Spreading(
            current().version(), concerned.and(node -> !gone.contains(node.id())), onDone));
  }

  /** Those whom the nodes ask to renew their {@link SettingsLease}. */
  public List<Address> witnesses() {
    return witnesses.stream().map(Member::address).toList();
  }

  /** Topic 0's replicas are the witnesses, since no controller is active without most of them. */
  public void chooseWitnesses(Topics topics) {
    if (witnesses.isEmpty() || topics.leader(0) != null) {
      witnesses = topics.replicas(0).stream().map(roster::find).filter(Objects::nonNull).toList();
    }
  }

  public void onHeartbeat(ControlMessage.Heartbeat heartbeat) {
    versionOfNode.put(heartbeat.node().id(), heartbeat.settingsVersion());
    if (heartbeat.settingsVersion() < current().version()) {
      send(heartbeat.node().address());
    }
  }

  /** Saves a node the wait for its next heartbeat. */
  public void sendIfBehind(Member node) {
    if (lacks(node, current().version())) {
      send(node.address());
    }
  }

  public void tick() {
    if (!writing && around.ticks().every(claimed ? REFRESH_TICKS : Ticks.PER_SECOND)) {
      refresh();
    }
    spreading.forEach(this::noteIfWitnessed);
    for (Spreading change : spreading.stream().filter(this::inForce).toList()) {
      spreading.remove(change);
      change.onDone.run();
    }
  }

  public void stop() {
    stopped = true;
  }

  private void noteIfWitnessed(Spreading change) {
    long lacking = witnesses.stream().filter(node -> lacks(node, change.version)).count();
    if (lacking > witnesses.size() / 2) {
      change.witnessedNanos = OptionalLong.empty();
    } else if (change.witnessedNanos.isEmpty()) {
      change.witnessedNanos = OptionalLong.of(around.loop().nowNanos());
    }
  }

  /** A node that is down may only be cut off, and go on serving clients. */
  private boolean inForce(Spreading change) {
    boolean lapsed =
        change.witnessedNanos.isPresent()
            && around.loop().nowNanos() - change.witnessedNanos.getAsLong() >= LAPSE_NANOS;
    return roster.all().stream()
        .filter(change.concerned)
        .filter(node -> !roster.isSelf(node) && lacks(node, change.version))
        .allMatch(node -> node.down() && (lapsed || !SettingsLease.isNeededBy(node.role())));
  }

  private boolean lacks(Member node, long version) {
    return versionOfNode.getOrDefault(node.id(), 0L) < version;
  }

  private void refresh() {
    store(UnaryOperator.identity(), _ -> {});
  }

  private void send(Address node) {
    // Only controllers need the calls, which can be many, and they read them from the store.
    around.link().send(node, new ControlMessage.Settings(current().without(StoredCalls.SETTING)));
  }

  /** Stores all the changes that wait as one version. */
  private void writeNext() {
    if (writing || stopped || updates.isEmpty()) {
      return;
    }
    writing = true;
    List<Update> batch = List.copyOf(updates);
    updates.clear();
    AdminReply[] replies = new AdminReply[batch.size()];
    boolean claiming = !claimed;
    var found = new AtomicReference<>(ClusterSettings.NONE);
    around
        .loop()
        .offload(
            Loop.Pool.IO,
            () -> {
              // What may be stored depends on the level.
              int _ = around.context().formats().refresh(around.context().store());
              return SettingsStore.update(
                  around.context().store(),
                  stored -> {
                    found.set(stored);
                    return apply(batch, underClaim(stored, claiming), replies);
                  });
            },
            stored -> {
              if (claiming) {
                claimedAt = around.ticks().now();
                inherited = new Inheritance(found.get());
              }
              claimed = true;
              adopt(stored);
              finish(batch, replies);
            },
            cause -> {
              if (cause instanceof Superseded) {
                superseded = true;
                return;
              }
              LOG.warn("cannot update the cluster's settings: {}", cause.toString());
              failure =
                  new Failed(
                      Failed.Kind.UNAVAILABLE,
                      "the object store failed, and may yet make the change: " + cause);
              Arrays.fill(replies, failure);
              loadIfUnknown();
              finish(batch, replies);
            });
  }

  private ClusterSettings underClaim(ClusterSettings stored, boolean claiming) {
    SettingsClaim claim = stored.get(SettingsClaim.SETTING);
    if (!claiming && claim.holder() != holder) {
      throw new Superseded();
    }
    return stored.with(SettingsClaim.SETTING, SettingsClaim.of(holder));
  }

  private static ClusterSettings apply(
      List<Update> batch, ClusterSettings stored, AdminReply[] replies) {
    ClusterSettings changed = stored;
    for (int index = 0; index < batch.size(); index++) {
      try {
        changed = batch.get(index).change.apply(changed);
        replies[index] = new AdminReply.Done();
      } catch (Refusal refusal) {
        replies[index] = new Failed(refusal.kind, String.valueOf(refusal.getMessage()));
      }
    }
    return changed;
  }

  /** A store that takes no writes may still be read, and regions are placed by what it says. */
  private void loadIfUnknown() {
    if (!loaded) {
      around
          .loop()
          .offload(
              Loop.Pool.IO,
              () -> SettingsStore.load(around.context().store()),
              this::adopt,
              _ -> {});
    }
  }

  private void adopt(ClusterSettings stored) {
    loaded = true;
    around.link().adopt(stored);
  }

  private void finish(List<Update> batch, AdminReply[] replies) {
    if (stopped) {
      return;
    }
    for (int index = 0; index < batch.size(); index++) {
      batch.get(index).onStored.accept(replies[index]);
    }
    writing = false;
    writeNext();
  }
}
