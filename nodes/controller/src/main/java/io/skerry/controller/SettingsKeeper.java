package io.skerry.controller;

import io.skerry.base.cluster.ClusterSettings;
import io.skerry.base.cluster.SettingsStore;
import io.skerry.base.env.Address;
import io.skerry.base.env.Loop;
import io.skerry.control.admin.AdminReply;
import io.skerry.control.admin.AdminReply.Failed;
import io.skerry.control.wire.ControlMessage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The active controller's care of the {@link ClusterSettings}: it stores changes one at a time, and
 * sends the latest version to each node whose heartbeat shows an older one.
 */
final class SettingsKeeper {
  private static final Logger LOG = LoggerFactory.getLogger(SettingsKeeper.class);

  /** How often it looks for changes that a command or a deposed controller made in the store. */
  private static final int REFRESH_TICKS = 10 * Ticks.PER_SECOND;

  /** Thrown by a change that the latest settings do not allow. */
  static final class Refusal extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final Failed.Kind kind;

    Refusal(String cause) {
      this(Failed.Kind.CONFLICT, cause);
    }

    Refusal(Failed.Kind kind, String cause) {
      super(cause);
      this.kind = kind;
    }
  }

  private record Update(UnaryOperator<ClusterSettings> change, Consumer<AdminReply> onStored) {}

  private record Spreading(long version, Runnable onDone) {}

  private final Surroundings around;
  private final Roster roster;
  private final Map<String, Long> versionOfNode = new HashMap<>();

  /** The first is under way. {@link Admin} bounds the requests that wait. */
  private final Deque<Update> updates = new ArrayDeque<>();

  private final List<Spreading> spreading = new ArrayList<>();
  private boolean loaded;
  private boolean stopped;

  SettingsKeeper(Surroundings around, Roster roster) {
    this.around = around;
    this.roster = roster;
    refresh();
  }

  ClusterSettings current() {
    return around.link().settings();
  }

  /** Whether {@link #current} has been read from the store since this controller took over. */
  boolean loaded() {
    return loaded;
  }

  /**
   * Stores a change, which runs on another thread as {@link SettingsStore#update} describes.
   *
   * @param onStored gets {@link AdminReply.Done} or {@link Failed}
   */
  void store(UnaryOperator<ClusterSettings> change, Consumer<AdminReply> onStored) {
    updates.add(new Update(change, onStored));
    if (updates.size() == 1) {
      storeNext();
    }
  }

  /** Like {@link #store}, but is done only once every node that is not down has the change. */
  void storeAndSpread(UnaryOperator<ClusterSettings> change, Consumer<AdminReply> onDone) {
    store(
        change,
        reply -> {
          if (reply instanceof AdminReply.Done) {
            spreading.add(new Spreading(current().version(), () -> onDone.accept(reply)));
          } else {
            onDone.accept(reply);
          }
        });
  }

  void onHeartbeat(ControlMessage.Heartbeat heartbeat) {
    versionOfNode.put(heartbeat.node().id(), heartbeat.settingsVersion());
    if (heartbeat.settingsVersion() < current().version()) {
      send(heartbeat.node().address());
    }
  }

  /** Saves a node the wait for its next heartbeat. */
  void sendIfBehind(Member node) {
    if (versionOfNode.getOrDefault(node.id(), 0L) < current().version()) {
      send(node.address());
    }
  }

  void tick() {
    if (updates.isEmpty() && around.ticks().every(loaded ? REFRESH_TICKS : Ticks.PER_SECOND)) {
      refresh();
    }
    while (!spreading.isEmpty() && allNodesHave(spreading.getFirst().version)) {
      spreading.removeFirst().onDone.run();
    }
  }

  void stop() {
    stopped = true;
  }

  private boolean allNodesHave(long version) {
    return roster
        .listed()
        .filter(node -> !node.down() && !roster.isSelf(node))
        .allMatch(node -> versionOfNode.getOrDefault(node.id(), 0L) >= version);
  }

  private void refresh() {
    store(UnaryOperator.identity(), _ -> {});
  }

  private void send(Address node) {
    around.link().send(node, new ControlMessage.Settings(current()));
  }

  private void storeNext() {
    UnaryOperator<ClusterSettings> change = updates.getFirst().change;
    around
        .loop()
        .offload(
            Loop.Pool.IO,
            () -> SettingsStore.update(around.context().store(), change),
            stored -> {
              loaded = true;
              around.link().adopt(stored);
              finish(new AdminReply.Done());
            },
            failure -> {
              if (failure instanceof Refusal refusal) {
                finish(new Failed(refusal.kind, String.valueOf(failure.getMessage())));
              } else {
                LOG.warn("cannot update the cluster's settings: {}", failure.toString());
                String cause = "the object store failed, and may yet make the change: " + failure;
                finish(new Failed(Failed.Kind.UNAVAILABLE, cause));
              }
            });
  }

  private void finish(AdminReply reply) {
    if (stopped) {
      return;
    }
    Update finished = updates.removeFirst();
    if (!updates.isEmpty()) {
      storeNext();
    }
    finished.onStored.accept(reply);
  }
}
