package io.skerry.write;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Slice;
import io.skerry.base.codec.Codec;
import io.skerry.base.env.Address;
import io.skerry.logclient.CommitPoint;
import io.skerry.logclient.ReceiptRecords;
import io.skerry.rows.BatchBuilder;
import io.skerry.rows.DeltaRowsWriter;
import io.skerry.rows.Digests;
import io.skerry.rows.HashedRows;
import io.skerry.rows.Numbering;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class WriteMessageTest {
  @Test
  void aFrameBecomesEntriesThatReadBackAsWritten() {
    HashedRows rows =
        HashedRows.of(
            new BatchBuilder()
                .point("m", Map.of("k", "v"), 5, 1.5)
                .point("m", Map.of("k", "v"), 6, 2.5)
                .build());
    NumberedFrameWriter writer = new NumberedFrameWriter();
    writer.beginPart(79_999, 0, 2, 60, 0, 0);
    new Numbering().write(rows, 0, 2, writer.definitions(), writer.rows());
    writer.endPart();
    writer.beginPart(3, 28, 1, 30, 0, 0);
    new Numbering().write(rows, 0, 1, writer.definitions(), writer.rows());
    var request =
        new NumberRequest(
            new TablePrefix(-7, 300, -9), Slice.of(new byte[2 * NumberRequest.TAG_BYTES]));
    writer.ask(request);
    writer.endPart();
    var sent =
        new WriteMessage.Frame(
            200,
            1L << 40,
            128,
            new Deadline(1, -2, -3, -5, -4),
            Slice.EMPTY,
            writer.parts(),
            true,
            3,
            true,
            true,
            writer.requests());
    var frame = ((WriteMessage.Numbered) overTheWire(new WriteMessage.Numbered(sent))).frame();

    NumberedFrameReader reader = new NumberedFrameReader(new Digests(1));
    reader.read(frame);
    assertThat(reader.parts()).isEqualTo(2);
    assertThat(List.of(reader.region(0), reader.previousCut(0), reader.endRow(0)))
        .isEqualTo(List.of(79_999, 0L, 2));
    assertThat(List.of(reader.region(1), reader.previousCut(1), reader.endRow(1)))
        .isEqualTo(List.of(3, 100L, 3));
    assertThat(reader.request(0)).isNull();
    assertThat(reader.request(1)).isEqualTo(request);

    ByteWriter definitions = new ByteWriter();
    ByteWriter numbered = new ByteWriter();
    assertThat(reader.number(0, new Numbering(), definitions).length())
        .isEqualTo(2 * Integer.BYTES);
    reader.rows().write(0, 2, numbered);
    ByteWriter out = new ByteWriter();
    PartEntry.write(out, frame, true, new PartEntry.Place(1, 0), definitions, numbered);
    PartEntry entry = new PartEntry();
    entry.reset(out.slice());
    assertThat(List.of(entry.slot(), entry.generation(), entry.cut(), entry.restartsNumbers()))
        .isEqualTo(List.of(200, 1L << 40, 128L, true));
    assertThat(entry.definitions()).isEqualTo(definitions.slice());
    assertThat(entry.rows()).isEqualTo(DeltaRowsWriter.of(numbered.slice()));
  }

  @Test
  void anEntryWithTheTablesNumbersHoldsItsRowsInLessRoom() {
    BatchBuilder batch = new BatchBuilder();
    for (int device = 0; device < 100; device++) {
      batch.point("kwh", Map.of("device", "d" + device), device * 1_000_000L, 5_000_000 + device);
    }
    ByteWriter rows = new ByteWriter();
    new Numbering().write(HashedRows.of(batch.build()), 0, 100, new ByteWriter(), rows);
    var frame =
        new WriteMessage.Frame(
            1,
            1,
            1,
            new Deadline(0, 0, 0, 0, 0),
            Slice.EMPTY,
            Slice.EMPTY,
            false,
            1,
            false,
            true,
            Slice.EMPTY);
    var place = new PartEntry.TablePlace(PartEntry.Start.BUFFER, 7, 0, 7, 0);
    ByteWriter out = new ByteWriter();
    DeltaRowsWriter deltas = new DeltaRowsWriter();
    deltas.addAll(rows.slice());
    PartEntry.write(out, frame, place, new ByteWriter(), deltas);
    assertThat(out.size()).isLessThan(rows.size() / 2);

    PartEntry entry = new PartEntry();
    entry.reset(Slice.of(out.toArray()));
    assertThat(entry.followsFlush()).isTrue();
    assertThat(entry.rows()).isEqualTo(DeltaRowsWriter.of(rows.slice()));
  }

  @Test
  void replyReadsBackAsWritten() {
    ByteWriter done = new ByteWriter();
    ReceiptRecords.write(done, 7, 300);
    WriteMessage reply =
        new WriteMessage.Reply(
            1,
            2,
            done.slice(),
            List.of(
                new WriteMessage.Wait(3),
                new WriteMessage.Leader(4, 5, "s1", new Address("127.0.0.1", 9)),
                new WriteMessage.Superseded(6)),
            new Room(8, 9, 10, List.of(Room.Limit.closing(3, Room.Closure.LOG)), 4),
            -11,
            12,
            true,
            true,
            List.of(new CommitPoint(13, 14, 15)),
            16,
            Slice.of(new byte[] {17}));
    assertThat(overTheWire(reply)).isEqualTo(reply);
  }

  private static WriteMessage overTheWire(WriteMessage message) {
    Codec<WriteMessage> codec = WriteMessage.PROTOCOL.codec();
    return codec.decode(Slice.of(codec.encode(message)));
  }
}
