package io.skerry.controller.process;

import io.skerry.base.cluster.ClusterSettings;
import java.util.Optional;

/**
 * Judges settings that the controller only stores for others. A gateway's own check sees a copy,
 * and so not the changes that are made beside its own.
 */
@FunctionalInterface
public interface SettingsCheck {
  /** Why nodes could not work with them, if that is so. Any thread may ask. */
  Optional<String> objection(ClusterSettings settings);
}
