package io.skerry.base.env;

/**
 * Messages between nodes, used on the {@link Loop} only. A message arrives whole or not at all, but
 * may be lost, late, doubled or out of order.
 */
public interface Network {
  /** The largest encoded message. */
  int MAX_MESSAGE_BYTES = 128 << 20;

  /** Starts to speak a protocol. A process opens each protocol once. */
  <M> Channel<M> open(Protocol<M> protocol, Receiver<M> receiver);

  /** What this process has sent on its present connection to a peer. It takes a system call. */
  Packets packetsTo(Address peer);

  /** The sum over all present connections. */
  Packets packetsToAll();

  /**
   * How long the peer's kernel takes to acknowledge a packet, which it does whatever its process is
   * doing; 0 if that is unknown. It takes a system call.
   */
  long roundTripNanos(Address peer);

  /**
   * Whether bytes have been crossing to or from the peer without a break for a tenth of a second,
   * and still are, as when a large message is on a slow link. Both processes then run, and an
   * answer that is late may only be waiting its turn.
   */
  boolean busyWith(Address peer);

  /**
   * The peer whose certificate this process has refused in the last seconds, and why; else empty.
   */
  default String refusedCertificate() {
    return "";
  }

  /** A peer whose name this process has failed to resolve in the last seconds; else empty. */
  default String unresolvedName() {
    return "";
  }

  /** What is arriving from the peer. */
  Inflow inflowFrom(Address peer);

  /**
   * One direction of the traffic with a peer.
   *
   * @param bytes a running count, which includes the part of a message that has arrived so far
   * @param busy as in {@link #busyWith}, but for this direction alone
   */
  record Inflow(long bytes, boolean busy) {}

  /**
   * Running counts of a connection's packets.
   *
   * @param lost sent again because they had not arrived. It falls if one proves to have arrived
   *     after all
   */
  record Packets(long sent, long lost) {
    /** There is no connection, or the system does not count. */
    public static final Packets NONE = new Packets(0, 0);

    public Packets plus(Packets other) {
      return new Packets(sent + other.sent, lost + other.lost);
    }

    public Packets minus(Packets other) {
      return new Packets(sent - other.sent, lost - other.lost);
    }
  }

  /** The sending side of a protocol. */
  interface Channel<M> {
    /**
     * Encodes the message now, so its slices may be reused on return. It is dropped if the peer
     * cannot be reached or its queue is full.
     */
    void send(Address to, M message);

    /** As {@link #send}, but it does not wait for what else this turn has for the same peer. */
    default void sendNow(Address to, M message) {
      send(to, message);
    }
  }

  /** The receiving side of a protocol. */
  interface Receiver<M> {
    /** The message's slices are the receiver's to keep; nothing else writes to them. */
    void onMessage(Address from, M message);

    /**
     * A hint that the connection to a peer broke or was refused, and messages may be lost. It can
     * come for any peer, often, or never.
     */
    default void onDisconnect(Address peer) {}

    /**
     * The memory for messages that have only partly arrived, from all peers together. A large
     * message that finds no room is lost, unless it is the only one.
     */
    default long intakeBytes() {
      return Long.MAX_VALUE;
    }
  }
}
