package io.skerry.runtime;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelOption;
import io.netty.channel.DefaultSelectStrategyFactory;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.channel.unix.RawUnixChannelOption;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.ThreadPerTaskExecutor;
import io.skerry.base.env.Network.Packets;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Executor;
import org.slf4j.LoggerFactory;

/** The one place that picks Netty's transport: epoll on Linux, NIO elsewhere. */
public final class Sockets {
  private static final boolean EPOLL = Epoll.isAvailable();

  /** The most connections of one HTTP server. One poll reports all of them that are ready. */
  public static final int CONNECTIONS_MAX = 20_000;

  /** How many clients may wait for a listener to accept them. */
  private static final int BACKLOG = 4096;

  /** Linux's {@code struct tcp_info}, of which Netty's own copy ends before the fields needed. */
  private static final ChannelOption<ByteBuffer> TCP_INFO =
      new RawUnixChannelOption("TCP_INFO", 6, 11, 224);

  private static final int LAST_DATA_SENT_AT = 44;
  private static final int RTT_AT = 68;
  private static final int TOTAL_RETRANS_AT = 100;
  private static final int BYTES_RECEIVED_AT = 128;
  private static final int DATA_SEGS_OUT_AT = 156;
  private static final int DSACK_DUPS_AT = 216;

  /** Linux takes a SYN cookie for at most this long. */
  private static final Duration LIFE_OF_A_COOKIE = Duration.ofMinutes(2);

  private Sockets() {}

  /** Says what a node on Linux lacks if Netty's native library did not load. */
  public static void warnOfMissingEpoll() {
    if (!EPOLL && System.getProperty("os.name").equals("Linux")) {
      LoggerFactory.getLogger(Sockets.class)
          .warn(
              "the native library for epoll did not load, so this node heals slowly after a network"
                  + " fault, and may take a write that waited for new",
              Epoll.unavailabilityCause());
    }
  }

  /** Daemon event loops, each started when first used. */
  public static EventLoopGroup newEventLoops(String name, int threads) {
    return new MultiThreadIoEventLoopGroup(
        threads, new DefaultThreadFactory(name, true), handlers());
  }

  /** The same, but they batch their wake-ups when busy. */
  public static EventLoopGroup newPacedEventLoops(String name, int threads) {
    return new MultiThreadIoEventLoopGroup(
        threads, new DefaultThreadFactory(name, true), handlers()) {
      @Override
      protected IoEventLoop newChild(Executor executor, IoHandlerFactory handlers, Object... none) {
        return new PacedEventLoop(this, executor, handlers, PacedEventLoop.Agenda.NONE);
      }
    };
  }

  /** One daemon event loop that batches its wake-ups when busy. */
  static PacedEventLoop newPacedEventLoop(String name, PacedEventLoop.Agenda agenda) {
    return new PacedEventLoop(
        null,
        new ThreadPerTaskExecutor(new DefaultThreadFactory(name, true)),
        executor -> new DirectSockets(handlers().newHandler(executor)),
        agenda);
  }

  /** For event loops that are made elsewhere. */
  public static IoHandlerFactory handlers() {
    int events = CONNECTIONS_MAX + BACKLOG;
    return EPOLL
        ? EpollIoHandler.newFactory(events, DefaultSelectStrategyFactory.INSTANCE)
        : NioIoHandler.newFactory();
  }

  /**
   * Has the kernel end a connection whose peer has acknowledged nothing for a while. Otherwise TCP
   * backs off through a partition, and stays silent for about as long again after it heals.
   */
  public static void limitSilence(Channel channel, Duration limit) {
    if (channel instanceof EpollSocketChannel epoll) {
      epoll
          .config()
          .setTcpUserTimeout((int) limit.toMillis())
          .setTcpKeepIdle(60)
          .setTcpKeepIntvl(1);
    }
    channel.config().setOption(ChannelOption.SO_KEEPALIVE, true);
  }

  /**
   * Gives the kernel as much as it takes at once of a native buffer, up to its position, and
   * returns that count. The bytes pass the channel's handlers and queue by. A socket that fails
   * takes none, and fails again when Netty writes to it.
   */
  public static int send(Channel channel, NativeBuffer buffer) {
    try {
      return channel instanceof EpollSocketChannel epoll && epoll.isActive()
          ? socketOf(epoll).sendAddress(buffer.address(), 0, buffer.bytes().position())
          : 0;
    } catch (IOException _) {
      return 0;
    }
  }

  /**
   * Fills a buffer with what has arrived, for {@link NettyLoop#readDirectly}. It returns false if
   * nothing has, as at the socket's end or failure, which Netty then finds by itself.
   */
  public static boolean receive(Channel channel, NativeBuffer buffer) {
    try {
      int count =
          socketOf((EpollSocketChannel) channel)
              .recvAddress(buffer.address(), 0, buffer.bytes().capacity());
      buffer.bytes().limit(Math.max(0, count)).position(0);
      return count > 0;
    } catch (IOException _) {
      return false;
    }
  }

  private static io.netty.channel.unix.Socket socketOf(EpollSocketChannel channel) {
    return (io.netty.channel.unix.Socket) channel.fd();
  }

  /** The kernel's counts. A packet that the peer got twice was only acknowledged late, not lost. */
  public static Packets packets(Channel channel) {
    return info(channel)
        .map(
            info ->
                new Packets(
                    Integer.toUnsignedLong(info.getInt(DATA_SEGS_OUT_AT)),
                    info.getInt(TOTAL_RETRANS_AT) - info.getInt(DSACK_DUPS_AT)))
        .orElse(Packets.NONE);
  }

  /** The kernel's smoothed round trip, or 0. */
  public static long roundTripNanos(Channel channel) {
    return info(channel).map(info -> 1_000L * info.getInt(RTT_AT)).orElse(0L);
  }

  /** How long ago the kernel made a connection on which nothing has been sent yet, or 0. */
  public static long ageNanos(Channel channel) {
    return info(channel).map(info -> 1_000_000L * info.getInt(LAST_DATA_SENT_AT)).orElse(0L);
  }

  /**
   * How long before {@linkplain #ageNanos that} its client can have taken it for open, and sent a
   * request.
   */
  public static long handshakeNanos(Channel channel) {
    return info(channel)
        .map(info -> handshake(info.getInt(TOTAL_RETRANS_AT), info.getInt(RTT_AT)).toNanos())
        .orElse(0L);
  }

  /**
   * The kernel repeats its half of a handshake after 1 s, and then doubles each wait. It never
   * repeats a SYN cookie, and measures the round trip of one only if the client echoes a timestamp.
   */
  static Duration handshake(int repeats, int roundTripMicros) {
    if (repeats > 0) {
      return Duration.ofSeconds(2L << Math.min(repeats, 16));
    }
    return roundTripMicros == 0 ? LIFE_OF_A_COOKIE : Duration.ofNanos(1_000L * roundTripMicros);
  }

  /** How many bytes the kernel has received, read or not, or 0. */
  public static long bytesReceived(Channel channel) {
    return info(channel).map(info -> info.getLong(BYTES_RECEIVED_AT)).orElse(0L);
  }

  private static Optional<ByteBuffer> info(Channel channel) {
    return channel instanceof EpollSocketChannel && channel.isActive()
        ? Optional.of(channel.config().getOption(TCP_INFO).clear().order(ByteOrder.nativeOrder()))
        : Optional.empty();
  }

  /** The class of outgoing connections that suits {@link #newEventLoops}. */
  public static Class<? extends SocketChannel> clientChannel() {
    return EPOLL ? EpollSocketChannel.class : NioSocketChannel.class;
  }

  /**
   * Takes a port without listening on it, so that clients are still refused. Close the socket just
   * before {@link #listen}.
   *
   * @throws StartupException if the address is taken or is not this machine's
   */
  public static Socket reserve(InetSocketAddress address) throws IOException {
    Socket socket = new Socket();
    try {
      socket.setReuseAddress(true);
      socket.bind(address);
      return socket;
    } catch (IOException failure) {
      socket.close();
      throw cannotListen(address, failure);
    }
  }

  /**
   * Starts to listen. Must not be called on one of the bootstrap's event loops.
   *
   * @throws StartupException if the address is taken or is not this machine's
   */
  public static Channel listen(ServerBootstrap bootstrap, InetSocketAddress address) {
    ChannelFuture bound =
        bootstrap
            .channel(EPOLL ? EpollServerSocketChannel.class : NioServerSocketChannel.class)
            .option(ChannelOption.SO_REUSEADDR, true)
            .option(ChannelOption.SO_BACKLOG, BACKLOG)
            .childOption(ChannelOption.TCP_NODELAY, true)
            .bind(address)
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      throw cannotListen(address, bound.cause());
    }
    return bound.channel();
  }

  private static StartupException cannotListen(InetSocketAddress address, Throwable failure) {
    String cause = String.valueOf(failure.getMessage());
    return StartupException.passing(
        "cannot listen on %s:%d: %s"
            .formatted(
                address.getHostString(),
                address.getPort(),
                cause.substring(cause.lastIndexOf(':') + 1).strip()));
  }
}
