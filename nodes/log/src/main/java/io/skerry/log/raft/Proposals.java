package io.skerry.log.raft;

import io.skerry.log.state.Position;
import io.skerry.log.store.TopicLog;

/**
 * The entries that a replica has logged as leader and has not committed. It may give them up when
 * no follower has room for them, by voting as if it lacked them.
 *
 * <p>A vote must protect only what was committed with the voter's help. As leader it has committed
 * none of these. As a follower it helps to commit only by taking an entry of that leader's term,
 * and then its log no longer ends in its own. None of this is known after a restart.
 */
final class Proposals {
  private final TopicLog log;

  /** The last term in which it has logged as leader; -1 if none. */
  private long term = -1;

  /** While the log ends in that term, every entry after this index is its own. */
  private long after;

  /** The term of the election for which they are given up; -1 if none. */
  private long waivedIn = -1;

  private boolean wary;

  Proposals(TopicLog log) {
    this.log = log;
  }

  /** To be called before a leader's first entry. */
  void begin() {
    if (log.last().term() != term) {
      after = log.lastIndex();
    }
    term = log.term();
  }

  /** The last index that may have been committed with this replica's help. */
  long binding() {
    return log.last().term() == term ? Math.max(after, log.committed()) : log.lastIndex();
  }

  /** Gives them up in the next term's election. */
  void waive() {
    waivedIn = log.term() + 1;
    wary = true;
  }

  /** What a candidate's log must reach to get this replica's vote. */
  Position toMatch() {
    return log.term() == waivedIn ? log.positionAt(binding()) : log.last();
  }

  /** Whether it has given entries up, and has not led a quorum with room since. */
  boolean wary() {
    return wary;
  }

  void onQuorumHasPlenty() {
    wary = false;
  }
}
