package io.skerry.runtime.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.util.AsciiString;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decodes requests, and knows how much memory it holds between reads. */
final class RequestDecoder extends HttpRequestDecoder {
  /** Takes {@link PlainPosts} in one call, in place of their parts. */
  interface Shortcut {
    boolean isIdle();

    /** The body is the caller's to release. */
    void acceptWhole(RequestHead head, ByteBuf body);
  }

  private @Nullable Shortcut shortcut;

  /** Whether the last bytes that it has taken ended a request. */
  private boolean betweenRequests = true;

  private int headers;

  /** The heap of what it has decoded since it last gave out a part. */
  private int unfinishedBytes;

  /** Netty keeps room for the longest line that the connection has had. */
  private int lineBytes;

  /** Whether it has lost its place, and drops all further bytes. */
  private boolean failed;

  /** How much of an unfinished line has been searched for its end. */
  private int searchedBytes;

  RequestDecoder(HttpDecoderConfig config) {
    super(config);
  }

  void setShortcut(Shortcut taker) {
    shortcut = taker;
  }

  int heapBytes() {
    return lineBytes + unfinishedBytes + 2 * actualReadableBytes();
  }

  int lineBytes() {
    return lineBytes;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object bytes) throws Exception {
    if (shortcut != null && betweenRequests && actualReadableBytes() == 0 && shortcut.isIdle()) {
      ByteBuf in = (ByteBuf) bytes;
      RequestHead head = PlainPosts.read(in);
      if (head != null) {
        try {
          shortcut.acceptWhole(head, in);
        } finally {
          in.release();
        }
        return;
      }
    }
    super.channelRead(context, bytes);
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> parts)
      throws Exception {
    int before = in.readableBytes();
    // Netty searches a line from its start after each read, which a slow sender makes quadratic.
    if (searchedBytes > HttpLimits.HEADER_BYTES
        && before <= HttpLimits.LINE_BYTES
        && in.indexOf(in.readerIndex() + searchedBytes, in.writerIndex(), (byte) '\n') < 0) {
      searchedBytes = before;
      return;
    }
    super.decode(context, in, parts);
    searchedBytes = in.readableBytes() == before && parts.isEmpty() ? before : 0;
    unfinishedBytes =
        parts.isEmpty() && !failed ? unfinishedBytes + before - in.readableBytes() : 0;
    for (Object part : parts) {
      failed |= ((HttpObject) part).decoderResult().isFailure();
    }
    betweenRequests = !failed && !parts.isEmpty() && parts.getLast() instanceof LastHttpContent;
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) throws Exception {
    Leftovers.moveToHeap(internalBuffer(), this, context);
    super.channelReadComplete(context);
  }

  @Override
  protected HttpMessage createMessage(String[] firstLine) throws Exception {
    headers = 0;
    lineBytes = Math.max(lineBytes, 2 * firstLine[1].length());
    return super.createMessage(firstLine);
  }

  @Override
  protected AsciiString splitHeaderName(byte[] line, int start, int length) {
    if (++headers > HttpLimits.HEADERS) {
      throw new TooLongHttpHeaderException();
    }
    lineBytes = Math.max(lineBytes, line.length);
    unfinishedBytes += HeadMemory.HEADER_BYTES;
    return super.splitHeaderName(line, start, length);
  }
}
