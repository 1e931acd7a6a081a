package io.skerry.control.wire;

/** A committed entry of a topic's log. */
public record TopicCommit(int topic, long term, long index) {
  public boolean isBefore(TopicCommit other) {
    return term == other.term ? index < other.index : term < other.term;
  }
}
