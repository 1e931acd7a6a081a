package io.skerry.log.raft;

import io.skerry.log.store.TopicLog;

/** What proposes a leader's entries and waits for them, for as long as it leads. */
public interface Service extends TopicLog.Listener {
  /** The replica has been elected. Runs again once every earlier entry has been applied. */
  void onLeading();

  /** The leader takes proposals, after a time in which it took none. */
  void onOpen();

  /** What is proposed now still joins the group commit that is about to leave. */
  void onRelease();

  /** One or more entries have been applied. */
  void onCommitted();

  /** {@link Leader#confirmedRound} may have risen. */
  void onAnswered();

  void tick();

  /** The weight of what has been taken and is not committed, proposed or not. */
  long uncommitted();

  /** The replica leads no more. */
  void abandon();
}
