package io.skerry.log.raft;

/**
 * Judges whether a replica's log may be added to. Raft assumes that a quorum keeps what it has
 * synced, and this looks elsewhere for proof that it has not.
 */
public interface Guard {
  /** How a complaint begins if the object store proves that all replicas were rolled back. */
  String BEHIND = "its log is behind the object store";

  /** Forgets what it knew, as at a start. */
  void restart();

  void tick();

  /** A peer has begun a recovery, and this replica is in none. */
  void onPeerRestarted(String peer);

  void onLeaderKnown();

  /** This replica has become the leader. */
  void onElected();

  /** Whether it could judge its state without the store, and so is fit to lead. */
  boolean informed();

  /** Whether it is not {@link #informed}, and a peer that has read the store would do better. */
  boolean lacksStore();

  /** Judges a new leader's log by the state that it leads to, before anything is added to it. */
  boolean mayLog();

  /** Judges a leader's state. Says whether it has just been found fit to serve. */
  boolean review(Leader leader);

  /** Whether the state has reached all that is known to have been committed. */
  boolean reached();

  /** Runs each tick of a leader, which leaves proof for later starts. */
  void noteProgress(Leader leader);

  /** Why a leader serves nothing yet. */
  String waiting();

  /** Ends a complaint with what to do about a log that is lost, or older than it should be. */
  String wayOut();
}
