package io.skerry.runtime.net;

import io.skerry.base.bytes.Slice;
import io.skerry.base.env.Address;
import io.skerry.base.env.Network.Inflow;
import io.skerry.base.env.Network.Packets;
import io.skerry.runtime.Sockets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * What is queued for one address, and the connections to it. Messages go out on the newest
 * connection, whichever end opened it. A peer is dialled only while there is something to send.
 */
final class Peer {
  /** A notice behind this much would come too late to be of use. */
  private static final int NOTICE_QUEUE_BYTES = 256 << 10;

  private static final long FIRST_REDIAL_MILLIS = 10;
  private static final long LAST_REDIAL_MILLIS = 200;

  private static final long NOTICE_NANOS = 100_000_000;
  private static final long BUSY_NANOS = 3 * NOTICE_NANOS;

  /** A frame that says that the other end's bytes are still arriving. */
  private static final Slice NOTICE = Slice.of(new byte[] {0, 0, 0, 1, TcpNetwork.NO_PROTOCOL});

  private final TcpNetwork network;
  private final Address address;
  private final Runnable flush = this::flush;

  /** Established, oldest first, and all to one incarnation. Two only if both ends dialled. */
  private final List<Connection> connections = new ArrayList<>(2);

  private final Outbox outbox;
  private long incarnation;
  private boolean dialling;
  private long redialMillis;
  private long busyUntilNanos = System.nanoTime();
  private long receivingUntilNanos = busyUntilNanos;
  private long nextNoticeNanos = busyUntilNanos;
  private long receivedBytes;

  Peer(TcpNetwork network, Address address) {
    this.network = network;
    this.address = address;
    outbox = new Outbox(network);
  }

  Address address() {
    return address;
  }

  long queuedBytes() {
    return outbox.queuedBytes();
  }

  Packets packets() {
    return connections.isEmpty() ? Packets.NONE : Sockets.packets(connections.getLast().channel());
  }

  long roundTripNanos() {
    return connections.isEmpty() ? 0 : Sockets.roundTripNanos(connections.getLast().channel());
  }

  boolean busy() {
    return System.nanoTime() - busyUntilNanos < 0;
  }

  Inflow inflow() {
    return new Inflow(receivedBytes, System.nanoTime() - receivingUntilNanos < 0);
  }

  void onReceived(int bytes) {
    receivedBytes += bytes;
  }

  void onBusy() {
    busyUntilNanos = System.nanoTime() + BUSY_NANOS;
  }

  /** The sender is told, since it cannot see what the kernels hold, or whether this end runs. */
  void onReceivingAtLength() {
    onBusy();
    receivingUntilNanos = busyUntilNanos;
    if (System.nanoTime() - nextNoticeNanos >= 0 && queuedBytes() < NOTICE_QUEUE_BYTES) {
      nextNoticeNanos = System.nanoTime() + NOTICE_NANOS;
      enqueue(NOTICE);
    }
  }

  /** Copies in a whole frame, to leave at the end of this turn. */
  void enqueue(Slice frame) {
    if (!outbox.hasUnsent()) {
      network.loop().atFlush(flush);
    }
    outbox.add(frame);
  }

  void onEstablished(Connection connection, long peerIncarnation) {
    boolean restarted = !connections.isEmpty() && peerIncarnation != incarnation;
    if (restarted) {
      // The old process died without closing its sockets, as in a power cut.
      List<Connection> dead = List.copyOf(connections);
      connections.clear();
      dead.forEach(Connection::close);
    }
    incarnation = peerIncarnation;
    redialMillis = 0;
    connections.add(connection);
    var _ = connection.channel().closeFuture().addListener(_ -> onClosed(connection));
    network.loop().atFlush(flush);
    if (restarted) {
      network.hintDisconnect(address);
    }
  }

  private void onClosed(Connection connection) {
    if (connections.remove(connection)) {
      network.loop().atTurnEnd(() -> network.hintDisconnect(address));
    }
  }

  void flush() {
    if (!connections.isEmpty()) {
      outbox.sendOn(connections.getLast());
    } else if (outbox.hasUnsent()) {
      outbox.keep();
      dial();
    }
  }

  private void dial() {
    if (!dialling) {
      dialling = true;
      network.loop().after(Duration.ofMillis(redialMillis), () -> network.dial(this));
      redialMillis = Math.clamp(2 * redialMillis, FIRST_REDIAL_MILLIS, LAST_REDIAL_MILLIS);
    }
  }

  /** The dialled socket has failed or closed, whether or not it was ever established. */
  void onDialEnded() {
    dialling = false;
    if (!connections.isEmpty()) {
      return;
    }
    if (redialMillis == 0) {
      // It had worked, so what was queued since deserves an attempt of its own.
      network.loop().atFlush(flush);
      return;
    }
    outbox.dropUnsent();
    network.loop().atTurnEnd(() -> network.hintDisconnect(address));
  }
}
