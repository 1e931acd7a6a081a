package io.skerry.runtime.http;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.ReferenceCountUtil;

/**
 * Ends the output of a connection whose client may still be sending, and drops its input. Closing
 * on unread bytes would reset the connection, and destroy what the client has yet to read.
 */
final class LingeringClose extends ChannelInboundHandlerAdapter {
  private LingeringClose() {}

  /** The caller closes the channel once the input has ended, or at a deadline. */
  static void begin(SocketChannel channel) {
    channel.pipeline().addFirst(new LingeringClose());
    channel.config().setAutoRead(true);
    SslHandler tls = channel.pipeline().get(SslHandler.class);
    var _ =
        (tls == null ? channel.newSucceededFuture() : tls.closeOutbound())
            .addListener(
                _ -> {
                  var _ = channel.shutdownOutput();
                });
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object bytes) {
    ReferenceCountUtil.release(bytes);
  }
}
