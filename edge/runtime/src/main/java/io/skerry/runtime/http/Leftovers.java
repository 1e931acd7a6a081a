package io.skerry.runtime.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.ssl.SslHandler;
import javax.net.ssl.SSLEngine;

/**
 * Has decoders copy an unfinished line or TLS record out of the socket's read buffer. Netty's own
 * keep all of that buffer until the rest arrives, however few bytes they need of it.
 */
final class Leftovers {
  private Leftovers() {}

  static SslHandler tlsHandler(SSLEngine engine) {
    return new SslHandler(engine) {
      @Override
      public void channelReadComplete(ChannelHandlerContext context) throws Exception {
        moveToHeap(internalBuffer(), this, context);
        super.channelReadComplete(context);
      }
    };
  }

  /** Only a decoder's cumulator can replace its buffer, and only in a read. */
  static void moveToHeap(
      ByteBuf leftover, ByteToMessageDecoder decoder, ChannelHandlerContext context)
      throws Exception {
    if (leftover.isReadable() && leftover.isDirect()) {
      decoder.setCumulator(
          (_, held, _) -> {
            decoder.setCumulator(ByteToMessageDecoder.MERGE_CUMULATOR);
            ByteBuf copy = Unpooled.wrappedBuffer(ByteBufUtil.getBytes(held));
            held.release();
            return copy;
          });
      decoder.channelRead(context, Unpooled.EMPTY_BUFFER);
    }
  }
}
