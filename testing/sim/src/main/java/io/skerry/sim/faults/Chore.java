package io.skerry.sim.faults;

import io.skerry.control.wire.ControlMessage;
import io.skerry.logclient.LogMessage;
import java.util.List;

/** Work that has windows in which other work may meet it half done. */
public enum Chore {
  DELETE(
      ControlMessage.Confirmed.class,
      ControlMessage.Settings.class,
      ControlMessage.DeleteProgress.class,
      LogMessage.Publish.class),
  RETENTION(
      ControlMessage.Confirmed.class, ControlMessage.Settings.class, LogMessage.Publish.class),
  /** Its steps are its calls to the store. */
  BACKUP,
  /** Its steps are those in which the restored cluster starts. */
  RESTORE(ControlMessage.Offer.class, LogMessage.Claim.class, ControlMessage.Update.class),
  SPLIT(
      ControlMessage.Settings.class,
      LogMessage.Claim.class,
      ControlMessage.Seal.class,
      LogMessage.Publish.class),
  MOVE(ControlMessage.Update.class, LogMessage.Claim.class, ControlMessage.Reports.class),
  SLOW_STORE(LogMessage.Publish.class);

  @SuppressWarnings("ImmutableEnumChecker") // List.of is immutable.
  private final List<Class<?>> steps;

  Chore(Class<?>... steps) {
    this.steps = List.of(steps);
  }

  /** The kinds of message that mark its steps. */
  List<Class<?>> steps() {
    return steps;
  }
}
