package io.skerry.controller.settings;

import io.skerry.base.cluster.ClusterSettings;
import io.skerry.base.format.Feature;
import io.skerry.control.wire.ControlMessage;
import io.skerry.series.retention.Deletes;
import io.skerry.series.retention.Policy;
import io.skerry.series.retention.Retention;

/** What earlier controllers left in the settings. It is decoded once, since each call asks. */
public final class Inheritance {
  private final boolean hadController;
  private final boolean hadUnkeyedDeletes;
  private final Policy policy;
  private final StoredCalls calls;

  Inheritance(ClusterSettings found, int level) {
    hadController = found.has(SettingsClaim.SETTING);
    hadUnkeyedDeletes =
        !Feature.DELETES_RUN_ONCE.isOnAt(level) && found.get(Deletes.SETTING).lastId() > 0;
    policy = found.get(Retention.SETTING).policy();
    calls = new StoredCalls(found, 0);
  }

  public boolean hadController() {
    return hadController;
  }

  /** Whether a controller of 0.8.0, which left no key of the empty id, may have run a delete. */
  public boolean hadUnkeyedDeletes() {
    return hadUnkeyedDeletes;
  }

  public Policy policy() {
    return policy;
  }

  /** Whether a call is known to have been stored, so that its repeat does nothing. */
  public boolean has(ControlMessage.Call call) {
    return calls.has(call);
  }
}
