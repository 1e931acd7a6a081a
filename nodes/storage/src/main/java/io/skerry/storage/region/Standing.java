package io.skerry.storage.region;

/** How a region's data on this node stands against the log. It only moves down this list. */
sealed interface Standing {
  /** The log has not answered yet, so nothing is known of the region. */
  record Unknown() implements Standing {}

  /** The data has never been level with the log. */
  record Behind() implements Standing {}

  /**
   * The data has been level, so a follower may serve it.
   *
   * @param shownThrough the furthest entry that a read may have shown. Loading a manifest can put
   *     the data back, and reads then wait until it is here again
   */
  record Level(long shownThrough) implements Standing {}

  /** After an answer from the log. */
  default Standing described() {
    return this instanceof Unknown ? new Behind() : this;
  }

  /** After entries up to {@code applied} have been applied. */
  default Standing reached(long applied, boolean level) {
    return switch (this) {
      case Level(long shownThrough) -> applied > shownThrough ? new Level(applied) : this;
      case Unknown _, Behind _ -> level ? new Level(applied) : this;
    };
  }
}
