package io.skerry.api.read;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.CodedInputStream;
import io.skerry.runtime.http.HttpExchange;
import io.skerry.runtime.http.HttpServer;
import io.skerry.runtime.http.Route;
import io.skerry.runtime.security.Access;
import io.skerry.series.Labels;
import io.skerry.series.ScanGuard;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RemoteReadResponseTest {
  @Test
  void aLongSeriesHasOneFrame() throws Exception {
    var asked = new CompletableFuture<HttpExchange>();
    try (var http = HttpClient.newHttpClient();
        var server =
            new HttpServer(
                HttpServer.Options.local(),
                List.of(Route.get("/", Access.OPEN, asked::complete)))) {
      var answer =
          http.sendAsync(
              HttpRequest.newBuilder(URI.create("http://localhost:" + server.port() + "/")).build(),
              HttpResponse.BodyHandlers.ofByteArray());
      writeChunks(asked.get(), 4_500_000);
      CodedInputStream frames = CodedInputStream.newInstance(answer.get().body());
      int length = frames.readRawVarint32();
      frames.skipRawBytes(Integer.BYTES + length);
      assertThat(length).isGreaterThan(32 << 20);
      assertThat(frames.isAtEnd()).isTrue();
      assertThatThrownBy(() -> writeChunks(asked.get(), 6_500_000))
          .hasMessageContaining("over 50 MB");
    }
  }

  private static void writeChunks(HttpExchange exchange, int points) throws IOException {
    double[] noise = new Random(1).longs(points).mapToDouble(Double::longBitsToDouble).toArray();
    var series =
        new RemoteSeries(Labels.of("a", "b"), LongStream.range(0, points).toArray(), noise, points);
    try (var out = new JsonResponse(exchange, RemoteReadResponse.CHUNKS_TYPE, ScanGuard.NONE)) {
      new RemoteReadResponse(out).writeChunks(List.of(List.of(series)));
      out.finish();
    }
  }
}
