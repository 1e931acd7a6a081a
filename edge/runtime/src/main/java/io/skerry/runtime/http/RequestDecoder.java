package io.skerry.runtime.http;

import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.util.AsciiString;

/** Decodes requests, and holds little memory for one whose head is still arriving. */
final class RequestDecoder extends HttpRequestDecoder {
  private int headers;

  RequestDecoder(HttpDecoderConfig config) {
    super(config);
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) throws Exception {
    Leftovers.moveToHeap(internalBuffer(), this, context);
    super.channelReadComplete(context);
  }

  @Override
  protected HttpMessage createMessage(String[] firstLine) throws Exception {
    headers = 0;
    return super.createMessage(firstLine);
  }

  @Override
  protected AsciiString splitHeaderName(byte[] line, int start, int length) {
    if (++headers > HttpLimits.HEADERS) {
      throw new TooLongHttpHeaderException();
    }
    return super.splitHeaderName(line, start, length);
  }
}
