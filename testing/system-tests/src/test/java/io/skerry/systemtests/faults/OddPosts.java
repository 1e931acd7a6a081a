package io.skerry.systemtests.faults;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.net.URI;
import java.util.Locale;
import java.util.Random;

/** A kept connection on which requests take turns at every legal framing. */
final class OddPosts implements AutoCloseable {
  record Answer(int status, String body) {}

  private final Socket socket;
  private final InputStream in;
  private final Random random;

  OddPosts(URI gateway, Random random) throws IOException {
    this.random = random;
    socket = new Socket(gateway.getHost(), gateway.getPort());
    socket.setTcpNoDelay(true);
    socket.setSoTimeout(120_000);
    in = new BufferedInputStream(socket.getInputStream());
  }

  /** Each header ends in its line break. */
  Answer post(String target, String headers, byte[] content) throws IOException {
    String body = new String(content, ISO_8859_1);
    String start = "POST " + target + " HTTP/1.1\r\nHost: a\r\n" + headers;
    String head = start + "Content-Length: " + body.length() + "\r\n\r\n";
    int cut = random.nextInt(body.length());
    switch (random.nextInt(12)) {
      case 0 -> send(head, body);
      case 1 -> send(head + body.substring(0, cut), body.substring(cut));
      case 2 ->
          send(head.substring(0, cut % head.length()), head.substring(cut % head.length()), body);
      case 3 -> send(start + "content-LENGTH:00" + body.length() + "\r\n\r\n" + body);
      case 4 -> send(start + "Content-Length:\t" + body.length() + " \r\n\r\n" + body);
      case 5 ->
          send(
              start + "Transfer-Encoding: chunked\r\n\r\n",
              "%x\r\n%s\r\n".formatted(body.length(), body),
              "0\r\n\r\n");
      case 6 -> {
        send(head.replace("Host: a", "Host: a\r\nExpect: 100-continue"));
        Answer leave = read();
        if (leave.status != 100) {
          return leave;
        }
        send(body);
      }
      case 7 -> {
        send("GET /ping HTTP/1.1\r\nHost: a\r\n\r\n", head + body);
        var _ = read();
      }
      default -> send(head + body);
    }
    return read();
  }

  private void send(String... packets) throws IOException {
    for (String packet : packets) {
      socket.getOutputStream().write(packet.getBytes(ISO_8859_1));
    }
  }

  private Answer read() throws IOException {
    int status = Integer.parseInt(line().substring(9, 12));
    int length = 0;
    for (String header = line(); !header.isEmpty(); header = line()) {
      if (header.toLowerCase(Locale.ROOT).startsWith("content-length:")) {
        length = Integer.parseInt(header.substring(15).strip());
      }
    }
    return new Answer(status, new String(in.readNBytes(length), ISO_8859_1));
  }

  private String line() throws IOException {
    var line = new StringBuilder();
    for (int next = in.read(); next != '\n'; next = in.read()) {
      if (next < 0) {
        throw new EOFException();
      }
      line.append((char) next);
    }
    return line.toString().strip();
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
