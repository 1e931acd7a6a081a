package io.skerry.control.wire;

import java.util.Optional;

/** How far one receiver is in a {@link Feed}. Deltas are sent ahead of acknowledgements. */
public final class FeedCursor {
  private static final int MAX_PATIENCE = 16;

  private final Feed feed;
  private final int window;
  private long sent;
  private long highestSent;
  private long received;
  private long sentAtLastBeat;
  private int stalledBeats;
  private int patience = 1;

  public FeedCursor(Feed feed) {
    this(feed, Integer.MAX_VALUE);
  }

  /** Sends no more while so many changes are unacknowledged, nor more in one delta. */
  public FeedCursor(Feed feed, int window) {
    this.feed = feed;
    this.window = window;
  }

  /** What has not been sent, which now counts as sent. */
  public Optional<Delta> next() {
    if (sent == feed.version() || sent - received >= window) {
      return Optional.empty();
    }
    Delta delta = feed.since(sent, window);
    sent = delta.version();
    highestSent = Math.max(highestSent, sent);
    return Optional.of(delta);
  }

  public void acknowledge(long version) {
    if (version > received) {
      received = version;
      sent = Math.max(sent, received);
      stalledBeats = 0;
      patience = 1;
    }
  }

  public boolean hasNext() {
    return sent != feed.version();
  }

  /** Whether something was sent and is not acknowledged. */
  public boolean waiting() {
    return received < highestSent;
  }

  public long received() {
    return received;
  }

  /**
   * Marks the passing of a heartbeat. What stays unacknowledged is sent again, less and less often,
   * since a whole feed can be large and its receiver merely slow.
   */
  public void beat() {
    if (received < sentAtLastBeat && ++stalledBeats >= patience) {
      sent = received;
      stalledBeats = 0;
      patience = Math.min(MAX_PATIENCE, patience * 2);
    }
    sentAtLastBeat = sent;
  }
}
