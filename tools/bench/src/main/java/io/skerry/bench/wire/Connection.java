package io.skerry.bench.wire;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.ByteArrayInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.util.Locale;
import java.util.zip.GZIPInputStream;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.SSLSocketFactory;

/**
 * One kept-alive HTTP/1.1 connection that posts and blocks. A general client would hide the two
 * things that a checker must know: whether a request may have left, and that it left only once.
 */
public final class Connection implements AutoCloseable {
  private static final int CONNECT_TIMEOUT_MILLIS = 1_500;

  /** Longer than the 30 s within which a store has to answer a write. */
  private static final int READ_TIMEOUT_MILLIS = 40_000;

  private static final long IDLE_NANOS = 100_000_000;

  private final SocketChannel channel = SocketChannel.open();
  private final Socket socket = channel.socket();
  private final InputStream in;
  private final OutputStream out;
  private final String host;
  private int requests;
  private long lastUsedNanos = System.nanoTime();

  /**
   * A status, and the body that came with it, a character to a byte. With no Retry-After, that is
   * zero.
   */
  public record Reply(
      int status, String text, boolean gzipped, boolean keepAlive, int retryAfterSeconds) {
    /** Returns the body as it was before any compression. */
    public InputStream content() throws IOException {
      InputStream bytes = new ByteArrayInputStream(text.getBytes(ISO_8859_1));
      return gzipped ? new GZIPInputStream(bytes, 8 << 10) : bytes;
    }
  }

  /** Connects. If this fails, nothing was sent. */
  public Connection(URI url) throws IOException {
    boolean secure = url.getScheme().equals("https");
    int port = url.getPort() >= 0 ? url.getPort() : secure ? 443 : 80;
    try {
      socket.setTcpNoDelay(true);
      socket.setSoTimeout(READ_TIMEOUT_MILLIS);
      socket.connect(new InetSocketAddress(url.getHost(), port), CONNECT_TIMEOUT_MILLIS);
      Socket stream = secure ? withTls(url.getHost(), port) : socket;
      in = new BufferedInputStream(stream.getInputStream(), 1024);
      out = new BufferedOutputStream(stream.getOutputStream(), 32 << 10);
    } catch (IOException e) {
      socket.close();
      throw e;
    }
    host = " HTTP/1.1\r\nHost: " + url.getAuthority() + "\r\n";
  }

  /** For a caller that closes the connection itself when an answer is overdue. */
  public void waitForever() throws IOException {
    socket.setSoTimeout(0);
  }

  /** How many requests it has carried. */
  public int requests() {
    return requests;
  }

  private Socket withTls(String host, int port) throws IOException {
    var factory = (SSLSocketFactory) SSLSocketFactory.getDefault();
    var tls = (SSLSocket) factory.createSocket(socket, host, port, true);
    SSLParameters parameters = tls.getSSLParameters();
    parameters.setEndpointIdentificationAlgorithm("HTTPS");
    tls.setSSLParameters(parameters);
    tls.startHandshake();
    return tls;
  }

  /** Returns whether the server has closed the connection while it lay idle. */
  public boolean isStale() {
    if (System.nanoTime() - lastUsedNanos < IDLE_NANOS) {
      return false;
    }
    try {
      channel.configureBlocking(false);
      boolean ended = channel.read(ByteBuffer.allocate(1)) != 0;
      channel.configureBlocking(true);
      return ended;
    } catch (IOException reset) {
      return true;
    }
  }

  /**
   * Posts a body. If this fails, the store may or may not have taken it. Each of the headers ends
   * in CRLF.
   */
  public Reply post(String path, String headers, byte[] body, int length) throws IOException {
    requests++;
    String head = "POST " + path + host + headers + "Content-Length: " + length + "\r\n\r\n";
    out.write(head.getBytes(ISO_8859_1));
    out.write(body, 0, length);
    out.flush();
    try {
      return readReply();
    } catch (NumberFormatException | IndexOutOfBoundsException e) {
      throw new IOException("the reply is not HTTP", e);
    }
  }

  private Reply readReply() throws IOException {
    int status = Integer.parseInt(readLine(), "HTTP/1.1 ".length(), "HTTP/1.1 204".length(), 10);
    int contentLength = 0;
    int retryAfterSeconds = 0;
    boolean chunked = false;
    boolean gzipped = false;
    boolean keepAlive = true;
    for (String line = readLine(); !line.isEmpty(); line = readLine()) {
      String header = line.toLowerCase(Locale.ROOT);
      if (header.startsWith("content-length:")) {
        contentLength = Integer.parseInt(header.substring(header.indexOf(':') + 1).trim());
      } else if (header.startsWith("retry-after:") && header.matches(".*: *\\d{1,6}")) {
        retryAfterSeconds = Integer.parseInt(header.substring(header.indexOf(':') + 1).trim());
      }
      chunked |= header.equals("transfer-encoding: chunked");
      gzipped |= header.equals("content-encoding: gzip");
      keepAlive &= !header.equals("connection: close");
    }
    String text = chunked && status != 204 ? readChunks() : readText(contentLength);
    lastUsedNanos = System.nanoTime();
    return new Reply(status, text, gzipped, keepAlive, retryAfterSeconds);
  }

  private String readChunks() throws IOException {
    StringBuilder text = new StringBuilder();
    int size;
    do {
      size = Integer.parseInt(readLine(), 16);
      text.append(readText(size));
      readLine();
    } while (size > 0);
    return text.toString();
  }

  private String readText(int length) throws IOException {
    byte[] bytes = in.readNBytes(length);
    if (bytes.length < length) {
      throw new EOFException("the connection closed before the reply ended");
    }
    return new String(bytes, ISO_8859_1);
  }

  private String readLine() throws IOException {
    StringBuilder line = new StringBuilder();
    for (int next = in.read(); next != '\n'; next = in.read()) {
      if (next < 0) {
        throw new EOFException("the connection closed before the reply ended");
      }
      line.append((char) next);
    }
    return line.toString().strip();
  }

  /** Closes the socket. Another thread may call this to break off a blocked {@link #post}. */
  @Override
  public void close() {
    try {
      socket.close();
    } catch (IOException ignored) {
      // The connection is being given up either way.
    }
  }
}
