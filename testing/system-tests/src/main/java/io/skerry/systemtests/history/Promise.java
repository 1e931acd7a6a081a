package io.skerry.systemtests.history;

/** What clients are promised, in the forms that they can see broken. */
public enum Promise {
  DURABLE("P1, P6: an acknowledged write is there at the end"),
  EXACTLY_ONCE("P1: a point shows once, with the value that was written"),
  PAIRS_SHOW_ONCE("P1: each scrape that either replica of a pair had acknowledged shows, once"),
  LAST_WRITE_WINS("P1, P2: an overwritten value never comes back"),
  NO_PHANTOM("P2, P6: what any read showed is never taken back"),
  FRESH_READS("P3: a leader's read has every write acknowledged before it began"),
  WHOLE_BATCHES("P3: no read shows part of a batch"),
  NO_GAP("P3: a follower shows a prefix of the writes"),
  REFUSED_LEAVES_NO_TRACE("P4: nothing of a refused write is ever read"),
  ANSWERED_IN_TIME("P4: every write gets its answer within 30 s"),
  SHORT_PAUSE("P5: writes resume within the limit of each move or fault"),
  RIGHT_STATUS("P4, P5: no error from a move, no doubt from lack of room, no 4xx for good data"),
  DOUBT_ENDS("P6: a write that had its 504, or is 30 s old, never lands after a later one"),
  READS_SUCCEED("P5, P6: no read fails in a healthy cluster, or for a move"),
  DELETES_IN_ORDER("P6: a delete takes all that came before it, and nothing else"),
  NO_NODE_DESTROYS("P7: nothing is lost to one node's flag, clock or twin"),
  RESTORABLE("P7: all that was flushed comes back from the store alone"),
  OTHERS_GO_ON("P8: beside a bad neighbour no write fails, and no client waits 10 s");

  private final String text;

  Promise(String text) {
    this.text = text;
  }

  public String text() {
    return text;
  }
}
