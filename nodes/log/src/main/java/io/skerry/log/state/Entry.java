package io.skerry.log.state;

/** A command, and the term of the leader that logged it. */
public record Entry(long term, Command command) {
  private static final int OVERHEAD_BYTES = 128;

  /** About how much memory the entry takes. */
  public int weight() {
    return OVERHEAD_BYTES
        + (command instanceof Command.Appends appends ? appends.records().length() : 0);
  }
}
