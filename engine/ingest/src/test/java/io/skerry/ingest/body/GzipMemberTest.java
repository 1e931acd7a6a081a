package io.skerry.ingest.body;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.bytes.Slice;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;

class GzipMemberTest {
  @Test
  void aSoleMemberNeedsNoStream() throws IOException {
    byte[] text = "m f=1 1\n".getBytes(UTF_8);
    var packed = new ByteArrayOutputStream();
    try (var gzip = new GZIPOutputStream(packed)) {
      gzip.write(text);
    }
    byte[] out = new byte[text.length];
    byte[] sound = packed.toByteArray();
    var decoder = new GzipMember();
    // Its state outlives a body, whatever became of that.
    for (int cut = sound.length - 1; cut > 0; cut--) {
      byte[] damaged = sound.clone();
      damaged[Math.max(cut, 10)] ^= 0x55;
      assertThat(decoder.decompress(new Slice(damaged, 0, cut), out, out.length)).isFalse();
      assertThat(decoder.decompress(Slice.of(sound), out, out.length)).isTrue();
    }
    assertThat(out).isEqualTo(text);
  }
}
