package io.skerry.runtime.net;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.DecoderException;
import io.skerry.base.bytes.MalformedException;
import io.skerry.base.bytes.Slice;
import io.skerry.base.cluster.IdentityCheck;
import io.skerry.base.cluster.IdentityCheck.Verdict;
import io.skerry.base.cluster.Incarnation;
import io.skerry.base.cluster.NodeInfo;
import io.skerry.base.codec.Codec;
import io.skerry.base.env.Network;
import io.skerry.runtime.NativeBuffer;
import io.skerry.runtime.Sockets;
import io.skerry.runtime.security.Tls;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * One socket: its handshake, then its incoming frames. A frame is a big-endian length and that many
 * bytes, which go straight from the socket's buffer into an array that the receiver may keep.
 */
final class Connection extends ChannelInboundHandlerAdapter {
  private static final Duration HANDSHAKE_TIME = Duration.ofSeconds(10);
  static final int MAX_HANDSHAKE_FRAME_BYTES = 4096;
  private static final long BUSY_AFTER_NANOS = 100_000_000;
  private static final int READS_PER_TURN = 16;
  private static final Codec<Handshake.Outcome> OUTCOME = Codec.of(Handshake.Outcome.class);

  private final TcpNetwork network;
  private final Channel channel;
  private final Handshake handshake;
  private final boolean encrypted;

  /** Known from the start if this end dialled, and otherwise once the handshake is done. */
  private @Nullable Peer peer;

  private Handshake.@Nullable Hello hello;
  private boolean proven;
  private boolean acceptedHere;
  private boolean acceptedThere;
  private boolean established;

  /** The {@link IdentityCheck#version} at which the peer was last found current. */
  private long checkedVersion = -1;

  private int length;
  private int lengthBytesRead;
  private @Nullable Frame frame;

  /** Whether the last read ended within a frame, and since when every read has. */
  private boolean unbroken;

  private long unbrokenSinceNanos;

  Connection(TcpNetwork network, Channel channel, @Nullable Peer dialled, boolean encrypted) {
    this.encrypted = encrypted;
    this.network = network;
    this.channel = channel;
    this.peer = dialled;
    this.handshake =
        new Handshake(network.identity(), network.check().credentials(), dialled != null);
  }

  Channel channel() {
    return channel;
  }

  boolean encrypted() {
    return encrypted;
  }

  void close() {
    var _ = channel.close();
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    var _ =
        context
            .executor()
            .schedule(
                this::closeUnlessEstablished, HANDSHAKE_TIME.toMillis(), TimeUnit.MILLISECONDS);
    writeHandshake(handshake.hello());
    if (!encrypted) {
      network.loop().readDirectly(channel, this::readSocket);
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf in = (ByteBuf) message;
    try {
      for (ByteBuffer part : in.nioBuffers()) {
        take(part);
      }
    } finally {
      in.release();
    }
  }

  /** Says whether there was anything. */
  private boolean readSocket() {
    NativeBuffer in = network.buffers().incoming();
    int reads = 0;
    try {
      boolean more = true;
      while (more && reads < READS_PER_TURN && Sockets.receive(channel, in)) {
        reads++;
        take(in.bytes());
        more = in.bytes().limit() == in.bytes().capacity() && channel.isOpen();
      }
      afterReads();
    } catch (Throwable failure) {
      onFailure(failure);
    }
    return reads > 0;
  }

  private void take(ByteBuffer in) {
    int bytes = in.remaining();
    while (in.hasRemaining() && channel.isOpen()) {
      readSome(in);
    }
    // Only now, since the read that ends the handshake may bring the start of a message.
    if (established && peer != null) {
      peer.onReceived(bytes);
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    afterReads();
  }

  /** A sender with nothing left to send has ended on a whole frame. One with a queue seldom has. */
  private void afterReads() {
    if (lengthBytesRead == 0) {
      unbroken = false;
    } else if (!unbroken) {
      unbroken = true;
      unbrokenSinceNanos = System.nanoTime();
    } else if (established
        && peer != null
        && System.nanoTime() - unbrokenSinceNanos >= BUSY_AFTER_NANOS) {
      peer.onReceivingAtLength();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    if (frame != null) {
      frame.skip();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    onFailure(cause);
  }

  private void onFailure(Throwable cause) {
    if (Tls.isOfCertificate(cause)) {
      network.onCertificateRefused(channel, Tls.reason(cause));
    }
    if (cause instanceof MalformedException || cause instanceof DecoderException) {
      network.warnOfRefusal(
          channel,
          cause.getCause() instanceof SSLException
              ? Tls.reason(cause)
              : String.valueOf(cause.getMessage()));
    } else if (!(cause instanceof IOException)) {
      network.loop().crash(cause);
    }
    close();
  }

  private void readSome(ByteBuffer in) {
    if (lengthBytesRead < Integer.BYTES) {
      if (!readLength(in)) {
        return;
      }
      if (length < 0
          || length > (established ? Network.MAX_MESSAGE_BYTES + 1 : MAX_HANDSHAKE_FRAME_BYTES)) {
        throw new MalformedException("it is not a Skerry node, or only one end uses TLS");
      }
    }
    if (frame == null && length <= PartialFrames.SMALL_BYTES) {
      frame = Frame.kept(length);
    } else if (frame == null && in.hasRemaining()) {
      frame = network.beginLargeFrame(in.get(in.position()), length);
    } else if (frame == null) {
      return;
    }
    if (frame.read(in)) {
      byte[] bytes = frame.take();
      frame = null;
      lengthBytesRead = 0;
      if (bytes == null) {
        network.countDrop();
      } else {
        onFrame(bytes);
      }
    }
  }

  /** Says whether the length is whole. */
  private boolean readLength(ByteBuffer in) {
    if (lengthBytesRead == 0 && in.remaining() >= Integer.BYTES) {
      length = in.getInt();
      lengthBytesRead = Integer.BYTES;
      return true;
    }
    length = length << 8 | Byte.toUnsignedInt(in.get());
    return ++lengthBytesRead == Integer.BYTES;
  }

  private void onFrame(byte[] bytes) {
    Handshake.Hello other = hello;
    if (other == null) {
      hello = handshake.readHello(bytes);
      checkWasDialled(hello.sender().node());
      writeHandshake(handshake.proof());
    } else if (established && peer != null) {
      IdentityCheck check = network.check();
      if (checkedVersion != check.version() && check.superseded(other.sender())) {
        close();
      } else {
        checkedVersion = check.version();
        network.deliver(peer.address(), bytes);
      }
    } else if (!proven) {
      handshake.checkProof(bytes);
      proven = true;
      network.check().judge(other.credentials(), verdict -> onOwnVerdict(other.sender(), verdict));
    } else {
      onVerdictOf(other.sender(), OUTCOME.decode(Slice.of(bytes)).verdict());
    }
  }

  /** A name may still lead to an address that another node has taken since. */
  private void checkWasDialled(NodeInfo reached) {
    if (peer != null && !peer.address().equals(reached.address())) {
      throw new MalformedException(
          "%s was dialled, but %s answered, which advertises %s"
              .formatted(peer.address(), reached.id(), reached.address()));
    }
  }

  private void onOwnVerdict(Incarnation other, Verdict verdict) {
    writeHandshake(Slice.of(OUTCOME.encode(new Handshake.Outcome(verdict))));
    if (verdict == Verdict.ACCEPTED) {
      acceptedHere = true;
      establishIfAgreed(other);
    } else {
      network.warnOfRefusal(
          channel,
          "it is %s at %s, and %s"
              .formatted(other.node().id(), other.node().address(), verdict.cause()));
      close();
    }
  }

  private void onVerdictOf(Incarnation other, Verdict verdict) {
    if (verdict == Verdict.ACCEPTED) {
      acceptedThere = true;
      establishIfAgreed(other);
    } else {
      network.check().onRefused(verdict);
      close();
    }
  }

  private void establishIfAgreed(Incarnation other) {
    if (acceptedHere && acceptedThere && channel.isOpen()) {
      established = true;
      network.check().onConnected(other);
      if (peer == null) {
        peer = network.peer(other.node().address());
      }
      peer.onEstablished(this, other.token());
    }
  }

  private void writeHandshake(Slice bytes) {
    ByteBuf out = channel.alloc().ioBuffer(Integer.BYTES + bytes.length());
    out.writeInt(bytes.length()).writeBytes(bytes.array(), bytes.offset(), bytes.length());
    var _ = channel.writeAndFlush(out);
  }

  private void closeUnlessEstablished() {
    if (!established) {
      close();
    }
  }
}
