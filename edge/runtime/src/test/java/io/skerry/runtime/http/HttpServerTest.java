package io.skerry.runtime.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.skerry.runtime.security.Access;
import io.skerry.runtime.security.Credentials;
import io.skerry.runtime.security.Tokens;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class HttpServerTest {
  private static final String CLOSE = "Connection: close\r\n\r\n";

  private final CompletableFuture<String> event = new CompletableFuture<>();

  private final CompletableFuture<HttpExchange> slow = new CompletableFuture<>();
  private final BlockingQueue<HttpExchange> uploads = new LinkedBlockingQueue<>();
  private final BlockingQueue<Duration> held = new LinkedBlockingQueue<>();

  /** Its patience outlasts a test, so that no wait is ended by its giving up on a silent client. */
  private final HttpServer server = start(Tokens.NONE, Duration.ofHours(1));

  private HttpServer start(Tokens tokens, Duration patience) {
    HttpLimits limits = new HttpLimits(100, 1 << 20, Duration.ofMillis(200), patience, patience);
    return new HttpServer(
        new HttpServer.Options(
            HttpServer.Options.local().address(), 2, limits, () -> Credentials.withoutTls(tokens)),
        List.of(
            Route.post("/echo", Access.WRITE, HttpServerTest::echo).withMaxBodyBytes(200_000),
            Route.getOrForm(
                "/label/{name}",
                Access.READ,
                exchange ->
                    exchange.respond(
                        200,
                        "text/plain",
                        exchange.pathVariable("name") + exchange.parameters("q"))),
            Route.get(
                "/later",
                Access.OPEN,
                exchange -> Thread.startVirtualThread(() -> exchange.respond(204))),
            Route.post("/upload", Access.OPEN, uploads::add),
            Route.post("/write", Access.WRITE, uploads::add),
            Route.get("/slow", Access.OPEN, slow::complete),
            Route.get(
                "/held",
                Access.OPEN,
                exchange -> {
                  held.add(exchange.held());
                  exchange.respond(204);
                }),
            Route.get(
                "/never",
                Access.READ,
                exchange -> exchange.onClientLeft(() -> event.complete("left"))),
            Route.get(
                "/stream",
                Access.OPEN,
                exchange -> Thread.startVirtualThread(() -> stream(exchange)))));
  }

  /** Returns once a condition holds. One that never does meets the test's time limit. */
  private static void await(Callable<Boolean> condition) throws Exception {
    while (!condition.call()) {
      Thread.sleep(1);
    }
  }

  private static int answered(List<Socket> sockets) throws IOException {
    int answered = 0;
    for (Socket socket : sockets) {
      answered += socket.getInputStream().available() > 0 ? 1 : 0;
    }
    return answered;
  }

  private static void echo(HttpExchange exchange) {
    HttpExchange.Body body = exchange.body();
    exchange.respond(
        200, "text/plain", new String(body.array(), body.offset(), body.length(), UTF_8));
  }

  private void stream(HttpExchange exchange) {
    try (ResponseStream out = exchange.stream(200, "text/plain")) {
      for (long left = Long.parseLong(exchange.parameter("kib")); left > 0; left--) {
        out.write(new byte[1024]);
      }
      if (exchange.parameter("break") == null) {
        out.finish();
      }
    } catch (IOException gone) {
      event.complete("stopped");
    }
  }

  @AfterEach
  void stop() {
    server.close();
  }

  private static Socket send(HttpServer target, String text) throws IOException {
    Socket socket = new Socket(InetAddress.getLoopbackAddress(), target.port());
    socket.setSoTimeout(20_000);
    socket.getOutputStream().write(text.getBytes(UTF_8));
    return socket;
  }

  private static String ask(HttpServer target, String text) throws IOException {
    try (Socket socket = send(target, text)) {
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
  }

  private static String post(String path, int length) {
    return "POST " + path + " HTTP/1.1\r\nContent-Length: " + length + "\r\n";
  }

  @Test
  void onlyTheAnswerToHeadHasNoBody() throws Exception {
    String answer =
        ask(server, "HEAD /label/first HTTP/1.1\r\n\r\nGET /label/second HTTP/1.1\r\n" + CLOSE);
    assertThat(answer).contains("\r\n\r\nHTTP/1.1 200").endsWith("second[]");
  }

  @Test
  void aWholeUrlIsATargetAndNamesTheHost() throws Exception {
    String get = "GET %s/label/a HTTP/1.1\r\nHost: %s\r\n" + CLOSE;
    assertThat(ask(server, get.formatted("HTTP://[::1]:1", "page.example")))
        .startsWith("HTTP/1.1 200")
        .endsWith("a[]");
    assertThat(ask(server, get.formatted("https://page.example", "localhost")))
        .startsWith("HTTP/1.1 403");
    assertThat(ask(server, get.formatted("http://localhost@page.example", "localhost")))
        .startsWith("HTTP/1.1 404");
  }

  @Test
  void aLongUrlMayComeInPiecesAndBeFollowedByAnother() throws Exception {
    String name = "x".repeat(300_000);
    String two = "GET /label/" + name + " HTTP/1.1\r\n\r\nGET /label/b HTTP/1.1\r\n" + CLOSE;
    try (Socket socket = send(server, "")) {
      socket.setTcpNoDelay(true);
      for (int at = 0; at < two.length(); at += 211) {
        socket
            .getOutputStream()
            .write(two.substring(at, Math.min(two.length(), at + 211)).getBytes(UTF_8));
      }
      assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
          .contains(name)
          .endsWith("b[]");
    }
  }

  @Test
  void aBodyWithTwoFramingsEndsTheConnection() throws Exception {
    String both = post("/echo", 5) + "Transfer-Encoding: chunked\r\n\r\n0\r\n\r\n";
    assertThat(ask(server, both + "GET /later HTTP/1.1\r\n\r\n"))
        .startsWith("HTTP/1.1 400")
        .doesNotContain(" 204 ");
  }

  @Test
  void eachRequestHasALimitOnItsNumberOfHeaders() throws Exception {
    String full = "GET /later HTTP/1.1\r\n" + "a:b\r\n".repeat(HttpLimits.HEADERS);
    assertThat(ask(server, full + "\r\n" + full + "\r\n" + full + CLOSE))
        .containsSubsequence(" 204 ", " 204 ", " 431 ", "more than 200");
  }

  @Test
  void answersPipelinedRequestsInOrder() throws Exception {
    String answer =
        ask(
            server,
            "GET /later HTTP/1.1\r\n\r\n"
                + "POST /echo HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n"
                + "2\r\nab\r\n1\r\nc\r\n0\r\n\r\n"
                + "GET /later HTTP/1.1\r\n\r\n"
                + (post("/echo", 3) + CLOSE + "xyz"));
    assertThat(answer).containsSubsequence(" 204 ", " 200 ", "abc", " 204 ", " 200 ", "xyz");
    // A body is freed when its handler returns, which is after the answer. A leak times out.
    await(() -> server.bodyBytes() == 0);
  }

  @Test
  void aPipelinedRequestIsAsOldAsItsWaitWhetherReadOrNot() throws Exception {
    String request = "GET /held HTTP/1.1\r\n\r\n";
    long openedNanos = System.nanoTime();
    try (Socket socket = send(server, "GET /slow HTTP/1.1\r\n\r\n" + request)) {
      HttpExchange first = slow.get();
      CompletableFuture<Boolean> polled = new CompletableFuture<>();
      first.checkClientWaits(polled::complete);
      polled.get();
      long sentNanos = System.nanoTime();
      socket.getOutputStream().write(request.getBytes(UTF_8));
      Duration waited = Duration.ofNanos(System.nanoTime() - sentNanos);
      first.respond(204);
      assertThat(List.of(held.take(), held.take()))
          .allSatisfy(
              age -> assertThat(age).isStrictlyBetween(waited, since(openedNanos).plusMillis(10)));
    }
  }

  @Test
  void answersWholeWritesAfterItsClientHasEndedItsOutput() throws Exception {
    String write = post("/write", 1) + "\r\nx";
    try (Socket socket = send(server, write + write + post("/write", 2) + "\r\nx")) {
      socket.shutdownOutput();
      for (int turn = 0; turn < 2; turn++) {
        HttpExchange exchange = uploads.take();
        CompletableFuture<Boolean> open = new CompletableFuture<>();
        exchange.checkClientWaits(open::complete);
        assertThat(open.get()).isTrue();
        exchange.respond(204);
      }
      assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
          .containsSubsequence(" 204 ", " 204 ");
      assertThat(uploads).isEmpty();
    }
    await(() -> server.openConnections() == 0 && server.bodyBytes() == 0);
  }

  @Test
  void aQueryBehindAWriteIsStillGivenUpByEndingTheOutput() throws Exception {
    try (Socket socket = send(server, post("/write", 0) + "\r\nGET /never HTTP/1.1\r\n\r\n")) {
      socket.shutdownOutput();
      uploads.take().respond(204);
      assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8)).contains(" 204 ");
    }
  }

  @Test
  void anAnswerThatEndsItsConnectionSurvivesRequestsBehindIt() throws Exception {
    String keepAlive = " HTTP/1.0\r\nConnection: keep-alive\r\n\r\n";
    String behind = "GET /later" + keepAlive;
    try (Socket socket = send(server, "GET /stream?kib=16384" + keepAlive + behind)) {
      readUntil(socket, "\r\n\r\n");
      socket.getOutputStream().write(behind.getBytes(UTF_8));
      assertThat(socket.getInputStream().readAllBytes()).hasSize(16 << 20);
    }
    await(() -> server.openConnections() == 0);
  }

  @Test
  void aSteadyPipelineDoesNotAgeItsRequests() throws Exception {
    assumeTrue(Epoll.isAvailable());
    int depth = 6;
    int size = 600_000;
    byte[] request =
        ("POST /upload HTTP/1.1\r\nContent-Length: " + size + "\r\n\r\n" + "x".repeat(size))
            .getBytes(UTF_8);
    try (var sender = Executors.newSingleThreadExecutor();
        Socket socket = send(server, "")) {
      Callable<Void> sendOne =
          () -> {
            socket.getOutputStream().write(request);
            return null;
          };
      for (int sent = 0; sent < depth; sent++) {
        var _ = sender.submit(sendOne);
      }
      long[] answeredNanos = new long[100];
      for (int turn = 0; turn < answeredNanos.length; turn++) {
        HttpExchange exchange = uploads.take();
        // The socket was read after that answer, and before this request was sent.
        int earlier = turn - depth - 3;
        if (earlier >= 0) {
          assertThat(exchange.held()).isLessThan(since(answeredNanos[earlier]));
        }
        Thread.sleep(2); // A slow handler lets the socket fill.
        answeredNanos[turn] = System.nanoTime();
        exchange.respond(204);
        var _ = sender.submit(sendOne);
      }
    }
  }

  @Test
  void aPipelinedRequestIsAsOldAsItsHead() throws Exception {
    assumeTrue(Epoll.isAvailable());
    String head = post("/upload", 1) + "Expect: 100-continue\r\n\r\n";
    try (Socket socket = send(server, "GET /slow HTTP/1.1\r\n\r\n" + head)) {
      HttpExchange first = slow.get();
      CompletableFuture<Boolean> polled = new CompletableFuture<>();
      first.checkClientWaits(polled::complete);
      polled.get();
      long parkedNanos = System.nanoTime();
      Thread.sleep(300); // Time for the head to age.
      Duration waited = since(parkedNanos);
      first.respond(204);
      readUntil(socket, " 100 ");
      socket.getOutputStream().write('x');
      assertThat(uploads.take().held()).isGreaterThan(waited);
    }
  }

  @Test
  void aRequestCanBeAsOldAsTheSilenceOfItsConnection() throws Exception {
    byte[] request = (post("/upload", 0) + "\r\n").getBytes(UTF_8);
    try (Socket socket = send(server, "GET /slow HTTP/1.1\r\n\r\n")) {
      HttpExchange first = slow.get();
      long answeredNanos = System.nanoTime();
      first.respond(204);
      CompletableFuture<Boolean> polled = new CompletableFuture<>();
      first.checkClientWaits(polled::complete);
      polled.get();
      long silentNanos = System.nanoTime();
      socket.getOutputStream().write(request);
      HttpExchange next = uploads.take();
      Duration silence = since(silentNanos);
      assertThat(next.greatestAge()).isBetween(silence, since(answeredNanos));
    }
  }

  @Test
  void aFirstRequestCanBeAsOldAsItsHandshake() throws Exception {
    assumeTrue(Epoll.isAvailable());
    // The kernel then drops the client's last packet of the handshake, as a network may.
    server.listener().config().setOption(EpollChannelOption.TCP_DEFER_ACCEPT, 1);
    try (Socket socket = send(server, "")) {
      long openedNanos = System.nanoTime();
      while (server.openConnections() == 0) {
        Thread.sleep(10);
      }
      socket.getOutputStream().write((post("/upload", 0) + "\r\n").getBytes(UTF_8));
      HttpExchange first = uploads.take();
      Duration open = since(openedNanos);
      assertThat(first.greatestAge()).isGreaterThanOrEqualTo(open);
    }
  }

  @Test
  void answersEveryRequestOfADeepPipeline() throws IOException {
    String request = "GET /later HTTP/1.1\r\n";
    String answers = ask(server, (request + "\r\n").repeat(999) + request + CLOSE);
    assertThat(answers.split(" 204 ", -1)).hasSize(1001);
  }

  @Test
  void emptyAnswersThatFillTheSocketArriveWholeAndInOrder() throws Exception {
    int count = 300;
    String padding = "x".repeat(50_000);
    try (Socket socket = send(server, (post("/upload", 0) + "\r\n").repeat(count))) {
      AtomicInteger answered = new AtomicInteger();
      for (HttpExchange next = uploads.take(); next != null; next = uploads.poll(1, SECONDS)) {
        next.setHeader("n", answered.getAndIncrement() + padding).respond(204);
      }
      assertThat(answered).as("the socket is full").hasValueLessThan(count);
      for (int number = 0; number < count; number++) {
        if (number == answered.get()) {
          uploads.take().setHeader("n", answered.getAndIncrement() + padding).respond(204);
        }
        String expected = "HTTP/1.1 204 No Content\r\nn: " + number + padding + "\r\n\r\n";
        byte[] answer = socket.getInputStream().readNBytes(expected.length());
        assertThat(new String(answer, UTF_8)).isEqualTo(expected);
      }
    }
  }

  @Test
  void aPipelinePastTheLimitIsToldWhereItEnds() throws Exception {
    // A large body makes the reads large, so that one of them has more requests than may wait.
    String request = "GET /later HTTP/1.1\r\n";
    String upload = post("/echo", 200_000) + "\r\n" + "x".repeat(200_000);
    try (Socket socket = send(server, upload)) {
      readUntil(socket, "\r\n\r\n");
      socket.getInputStream().skipNBytes(200_000);
      socket
          .getOutputStream()
          .write(((request + "\r\n").repeat(1199) + request + CLOSE).getBytes(UTF_8));
      String answers = new String(socket.getInputStream().readAllBytes(), UTF_8);
      assertThat(answers.split(" 204 ", -1)).hasSizeGreaterThan(HttpLimits.PIPELINED);
      assertThat(answers).endsWith("connection: close\r\n\r\n");
    }
  }

  @Test
  void pipelinedBodiesCountAgainstTheBudgetAndGet503PastIt() throws Exception {
    String upload = post("/echo", 200_000) + "\r\n" + "x".repeat(200_000);
    String second = post("/echo", 20_000) + CLOSE + "y".repeat(20_000);
    List<Socket> sockets = new ArrayList<>();
    List<HttpExchange> first = new ArrayList<>();
    for (int i = 0; i < 80; i++) {
      // A large body makes the reads large, so that one of them has both requests.
      Socket socket = send(server, upload);
      sockets.add(socket);
      readUntil(socket, "\r\n\r\n");
      socket.getInputStream().skipNBytes(200_000);
    }
    for (Socket socket : sockets) {
      socket.getOutputStream().write((post("/upload", 0) + "\r\n" + second).getBytes(UTF_8));
      first.add(uploads.take());
    }
    await(() -> server.bodyBytes() > 500_000);
    assertThat(server.bodyBytes()).isLessThan(1 << 20);
    List<String> endings = new ArrayList<>();
    for (int i = 0; i < sockets.size(); i++) {
      first.get(i).respond(204);
      try (Socket socket = sockets.get(i)) {
        String answers = new String(socket.getInputStream().readAllBytes(), UTF_8);
        endings.add(
            answers.endsWith("y".repeat(20_000))
                ? "whole"
                : answers.contains(" 503 ") ? "503" : answers);
      }
    }
    assertThat(endings).containsOnly("whole", "503");
    await(() -> server.bodyBytes() == 0);
  }

  private static void readUntil(Socket socket, String text) throws IOException {
    var read = new StringBuilder();
    while (read.indexOf(text) < 0) {
      read.append(new String(socket.getInputStream().readNBytes(1), UTF_8));
    }
  }

  private static Duration since(long nanos) {
    return Duration.ofNanos(System.nanoTime() - nanos);
  }

  @Test
  void mergesUrlAndFormParameters() throws IOException {
    String form = "Content-Type: application/x-www-form-urlencoded\r\n";
    assertThat(ask(server, post("/label/a%2Fb+c?q=é;1", 8) + form + CLOSE + "q=%C3%A5"))
        .endsWith("a/b+c[é;1, å]");
    assertThat(ask(server, "GET /label/a?q=%zz HTTP/1.1\r\n" + CLOSE)).startsWith("HTTP/1.1 400");
  }

  @Test
  void bytesThatAreNotUtf8AreRefusedWhereverTheyStand() throws IOException {
    String form = "Content-Type: application/x-www-form-urlencoded; charset=ISO-8859-1\r\n";
    for (String bad : List.of("ü", "%FC", "%C3", "%ED%B3%BC")) {
      for (String request :
          List.of(
              "GET /label/" + bad + " HTTP/1.1\r\n" + CLOSE,
              "GET /label/a?q=" + bad + " HTTP/1.1\r\n" + CLOSE,
              "GET /label/a?unread=" + bad + " HTTP/1.1\r\n" + CLOSE,
              post("/label/a", 2 + bad.length()) + form + CLOSE + "q=" + bad)) {
        try (Socket socket = send(server, "")) {
          socket.getOutputStream().write(request.getBytes(ISO_8859_1));
          assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
              .as(request)
              .startsWith("HTTP/1.1 400")
              .contains("not valid UTF-8");
        }
      }
    }
    assertThat(ask(server, post("/label/à%C3%85?q=%EF%BF%BD", 6) + form + CLOSE + "q=😀"))
        .endsWith("àÅ[\uFFFD, 😀]");
  }

  @Test
  void aHashEndsNeitherAFormNorATarget() throws IOException {
    String form = "Content-Type: application/x-www-form-urlencoded\r\n";
    assertThat(ask(server, post("/label/a?q=1#b&q=2", 9) + form + CLOSE + "q=3#c&q=4"))
        .endsWith("a[1#b, 2, 3#c, 4]");
  }

  @Test
  void aBodyThatNoHandlerWouldReadIsRefused() throws IOException {
    assertThat(ask(server, "GET /later HTTP/1.1\r\nContent-Length: 2\r\n" + CLOSE + "{}"))
        .startsWith("HTTP/1.1 400");
  }

  @Test
  void earlyRefusalsLeaveTheConnectionUsable() throws IOException {
    String answer =
        ask(
            server,
            (post("/echo", 200_001) + "\r\n" + "x".repeat(200_001))
                + "POST /echo HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n"
                + ("30d41\r\n" + "x".repeat(200_001) + "\r\n0\r\n\r\n")
                + "GET /nothing HTTP/1.1\r\n\r\nGET /echo HTTP/1.1\r\n\r\n"
                + (post("/echo", 2) + CLOSE + "ok"));
    assertThat(answer).containsSubsequence(" 413 ", " 413 ", " 404 ", " 405 ", " 200 ");
  }

  @Test
  void refusesMalformedHttp() throws IOException {
    assertThat(ask(server, "nonsense\r\n\r\n")).contains(" 400 ");
    assertThat(ask(server, "POST /echo HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\nzz\r\n"))
        .contains(" 400 ");
  }

  @Test
  void invitesTheBodyWhenAsked() throws IOException {
    try (Socket socket = send(server, post("/echo", 2) + "Expect: 100-continue\r\n" + CLOSE)) {
      assertThat(new String(socket.getInputStream().readNBytes(12), UTF_8))
          .isEqualTo("HTTP/1.1 100");
      socket.getOutputStream().write("hi".getBytes(UTF_8));
      assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8)).endsWith("hi");
    }
  }

  @Test
  void onlyAFinishedStreamLooksComplete() throws IOException {
    assertThat(ask(server, "GET /stream?kib=2000 HTTP/1.1\r\n" + CLOSE))
        .hasSizeGreaterThan(2000 * 1024)
        .endsWith("\r\n0\r\n\r\n");
    assertThat(ask(server, "GET /stream?kib=2000&break=1 HTTP/1.1\r\n\r\n"))
        .doesNotEndWith("\r\n0\r\n\r\n");
  }

  @Test
  void aStreamToAClientOfHttp10HasNoChunksAndEndsWithItsConnection() throws IOException {
    String[] answer =
        ask(server, "GET /stream?kib=2000 HTTP/1.0\r\nConnection: keep-alive\r\n\r\n")
            .split("\r\n\r\n", 2);
    assertThat(answer[0]).doesNotContain("chunked", "keep-alive");
    assertThat(answer[1].length()).isEqualTo(2000 * 1024);
  }

  @Test
  void anUnfinishedStreamToAClientOfHttp10EndsInAReset() {
    assertThatThrownBy(() -> ask(server, "GET /stream?kib=2000&break=1 HTTP/1.0\r\n\r\n"))
        .isInstanceOf(SocketException.class);
  }

  @Test
  void signalsThatTheClientLeft() throws Exception {
    send(server, "GET /never HTTP/1.1\r\n\r\n").close();
    assertThat(event.get(20, SECONDS)).isEqualTo("left");
  }

  @Test
  void aDrainAnswersTheRequestInHandAndLeavesNoConnectionToSendOn() throws Exception {
    try (Socket idle = send(server, "GET /later HTTP/1.1\r\n\r\n");
        Socket busy = send(server, post("/echo", 2) + "Expect: 100-continue\r\n\r\n")) {
      assertThat(new String(idle.getInputStream().readNBytes(12), UTF_8)).isEqualTo("HTTP/1.1 204");
      assertThat(new String(busy.getInputStream().readNBytes(12), UTF_8)).isEqualTo("HTTP/1.1 100");
      Thread draining = Thread.ofPlatform().start(() -> server.drain(Duration.ofMinutes(1)));
      assertThat(draining.join(Duration.ofMillis(1500))).isFalse();
      busy.getOutputStream().write("hi".getBytes(UTF_8));
      assertThat(new String(busy.getInputStream().readAllBytes(), UTF_8)).endsWith("hi");
      draining.join();
      assertThat(server.openConnections()).isZero();
    }
  }

  @Test
  void givesUpOnSilentClients() throws Exception {
    try (HttpServer hasty = start(Tokens.NONE, Duration.ofMillis(300));
        Socket _ = send(hasty, "GET /stream?kib=1000000000 HTTP/1.1\r\n\r\n")) {
      assertThat(event.get(20, SECONDS)).isEqualTo("stopped");
      assertThat(ask(hasty, "GET /lat")).isEmpty();
      assertThat(ask(hasty, post("/echo", 5) + "\r\nab"))
          .startsWith("HTTP/1.1 503")
          .contains("retry-after");
    }
  }

  @Test
  void slowBodiesStayInTheBudgetAndYieldToPromptOnes() throws Exception {
    List<Socket> slow = new ArrayList<>();
    for (int count = 0; count < 20; count++) {
      slow.add(send(server, post("/echo", 200_000) + "\r\n" + "x".repeat(100_000)));
    }
    // No more than ten fit, so the rest are turned away.
    await(() -> answered(slow) >= 10 && server.bodyBytes() <= 1 << 20);
    String prompt = post("/echo", 150_000) + CLOSE + "y".repeat(150_000);
    await(() -> ask(server, prompt).startsWith("HTTP/1.1 200"));
    assertThat(server.bodyBytes()).isLessThanOrEqualTo(1 << 20);
    for (Socket socket : slow) {
      if (socket.getInputStream().available() > 0) {
        assertThat(new String(socket.getInputStream().readNBytes(12), UTF_8))
            .isEqualTo("HTTP/1.1 503");
      }
    }
    for (Socket socket : slow) {
      socket.close();
    }
  }

  @Test
  void aFullBudgetMakesRoomForABodyThatIsNearerItsEnd() throws Exception {
    Duration never = Duration.ofHours(1);
    HttpLimits limits = new HttpLimits(100, 100_000, never, never, never);
    var options =
        new HttpServer.Options(
            HttpServer.Options.local().address(),
            1,
            limits,
            () -> Credentials.withoutTls(Tokens.NONE));
    try (HttpServer full =
            new HttpServer(
                options, List.of(Route.post("/echo", Access.WRITE, HttpServerTest::echo)));
        Socket slow = send(full, post("/echo", 100_000) + CLOSE + "x".repeat(90_000))) {
      await(() -> full.bodyBytes() >= 100_000);
      // One that comes whole needs no room.
      assertThat(ask(full, post("/echo", 2000) + CLOSE + "y".repeat(2000)))
          .startsWith("HTTP/1.1 200");
      try (Socket nearer = send(full, post("/echo", 2001) + CLOSE + "y".repeat(2000))) {
        assertThat(new String(slow.getInputStream().readNBytes(12), UTF_8))
            .isEqualTo("HTTP/1.1 503");
        nearer.getOutputStream().write('y');
        assertThat(new String(nearer.getInputStream().readAllBytes(), UTF_8))
            .startsWith("HTTP/1.1 200");
      }
    }
  }

  @Test
  void onlyOurOwnPagesMayPostChanges() throws IOException {
    assertThat(ask(server, post("/echo", 0) + "Sec-Fetch-Site: cross-site\r\n" + CLOSE))
        .startsWith("HTTP/1.1 403");
    assertThat(ask(server, post("/echo", 0) + "Sec-Fetch-Site: same-origin\r\n" + CLOSE))
        .startsWith("HTTP/1.1 200");
  }

  @Test
  void anOriginTellsOfAnotherSiteWhereBrowsersSayNoMore() throws IOException {
    String post = post("/echo", 0) + "Host: 127.0.0.1:9400\r\nOrigin: ";
    for (String origin : List.of("http://page.example", "http://127.0.0.1:3000", "null")) {
      assertThat(ask(server, post + origin + "\r\nAuthorization: Basic eDp5\r\n" + CLOSE))
          .startsWith("HTTP/1.1 403");
    }
    assertThat(ask(server, post + "http://127.0.0.1:9400\r\n" + CLOSE)).startsWith("HTTP/1.1 200");
    assertThat(ask(server, post + "http://proxy.example\r\nAuthorization: Bearer x\r\n" + CLOSE))
        .startsWith("HTTP/1.1 200");
  }

  @Test
  void withoutTokensOnlyThisMachinesNamesAreServed() throws IOException {
    String read = "GET /label/a HTTP/1.1\r\nHost: ";
    for (String host :
        List.of("LocalHost", "localhost.:1", "a.localhost", "127.0.0.1:1", "[::1]", "[::1]:1")) {
      assertThat(ask(server, read + host + "\r\n" + CLOSE)).as(host).startsWith("HTTP/1.1 200");
    }
    for (String host : List.of("page.example:1", "localhost.example", "127.0.0.1.example")) {
      assertThat(ask(server, read + host + "\r\n" + CLOSE)).as(host).startsWith("HTTP/1.1 403");
    }
    String foreign = "Host: page.example\r\n";
    assertThat(ask(server, post("/echo", 0) + foreign + "Origin: http://page.example\r\n" + CLOSE))
        .startsWith("HTTP/1.1 403");
    assertThat(ask(server, post("/echo", 0) + foreign + CLOSE)).startsWith("HTTP/1.1 200");
    assertThat(ask(server, "GET /later HTTP/1.1\r\n" + foreign + CLOSE)).startsWith("HTTP/1.1 204");

    String token = "r".repeat(16);
    try (HttpServer guarded =
        start(Tokens.parse("test", "read " + token + "\n"), Duration.ofHours(1))) {
      assertThat(
              ask(guarded, read + "g1.example\r\nAuthorization: Token " + token + "\r\n" + CLOSE))
          .startsWith("HTTP/1.1 200");
    }
  }

  @Test
  void compressesLongAnswersForClientsThatAcceptIt() throws Exception {
    String name = "n".repeat(2000);
    try (HttpClient client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      for (String accepted : List.of("gzip", "br, GZIP;q=0.5", "gzip;q=0", "identity")) {
        for (String path : List.of("/label/" + name, "/stream?kib=1000")) {
          var request =
              HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + server.port() + path))
                  .header("Accept-Encoding", accepted);
          var answer = client.send(request.build(), HttpResponse.BodyHandlers.ofInputStream());
          boolean gzip = answer.headers().firstValue("content-encoding").isPresent();
          assertThat(gzip).as(accepted).isEqualTo(!accepted.matches("gzip;q=0|identity"));
          try (InputStream body = gzip ? new GZIPInputStream(answer.body()) : answer.body()) {
            assertThat(body.readAllBytes())
                .isEqualTo(
                    path.contains("label") ? (name + "[]").getBytes(UTF_8) : new byte[1000 << 10]);
          }
        }
      }
    }
  }

  @Test
  void checksTokensInEveryForm() throws IOException {
    String write = "w".repeat(16);
    String admin = "a".repeat(16);
    String basic = Base64.getEncoder().encodeToString(("me:" + write).getBytes(UTF_8));
    Tokens tokens =
        Tokens.parse("test", "write " + write + " # agents\r\n# note\nadmin " + admin + "\n");
    try (HttpServer guarded = start(tokens, Duration.ofSeconds(30))) {
      for (String form :
          List.of(
              "Bearer " + write,
              "token " + write,
              "Token me:" + write,
              "Basic " + basic,
              "Bearer " + admin)) {
        assertThat(ask(guarded, post("/echo", 0) + "Authorization: " + form + "\r\n" + CLOSE))
            .startsWith("HTTP/1.1 200");
      }
      for (String form : List.of("", write, "Bearer " + write + "x", "Basic !")) {
        assertThat(ask(guarded, post("/echo", 0) + "Authorization: " + form + "\r\n" + CLOSE))
            .startsWith("HTTP/1.1 401");
      }
      assertThat(
              ask(guarded, post("/label/a", 0) + "Authorization: Token " + write + "\r\n" + CLOSE))
          .startsWith("HTTP/1.1 403");
      assertThat(ask(guarded, post("/echo?u=me&p=" + write, 0) + CLOSE)).startsWith("HTTP/1.1 200");
      assertThat(ask(guarded, post("/echo?u=me&p=wrong", 0) + CLOSE)).startsWith("HTTP/1.1 401");
      assertThat(ask(guarded, "GET /later HTTP/1.1\r\n" + CLOSE)).startsWith("HTTP/1.1 204");
    }
  }
}
