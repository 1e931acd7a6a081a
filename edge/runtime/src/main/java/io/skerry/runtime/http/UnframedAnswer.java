package io.skerry.runtime.http;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.http.LastHttpContent;

/**
 * Guards a streamed answer to HTTP/1.0, which has no chunks and ends with its connection. Until all
 * of it is written, any end of the connection is a reset, so that a part never passes for the
 * whole.
 */
final class UnframedAnswer extends ChannelOutboundHandlerAdapter {
  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    // Set now, so that it also holds if the process is killed.
    if (context.channel().isActive()) {
      context.channel().config().setOption(ChannelOption.SO_LINGER, 0);
    }
  }

  @Override
  public void write(ChannelHandlerContext context, Object part, ChannelPromise promise) {
    if (part instanceof LastHttpContent) {
      var _ =
          promise.addListener(
              write -> {
                if (write.isSuccess() && context.channel().isActive()) {
                  context.pipeline().remove(this);
                  context.channel().config().setOption(ChannelOption.SO_LINGER, -1);
                }
              });
    }
    var _ = context.write(part, promise);
  }

  /** Passes over TLS, which would announce an orderly end. */
  @Override
  public void close(ChannelHandlerContext context, ChannelPromise promise) {
    var _ = context.pipeline().firstContext().close(promise);
  }
}
