package io.skerry.controller.settings;

import io.skerry.base.cluster.Setting;
import java.util.List;

/**
 * Which controller may write the settings. It is stored with them, so the store's compare-and-set
 * fences a deposed one however long it was paused.
 *
 * @param holder random for each time that a controller becomes active. An epoch would not do, since
 *     epochs go back with a restored or rolled back log
 * @param calls only 0.6.0 and earlier stored any
 */
public record SettingsClaim(long holder, List<Long> calls) {
  public static final Setting<SettingsClaim> SETTING =
      Setting.of("claim", SettingsClaim.class, new SettingsClaim(0, List.of()));

  public static SettingsClaim of(long holder) {
    return new SettingsClaim(holder, List.of());
  }
}
