package io.skerry.controller.settings;

import io.skerry.base.cluster.Setting;
import java.util.List;
import java.util.stream.Stream;

/**
 * Which controller may write the settings. It is stored with them, so the store's compare-and-set
 * fences a deposed one however long it was paused.
 *
 * @param holder random for each time that a controller becomes active. An epoch would not do, since
 *     epochs go back with a restored or rolled back log
 * @param calls the latest calls that were stored below format level 4, where there are no {@link
 *     StoredCalls}
 */
public record SettingsClaim(long holder, List<Long> calls) {
  public static final Setting<SettingsClaim> SETTING =
      Setting.of("claim", SettingsClaim.class, new SettingsClaim(0, List.of()));

  private static final int CALLS_KEPT = 64;

  public SettingsClaim claimedBy(long newHolder) {
    return new SettingsClaim(newHolder, calls);
  }

  SettingsClaim withCall(long id) {
    Stream<Long> kept = calls.stream().skip(Math.max(0, calls.size() + 1 - CALLS_KEPT));
    return new SettingsClaim(holder, Stream.concat(kept, Stream.of(id)).toList());
  }
}
