package io.skerry.controller.settings;

import io.skerry.base.cluster.ClusterSettings;
import io.skerry.control.Serving;
import io.skerry.control.SettingsLease;
import io.skerry.controller.cluster.Member;
import io.skerry.controller.cluster.Roster;
import io.skerry.controller.process.ControllerContext;
import io.skerry.controller.process.Ticks;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;

/** Keeps {@link Serving} in line with this controller's {@code --followers} and its roster. */
public final class ServingKeeper {
  private final ControllerContext around;
  private final Roster roster;
  private final SettingsKeeper settings;
  private Serving stored = Serving.SETTING.fallback();
  private long version;

  /** The value for which a wait has begun, and the one for which it has ended. */
  private Optional<Serving> awaited = Optional.empty();

  private Optional<Serving> inForce = Optional.empty();
  private boolean storing;
  private long nextAttemptAt;

  public ServingKeeper(ControllerContext around, Roster roster, SettingsKeeper settings) {
    this.around = around;
    this.roster = roster;
    this.settings = settings;
  }

  /** How many each region should have. */
  public int followers() {
    return around.settings().followers().orElse(current().followers());
  }

  /** Whether any node may be answering as a follower, whichever controller made it one. */
  boolean followersMayAnswer() {
    return !current().followersGone();
  }

  public void tick() {
    if (!settings.claimed() || storing || around.ticks().now() < nextAttemptAt) {
      return;
    }
    Serving now = current();
    int followers = followers();
    List<String> forgotten =
        roster.all().stream()
            .filter(node -> node.forgotten && SettingsLease.isNeededBy(node.role()))
            .map(Member::id)
            .toList();
    if (!settings.current().has(Serving.SETTING) || !now.with(followers, forgotten).equals(now)) {
      store(old -> old.with(followers, forgotten));
    } else if (!now.equals(now.inForce())) {
      if (inForce.equals(Optional.of(now))) {
        store(old -> old.equals(now) ? old.inForce() : old);
      } else if (!awaited.equals(Optional.of(now))) {
        awaited = Optional.of(now);
        settings.whenInForce(
            node -> SettingsLease.isNeededBy(node.role()), () -> inForce = Optional.of(now));
      }
    }
  }

  private void store(UnaryOperator<Serving> change) {
    storing = true;
    nextAttemptAt = around.ticks().now() + Ticks.PER_SECOND / 4;
    settings.store(
        old -> old.with(Serving.SETTING, change.apply(old.get(Serving.SETTING))),
        _ -> storing = false);
  }

  private Serving current() {
    ClusterSettings latest = settings.current();
    if (latest.version() != version) {
      version = latest.version();
      stored = latest.get(Serving.SETTING);
    }
    return stored;
  }
}
