package io.skerry.runtime.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.util.concurrent.FastThreadLocal;
import io.skerry.runtime.NativeBuffer;
import io.skerry.runtime.Sockets;
import org.jspecify.annotations.Nullable;

/**
 * Gives a 204, which is what nearly every write gets, straight to the kernel. Netty's encoder,
 * queue and promises would cost half as much again as the send itself.
 */
final class NoContent {
  private static final FastThreadLocal<NativeBuffer> OF_THREAD = new FastThreadLocal<>();

  private NoContent() {}

  /**
   * Returns what the socket did not take, if any. The channel must have no TLS, and nothing unsent.
   * The headers have checked their own names and values.
   */
  static @Nullable ByteBuf send(Channel channel, AnswerHeaders headers) {
    StringBuilder text = new StringBuilder(128).append("HTTP/1.1 204 No Content\r\n");
    headers.appendTo(text);
    byte[] bytes = text.append("\r\n").toString().getBytes(ISO_8859_1);
    NativeBuffer buffer = OF_THREAD.get();
    if (buffer == null || buffer.bytes().capacity() < bytes.length) {
      buffer = NativeBuffer.allocate(2 * bytes.length);
      OF_THREAD.set(buffer);
    }
    buffer.bytes().clear().put(bytes);
    int sent = Sockets.send(channel, buffer);
    return sent == bytes.length ? null : Unpooled.wrappedBuffer(bytes, sent, bytes.length - sent);
  }
}
