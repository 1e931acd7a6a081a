package io.skerry.controller.settings;

import io.skerry.base.cluster.ClusterSettings;
import io.skerry.control.wire.ControlMessage;
import io.skerry.series.retention.Policy;
import io.skerry.series.retention.Retention;

/** What earlier controllers left in the settings. It is decoded once, since each call asks. */
public final class Inheritance {
  private final boolean hadController;
  private final Policy policy;
  private final StoredCalls calls;

  Inheritance(ClusterSettings found) {
    hadController = found.has(SettingsClaim.SETTING);
    policy = found.get(Retention.SETTING).policy();
    calls = new StoredCalls(found);
  }

  public boolean hadController() {
    return hadController;
  }

  public Policy policy() {
    return policy;
  }

  /** Whether a call is known to have been stored, so that its repeat does nothing. */
  public boolean has(ControlMessage.Call call) {
    return calls.has(call);
  }
}
