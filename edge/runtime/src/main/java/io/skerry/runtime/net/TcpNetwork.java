package io.skerry.runtime.net;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.socket.SocketChannel;
import io.netty.util.NetUtil;
import io.skerry.base.Invariant;
import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Bytes;
import io.skerry.base.bytes.MalformedException;
import io.skerry.base.bytes.Slice;
import io.skerry.base.cluster.IdentityCheck;
import io.skerry.base.codec.UnknownKindException;
import io.skerry.base.env.Address;
import io.skerry.base.env.Metrics;
import io.skerry.base.env.Network;
import io.skerry.base.env.Protocol;
import io.skerry.runtime.NettyLoop;
import io.skerry.runtime.PrometheusMetrics;
import io.skerry.runtime.Sockets;
import io.skerry.runtime.security.ClusterSecret;
import io.skerry.runtime.security.Credentials;
import io.skerry.runtime.security.Tls;
import java.net.InetSocketAddress;
import java.security.Security;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The real network. Every protocol shares one TCP connection to each peer, and all that a turn of
 * the loop sends to a peer leaves in one write. Nothing is sent or scheduled while a node is quiet.
 */
public final class TcpNetwork implements Network {
  private static final Logger LOG = LoggerFactory.getLogger(TcpNetwork.class);
  private static final Duration CONNECT_TIME = Duration.ofSeconds(2);
  private static final Duration SILENCE_LIMIT = Duration.ofSeconds(3);
  private static final Duration REFUSAL_MEMORY = Duration.ofSeconds(10);
  private static final Duration WARNING_INTERVAL = Duration.ofSeconds(5);

  private static final int MAX_KEPT_SCRATCH_BYTES = 8 << 20;

  /** What a peer may queue even when the budget is spent, so stuck peers cannot mute the rest. */
  private static final int PEER_RESERVE_BYTES = 64 << 10;

  /** Marks a {@link Peer}'s notice, which earlier releases ignore as of an unknown protocol. */
  static final byte NO_PROTOCOL = 0;

  /**
   * What this process shares with its peers.
   *
   * @param hidesId whether every node takes a hash of the cluster's id in a hello
   */
  public record Identity(
      String clusterId,
      BooleanSupplier hidesId,
      ClusterSecret secret,
      Supplier<Credentials> credentials) {}

  private record Endpoint<M>(Protocol<M> protocol, Receiver<M> receiver, PartialFrames intake) {}

  private final NettyLoop loop;
  private final Identity identity;
  private final long queueBudgetBytes;

  /** By the protocol's number. */
  private final @Nullable Endpoint<?>[] endpoints = new Endpoint<?>[1 << Byte.SIZE];

  private final List<Receiver<?>> receivers = new ArrayList<>();
  private final Map<Address, Peer> peers = new HashMap<>();
  private final SocketBuffers buffers = new SocketBuffers();
  private final Metrics.Counter dropped;
  private final Metrics.Counter refused;
  private final io.netty.channel.Channel listener;
  private volatile @Nullable IdentityCheck check;
  // Only the loop writes these.
  private volatile long sentMessages;
  private volatile long sentBytes;
  private volatile long receivedBytes;

  private ByteWriter scratch = new ByteWriter();
  private long queuedBytes;
  private long nextWarningNanos = System.nanoTime();
  private String refusedCertificate = "";
  private long refusedCertificateNanos;
  private String unresolvedName = "";
  private long unresolvedNanos;

  /**
   * Takes the port, but no connection until {@link #start}. Called off the loop.
   *
   * @param queueBudgetBytes unsent bytes past which messages are dropped; a quarter for one peer
   */
  public TcpNetwork(
      NettyLoop loop,
      InetSocketAddress listen,
      Identity identity,
      long queueBudgetBytes,
      PrometheusMetrics metrics) {
    this.loop = loop;
    this.identity = identity;
    this.queueBudgetBytes = queueBudgetBytes;
    metrics.total(
        "skerry_network_sent_messages_total",
        "Messages sent to nodes",
        () -> (double) sentMessages);
    metrics.total(
        "skerry_network_sent_bytes_total", "Bytes sent to nodes", () -> (double) sentBytes);
    metrics.total(
        "skerry_network_received_bytes_total", "Bytes from nodes", () -> (double) receivedBytes);
    dropped =
        metrics.counter("skerry_network_dropped_messages_total", "Messages that met a full queue");
    refused =
        metrics.counter(
            "skerry_network_refused_connections_total",
            "Connections closed for a wrong cluster, node, incarnation, secret, version or"
                + " certificate");
    listener =
        Sockets.listen(
            new ServerBootstrap()
                .group(loop.eventLoop())
                .option(ChannelOption.AUTO_READ, false)
                .childHandler(initializer(null)),
            listen);
  }

  /**
   * Has the JVM keep a name's address, or its lack of one, for less time than a node takes to
   * restart, and not for 30 s. It takes effect only before the process's first look-up.
   */
  public static void shortenNameCache() {
    Security.setProperty("networkaddress.cache.ttl", "1");
    Security.setProperty("networkaddress.cache.negative.ttl", "1");
  }

  /** Starts to take connections, once the process has its incarnation. Comes before any send. */
  public void start(IdentityCheck identityCheck) {
    check = identityCheck;
    listener.config().setAutoRead(true);
  }

  @Override
  public <M> Channel<M> open(Protocol<M> protocol, Receiver<M> receiver) {
    var endpoint =
        new Endpoint<>(
            protocol, receiver, new PartialFrames(receiver.intakeBytes(), System::nanoTime));
    Invariant.check(endpoints[protocol.id()] == null, "a process opens each protocol once");
    endpoints[protocol.id()] = endpoint;
    receivers.add(receiver);
    return new Channel<>() {
      @Override
      public void send(Address to, M message) {
        enqueue(peer(to), protocol, message);
      }

      @Override
      public void sendNow(Address to, M message) {
        send(to, message);
        peer(to).flush();
      }
    };
  }

  @Override
  public Packets packetsTo(Address to) {
    return peer(to).packets();
  }

  @Override
  public Packets packetsToAll() {
    return peers.values().stream().map(Peer::packets).reduce(Packets.NONE, Packets::plus);
  }

  @Override
  public long roundTripNanos(Address to) {
    return peer(to).roundTripNanos();
  }

  @Override
  public boolean busyWith(Address to) {
    return peer(to).busy();
  }

  @Override
  public Inflow inflowFrom(Address from) {
    return peer(from).inflow();
  }

  @Override
  public String refusedCertificate() {
    return System.nanoTime() - refusedCertificateNanos < REFUSAL_MEMORY.toNanos()
        ? refusedCertificate
        : "";
  }

  @Override
  public String unresolvedName() {
    return System.nanoTime() - unresolvedNanos < REFUSAL_MEMORY.toNanos() ? unresolvedName : "";
  }

  void onCertificateRefused(io.netty.channel.Channel channel, String reason) {
    String peer =
        channel.remoteAddress() instanceof InetSocketAddress remote
            ? remote.getHostString() + ":" + remote.getPort()
            : "a node";
    refusedCertificate = peer + " (" + reason + ")";
    refusedCertificateNanos = System.nanoTime();
  }

  private <M> void enqueue(Peer peer, Protocol<M> protocol, M message) {
    long queued = peer.queuedBytes();
    if (queued > queueBudgetBytes / 4
        || (queuedBytes > queueBudgetBytes && queued > PEER_RESERVE_BYTES)) {
      dropped.increment();
      return;
    }
    scratch.reset();
    scratch.writeInt(0);
    scratch.writeByte(protocol.id());
    protocol.codec().write(message, scratch);
    int length = scratch.size() - Integer.BYTES;
    Invariant.check(length - 1 <= MAX_MESSAGE_BYTES, "a message is over the size limit");
    Bytes.putInt(scratch.array(), 0, Integer.reverseBytes(length));
    peer.enqueue(scratch.slice());
    countSent(scratch.size());
    if (scratch.size() > MAX_KEPT_SCRATCH_BYTES) {
      scratch = new ByteWriter();
    }
  }

  @SuppressWarnings("NonAtomicVolatileUpdate")
  private void countSent(int bytes) {
    sentMessages++;
    sentBytes += bytes;
  }

  /** Finds the memory for a frame, whose first byte is its protocol's number. */
  Frame beginLargeFrame(int protocol, int length) {
    Endpoint<?> endpoint = endpoints[protocol & 0xFF];
    return endpoint == null ? Frame.skipped(length) : endpoint.intake().begin(length);
  }

  void countDrop() {
    dropped.increment();
  }

  /** Hands over a frame: a protocol's number, then its message. */
  @SuppressWarnings("NonAtomicVolatileUpdate")
  void deliver(Address from, byte[] frame) {
    if (frame.length == 0) {
      throw new MalformedException("an empty frame");
    }
    if (frame[0] == NO_PROTOCOL) {
      peer(from).onBusy();
      return;
    }
    receivedBytes += Integer.BYTES + frame.length;
    Endpoint<?> endpoint = endpoints[frame[0] & 0xFF];
    if (endpoint != null) {
      deliver(endpoint, from, new Slice(frame, 1, frame.length - 1));
    }
  }

  private <M> void deliver(Endpoint<M> endpoint, Address from, Slice bytes) {
    M message;
    try {
      message = endpoint.protocol().codec().decode(bytes);
    } catch (UnknownKindException ofALaterRelease) {
      return;
    }
    try {
      endpoint.receiver().onMessage(from, message);
    } catch (Throwable failure) {
      loop.crash(failure);
    }
  }

  void hintDisconnect(Address peer) {
    for (Receiver<?> receiver : receivers) {
      loop.run(() -> receiver.onDisconnect(peer));
    }
  }

  void dial(Peer peer) {
    Address to = peer.address();
    if (NetUtil.isValidIpV4Address(to.host())) {
      connect(peer, new InetSocketAddress(to.host(), to.port()));
      return;
    }
    // A name look-up blocks, and the worker pools may all be stuck behind a dead object store.
    Thread.ofPlatform()
        .daemon()
        .name("resolve")
        .start(
            () -> {
              InetSocketAddress resolved = new InetSocketAddress(to.host(), to.port());
              loop.post(() -> connect(peer, resolved));
            });
  }

  private void connect(Peer peer, InetSocketAddress to) {
    if (to.isUnresolved()) {
      unresolvedName = to.getHostString();
      unresolvedNanos = System.nanoTime();
      warn(
          "cannot reach %s: the name does not resolve. Check that node's --advertise, and DNS"
              .formatted(peer.address()));
      peer.onDialEnded();
      return;
    }
    ChannelFuture connecting =
        new Bootstrap()
            .group(loop.eventLoop())
            .channel(Sockets.clientChannel())
            .disableResolver()
            .option(ChannelOption.TCP_NODELAY, true)
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, (int) CONNECT_TIME.toMillis())
            .handler(initializer(peer))
            .connect(to);
    if (connecting.isDone() && !connecting.channel().isRegistered()) {
      // There is no socket to wait on, as when the process is out of file descriptors.
      peer.onDialEnded();
      return;
    }
    var _ = connecting.addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
    var _ = connecting.channel().closeFuture().addListener(_ -> peer.onDialEnded());
  }

  private ChannelInitializer<SocketChannel> initializer(@Nullable Peer dialled) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(SocketChannel channel) {
        Sockets.limitSilence(channel, SILENCE_LIMIT);
        Tls tls = identity.credentials().get().tls();
        channel
            .config()
            .setRecvByteBufAllocator(
                tls == null
                    ? buffers.newReadAllocator()
                    : new AdaptiveRecvByteBufAllocator(4096, 16384, SocketBuffers.READ_BYTES));
        if (tls != null && dialled != null) {
          Address to = dialled.address();
          channel
              .pipeline()
              .addLast(tls.client().newHandler(channel.alloc(), to.host(), to.port()));
        } else if (tls != null) {
          channel.pipeline().addLast(tls.server().newHandler(channel.alloc()));
        }
        channel.pipeline().addLast(new Connection(TcpNetwork.this, channel, dialled, tls != null));
      }
    };
  }

  void warnOfRefusal(io.netty.channel.Channel channel, String cause) {
    refused.increment();
    warn("closed the connection with %s: %s".formatted(channel.remoteAddress(), cause));
  }

  private void warn(String text) {
    if (System.nanoTime() - nextWarningNanos >= 0) {
      nextWarningNanos = System.nanoTime() + WARNING_INTERVAL.toNanos();
      LOG.warn("{}", text);
    }
  }

  Peer peer(Address address) {
    Peer peer = peers.get(address);
    if (peer == null) {
      peer = new Peer(this, address);
      peers.put(address, peer);
    }
    return peer;
  }

  void account(int bytes) {
    queuedBytes += bytes;
  }

  SocketBuffers buffers() {
    return buffers;
  }

  NettyLoop loop() {
    return loop;
  }

  IdentityCheck check() {
    return Objects.requireNonNull(check);
  }

  Identity identity() {
    return identity;
  }
}
