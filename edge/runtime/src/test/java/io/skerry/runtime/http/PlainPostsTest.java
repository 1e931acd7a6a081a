package io.skerry.runtime.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A decoder with the shortcut must find the very requests that Netty's alone does. */
class PlainPostsTest {
  private static final List<String> HEADERS =
      List.of(
          "Host: a:1",
          "host:b",
          "X-Id:   ~ x:y",
          "X-Id:",
          "X_Id: 1",
          "Expect: 100-continue",
          "Connection: keep-alive",
          "CONNECTION: Keep-Alive",
          "Connection: close",
          "Transfer-Encoding: chunked",
          "content-length: 3",
          "Content-Length: 4294967299",
          "Content-Length: 3, 3",
          "X-Id: " + "long".repeat(1020));
  private static final List<String> NAMES =
      List.of("host", "x-id", "expect", "connection", "transfer-encoding", "content-length");
  private static final String ODD = "\r\n \t:0+-,/\0\u007f\u0080\u00ffaA";

  private final Random random = new Random(1);

  /** What came out of a decoder, as text. */
  private static final class Decoded implements RequestDecoder.Shortcut {
    final StringBuilder text = new StringBuilder();
    final EmbeddedChannel channel;
    int shortcuts;

    Decoded(boolean takesShortcut) {
      var decoder = new RequestDecoder(new HttpDecoderConfig());
      if (takesShortcut) {
        decoder.setShortcut(this);
      }
      channel = new EmbeddedChannel(decoder);
    }

    void read(String bytes) {
      channel.writeInbound(Unpooled.copiedBuffer(bytes, ISO_8859_1));
      for (HttpObject part; (part = channel.readInbound()) != null; ) {
        text.append(part.decoderResult().isFailure() ? "FAILED" : "");
        if (part instanceof HttpRequest request) {
          add(
              RequestHead.of(request),
              HttpUtil.isKeepAlive(request),
              HttpUtil.is100ContinueExpected(request));
          for (String name : NAMES) {
            assertThat(RequestHead.of(request).header(name)).isEqualTo(request.headers().get(name));
          }
        }
        if (part instanceof HttpContent content) {
          text.append(content.content().toString(ISO_8859_1));
          text.append(part instanceof LastHttpContent ? "END" : "");
          content.release();
        }
      }
    }

    @Override
    public boolean isIdle() {
      return true;
    }

    @Override
    public void acceptWhole(RequestHead head, ByteBuf body) {
      shortcuts++;
      add(head, true, false);
      text.append(body.toString(ISO_8859_1)).append("END");
    }

    private void add(RequestHead head, boolean keepsAlive, boolean expects) {
      text.append(
          List.of(head.method, head.uri, head.version, head.headers(), keepsAlive, expects));
      NAMES.forEach(
          name -> text.append(Arrays.asList(head.header(name), head.hasOtherValue(name, "b"))));
    }
  }

  @Test
  void damagedDividedAndNestedRequestsAreReadAlike() {
    int shortcuts = 0;
    for (int connection = 0; connection < 20_000; connection++) {
      var quick = new Decoded(true);
      var usual = new Decoded(false);
      List<String> reads = Stream.generate(this::reads).limit(3).flatMap(List::stream).toList();
      reads.forEach(quick::read);
      reads.forEach(usual::read);
      assertThat(quick.text.toString()).as("%s", reads).isEqualTo(usual.text.toString());
      shortcuts += quick.shortcuts;
      quick.channel.finishAndReleaseAll();
      usual.channel.finishAndReleaseAll();
    }
    assertThat(shortcuts).isGreaterThan(5000);
  }

  /** A request, whose body may be one too, in one read or two. */
  private List<String> reads() {
    String body = random.nextInt(8) == 0 ? request("abc") : "abc".substring(random.nextInt(4));
    var all = new StringBuilder(request(body));
    for (int flaws = random.nextInt(-2, 3); flaws > 0; flaws--) {
      int at = random.nextInt(all.length());
      int odd = random.nextInt(ODD.length());
      all.replace(at, at + random.nextInt(2), ODD.substring(odd, odd + random.nextInt(2)));
    }
    int cut = random.nextBoolean() ? all.length() - body.length() : random.nextInt(all.length());
    return random.nextInt(4) > 0
        ? List.of(all.toString())
        : List.of(all.substring(0, cut), all.substring(cut));
  }

  private String request(String body) {
    List<String> lines = new ArrayList<>(List.of("Content-Length: " + body.length()));
    while (random.nextBoolean()) {
      lines.add(random.nextInt(lines.size() + 1), HEADERS.get(random.nextInt(HEADERS.size())));
    }
    return "POST /w?a=b HTTP/1.1\r\n" + String.join("\r\n", lines) + "\r\n\r\n" + body;
  }
}
