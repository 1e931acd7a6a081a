package io.skerry.control;

import io.skerry.base.cluster.ClusterSettings;
import io.skerry.base.cluster.Setting;
import io.skerry.base.format.Since;
import java.util.List;

/**
 * Which nodes may answer clients, and so whose {@link SettingsLease} a change must outwait. A ban
 * takes two versions of the settings. The first states it. The second is stored once the first is
 * in force, and says that nobody need wait for those nodes any more.
 *
 * @param followers how many each region should have. With 0, no follower answers
 * @param followersGone whether that ban is in force
 * @param forgotten the nodes that hold no lease until a controller hears them again
 * @param gone those of them whose ban is in force
 * @param changes how often {@code followers} or {@code forgotten} has changed
 */
@Since(4)
public record Serving(
    int followers, boolean followersGone, List<String> forgotten, List<String> gone, long changes) {
  public static final Setting<Serving> SETTING =
      Setting.of("serving", Serving.class, new Serving(0, false, List.of(), List.of(), 0));

  /** Until the setting is stored, controllers go by their own options. */
  public static boolean followersMayAnswer(ClusterSettings settings) {
    return !settings.has(SETTING) || settings.get(SETTING).followers > 0;
  }

  /** Returns an equal value if nothing changes. */
  public Serving with(int nowFollowers, List<String> nowForgotten) {
    return nowFollowers == followers && nowForgotten.equals(forgotten)
        ? this
        : new Serving(
            nowFollowers,
            followersGone && nowFollowers == 0,
            nowForgotten,
            gone.stream().filter(nowForgotten::contains).toList(),
            changes + 1);
  }

  /** What to store once no node can act on an earlier value. */
  public Serving inForce() {
    return new Serving(followers, followers == 0, forgotten, forgotten, changes);
  }
}
