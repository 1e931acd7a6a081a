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
import io.skerry.base.cluster.Incarnation;
import io.skerry.base.env.Address;
import io.skerry.runtime.NettyLoop;
import io.skerry.runtime.Sockets;
import io.skerry.runtime.security.Tls;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Finds out whether a process is running, from the hello that it sends on every connection. */
public final class Greeting {
  private static final Duration PATIENCE = Duration.ofSeconds(2);

  private Greeting() {}

  /** Whether this very incarnation answers at its address. Blocks, so it is called off the loop. */
  public static boolean answers(Incarnation process, NettyLoop loop, @Nullable Tls tls) {
    Address to = process.node().address();
    CompletableFuture<Boolean> answered = new CompletableFuture<>();
    SimpleChannelInboundHandler<ByteBuf> reader =
        new SimpleChannelInboundHandler<>() {
          @Override
          protected void channelRead0(ChannelHandlerContext context, ByteBuf hello) {
            answered.complete(Handshake.senderOf(ByteBufUtil.getBytes(hello)).equals(process));
          }

          @Override
          public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            answered.complete(false);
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
                          .addLast(tls.client().newHandler(opened.alloc(), to.host(), to.port()));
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
    var _ = channel.closeFuture().addListener(_ -> answered.complete(false));
    boolean running =
        answered.completeOnTimeout(false, PATIENCE.toMillis(), TimeUnit.MILLISECONDS).join();
    var _ = channel.close();
    return running;
  }
}
