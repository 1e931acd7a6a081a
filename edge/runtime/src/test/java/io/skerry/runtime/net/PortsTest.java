package io.skerry.runtime.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PortsTest {
  @Test
  void takersWithOneSeedNeverShareAPortThoughNoneIsInUseYet() throws IOException {
    try (Ports first = new Ports(1, 0);
        Ports second = new Ports(1, 0)) {
      List<Integer> taken =
          IntStream.range(0, 100)
              .boxed()
              .flatMap(_ -> Stream.of(first.take(), second.take()))
              .toList();
      assertThat(taken).doesNotHaveDuplicates().allMatch(port -> port < 32_768);
    }
  }
}
