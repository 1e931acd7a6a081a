package io.skerry.write;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Slice;
import io.skerry.base.codec.Codec;
import io.skerry.base.env.Address;
import java.util.List;
import org.junit.jupiter.api.Test;

class WriteMessageTest {
  @Test
  void partsReadBackAsWritten() {
    byte[] batch = {9, 1, 2, 3};
    ByteWriter out = new ByteWriter();
    PartRecords.write(out, 79_999, true, 200, 1L << 40, 128, batch, 1, 3);
    PartRecords.write(out, 0, false, 0, 1, 1, batch, 0, 0);

    PartRecords parts = new PartRecords();
    PartEntry entry = new PartEntry();
    parts.reset(out.slice());
    assertThat(parts.next()).isTrue();
    entry.reset(parts.entry());
    assertThat(List.of(parts.region(), parts.first(), entry.slot(), entry.generation()))
        .isEqualTo(List.of(79_999, true, 200, 1L << 40));
    assertThat(entry.sequence()).isEqualTo(128);
    assertThat(entry.batch().toArray()).containsExactly(1, 2, 3);
    assertThat(parts.next()).isTrue();
    assertThat(parts.first()).isFalse();
    assertThat(parts.next()).isFalse();
  }

  @Test
  void replyReadsBackAsWritten() {
    ByteWriter done = new ByteWriter();
    DoneRecords.write(done, 7, 300);
    WriteMessage reply =
        new WriteMessage.Reply(
            1,
            2,
            done.slice(),
            List.of(
                new WriteMessage.Wait(3),
                new WriteMessage.Leader(4, 5, "s1", new Address("127.0.0.1", 9)),
                new WriteMessage.Superseded(6)),
            new Room(8, 9, 10, List.of(new Room.Limit(3, 0))),
            -11);
    Codec<WriteMessage> codec = WriteMessage.PROTOCOL.codec();
    assertThat(codec.decode(Slice.of(codec.encode(reply)))).isEqualTo(reply);
  }
}
