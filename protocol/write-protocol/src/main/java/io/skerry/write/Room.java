package io.skerry.write;

import java.util.List;

/**
 * What one gateway may admit for one storage node, until it hears otherwise.
 *
 * <p>A request may be admitted if, for every node it touches, the gateway's admitted and
 * unacknowledged bytes are below {@code creditBytes} <i>before</i> the request is counted (so any
 * size can get in), and no region's limit holds it back.
 *
 * <p>A node says when its room shrinks or grows, but that may be lost, so a gateway probes a node
 * about every 100 ms while that node's room holds requests back. When the connection breaks, the
 * gateway goes back to {@link #INITIAL}.
 *
 * @param incarnation of the storage node
 * @param version rises within an incarnation
 * @param limits the regions that are slowed or closed
 * @param liveOnlyBytes how much of the credit back-fill must leave. It may be more than there is
 * @param spillIsFull whether only the object store can free the memory of flushed files
 */
public record Room(
    long incarnation,
    long version,
    long creditBytes,
    List<Limit> limits,
    long liveOnlyBytes,
    boolean spillIsFull) {
  /** What a gateway assumes of a node that it has not heard from. */
  public static final Room INITIAL = new Room(0, 0, 256 << 10, List.of(), 0);

  /** That of a node whose disk takes what the store does not. */
  public Room(
      long incarnation, long version, long creditBytes, List<Limit> limits, long liveOnlyBytes) {
    this(incarnation, version, creditBytes, limits, liveOnlyBytes, false);
  }

  /**
   * A region over its share of memory holds back its heavy senders, whatever the size of their
   * batches, and goes on taking the writes of the others.
   *
   * @param closure why it takes nothing from anyone, if so
   * @param heavyBytesPerSecond a sender that gives the region more than this is heavy
   * @param burstBytes by how much a sender must pass that rate
   * @param creditBytes a heavy sender is admitted while the gateway holds less than this for the
   *     region, so that stalled requests come in a few at a time when there is room again
   */
  public record Limit(
      int region, Closure closure, long heavyBytesPerSecond, long burstBytes, int creditBytes) {
    /** Requests that had to wait count as spread over their wait, at up to this many bursts. */
    public static final int BURSTS_PER_SECOND = 8;

    public static Limit closing(int region, Closure cause) {
      return new Limit(region, cause, 0, 0, 0);
    }

    public boolean closed() {
      return closure != Closure.NONE;
    }
  }

  /** Why a region is closed. */
  public enum Closure {
    NONE("is open"),
    MEMORY("is over its share of memory"),
    LOG("has a log topic that is nearly full or does not answer"),
    UNREADABLE("cannot be read, since its table of series or one of its log entries is lost");

    private final String text;

    Closure(String text) {
      this.text = text;
    }

    /** What a sender is told, after the region's name. */
    public String text() {
      return text;
    }
  }

  /** Whether this should take the place of the room last heard from the same address. */
  public boolean replaces(Room known) {
    return incarnation != known.incarnation || version > known.version;
  }
}
