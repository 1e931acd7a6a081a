package io.skerry.runtime.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpRequest;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import org.junit.jupiter.api.Test;

class LeftoversTest {
  @Test
  void partOfAHeadKeepsNoReadBuffer() {
    var channel = new EmbeddedChannel(new RequestDecoder(new HttpDecoderConfig()));
    for (String part : new String[] {"GET /pa", "th HTTP/1.1\r\nName: va", "lue\r\n\r\n"}) {
      assertReleasedOnceRead(channel, part.getBytes(UTF_8));
    }
    HttpRequest request = channel.readInbound();
    assertThat(request.uri()).isEqualTo("/path");
    assertThat(request.headers().get("name")).isEqualTo("value");
  }

  @Test
  void partOfATlsRecordKeepsNoReadBuffer() throws Exception {
    SSLEngine engine = SSLContext.getDefault().createSSLEngine();
    engine.setUseClientMode(false);
    var channel = new EmbeddedChannel(Leftovers.tlsHandler(engine));
    assertReleasedOnceRead(channel, new byte[] {0x16, 3, 3, 1, 0, 1});
    assertThat(channel.isActive()).isTrue();
  }

  private static void assertReleasedOnceRead(EmbeddedChannel channel, byte[] bytes) {
    ByteBuf read = Unpooled.directBuffer(256 << 10).writeBytes(bytes);
    channel.writeInbound(read);
    assertThat(read.refCnt()).isZero();
  }
}
