package io.skerry.runtime.net;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import io.skerry.base.cluster.Incarnation;
import io.skerry.base.env.Address;
import io.skerry.runtime.NettyLoop;
import io.skerry.runtime.Sockets;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** Finds out whether a process is running, from the hello that it sends on every connection. */
public final class Greeting {
  private static final Duration PATIENCE = Duration.ofSeconds(2);

  /** A node without TLS speaks first, and one with it waits. */
  private static final Duration HEAD_START = Duration.ofMillis(250);

  private Greeting() {}

  /**
   * Whether this very incarnation answers at its address, with TLS or without. The caller's own
   * settings play no part, since they may be the mistake. Blocks, so it is called off the loop.
   */
  public static boolean answers(Incarnation process, NettyLoop loop) throws SSLException {
    return speakerAt(process.node().address(), loop).equals(Optional.of(process));
  }

  /** The same, on a loop of its own. */
  public static boolean answers(Incarnation process) throws SSLException {
    try (var loop = new NettyLoop(0, Throwable::printStackTrace)) {
      return answers(process, loop);
    }
  }

  private static Optional<Incarnation> speakerAt(Address address, NettyLoop loop)
      throws SSLException {
    CompletableFuture<Optional<Incarnation>> plain = greet(address, loop, null);
    var _ =
        plain
            .copy()
            .completeOnTimeout(Optional.empty(), HEAD_START.toMillis(), TimeUnit.MILLISECONDS)
            .join();
    if (plain.isDone()) {
      return plain.join();
    }
    // Nothing is sent, and a refused connection proves as little, so any certificate will do.
    SslContext tls =
        SslContextBuilder.forClient()
            .trustManager(InsecureTrustManagerFactory.INSTANCE)
            .endpointIdentificationAlgorithm(null)
            .build();
    return greet(address, loop, tls).join().or(plain::join);
  }

  /**
   * Whether an address neither refuses a connection nor has a node that answers. A proxy or the
   * kernel accepts connections for a process that is cut off or paused. Blocks.
   */
  public static boolean isSilent(Address address) throws SSLException {
    try (Socket socket = new Socket(Proxy.NO_PROXY)) {
      socket.connect(
          new InetSocketAddress(address.host(), address.port()), (int) PATIENCE.toMillis());
    } catch (IOException failure) {
      return !(failure instanceof ConnectException);
    }
    try (var loop = new NettyLoop(0, Throwable::printStackTrace)) {
      return speakerAt(address, loop).isEmpty();
    }
  }

  private static CompletableFuture<Optional<Incarnation>> greet(
      Address to, NettyLoop loop, @Nullable SslContext tls) {
    CompletableFuture<Optional<Incarnation>> answered = new CompletableFuture<>();
    SimpleChannelInboundHandler<ByteBuf> reader =
        new SimpleChannelInboundHandler<>() {
          @Override
          protected void channelRead0(ChannelHandlerContext context, ByteBuf hello) {
            answered.complete(Optional.of(Handshake.senderOf(ByteBufUtil.getBytes(hello))));
          }

          @Override
          public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            answered.complete(Optional.empty());
          }
        };
    Channel channel =
        new Bootstrap()
            .group(loop.eventLoop())
            .channel(Sockets.clientChannel())
            .disableResolver()
            .handler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel opened) {
                    if (tls != null) {
                      opened
                          .pipeline()
                          .addLast(tls.newHandler(opened.alloc(), to.host(), to.port()));
                    }
                    opened
                        .pipeline()
                        .addLast(
                            new LengthFieldBasedFrameDecoder(
                                Connection.MAX_HANDSHAKE_FRAME_BYTES,
                                0,
                                Integer.BYTES,
                                0,
                                Integer.BYTES),
                            reader);
                  }
                })
            .connect(new InetSocketAddress(to.host(), to.port()))
            .addListener(ChannelFutureListener.CLOSE_ON_FAILURE)
            .channel();
    var _ = channel.closeFuture().addListener(_ -> answered.complete(Optional.empty()));
    return answered
        .completeOnTimeout(Optional.empty(), PATIENCE.toMillis(), TimeUnit.MILLISECONDS)
        .whenComplete(
            (_, _) -> {
              var _ = channel.close();
            });
  }
}
