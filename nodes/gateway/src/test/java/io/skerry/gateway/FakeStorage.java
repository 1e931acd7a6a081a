package io.skerry.gateway;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Slice;
import io.skerry.base.cluster.NodeContext;
import io.skerry.base.env.Address;
import io.skerry.base.env.Network;
import io.skerry.logclient.ReceiptRecords;
import io.skerry.rows.Digests;
import io.skerry.write.DeadlineClock;
import io.skerry.write.NumberAnswer;
import io.skerry.write.NumberRequest;
import io.skerry.write.NumberedFrameReader;
import io.skerry.write.Room;
import io.skerry.write.TablePrefix;
import io.skerry.write.WriteMessage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** A storage node that keeps to the write protocol, over regions that all such nodes share. */
final class FakeStorage implements Network.Receiver<WriteMessage> {
  /** What the log would hold. */
  static final class Region {
    final List<Long> timestamps = new ArrayList<>();
    final List<Slice> keys = new ArrayList<>();

    /** Its table. */
    final List<Slice> texts = new ArrayList<>();

    private final Map<Slice, Integer> numbers = new HashMap<>();
    Address leader;
    long epoch = 1;
    long mark;
    boolean opening;

    /** Has a new leader go on without the table's last texts, as after a forced recovery. */
    void loseTextsFrom(int number) {
      numbers.values().removeIf(known -> known >= number);
      texts.subList(number, texts.size()).clear();
      epoch++;
    }

    private int numberOf(Slice text) {
      return numbers.computeIfAbsent(
          text,
          _ -> {
            texts.add(text);
            return texts.size() - 1;
          });
    }

    private TablePrefix prefix(int count) {
      return count == 0 || count > texts.size()
          ? TablePrefix.NONE
          : new TablePrefix(1, count, texts.subList(0, count).hashCode());
    }
  }

  private final NodeContext context;
  private final DeadlineClock clock;
  private final List<Region> regions;
  private final Network.Channel<WriteMessage> channel;
  private final ByteWriter answers = new ByteWriter();
  private Room room;
  int frames;
  int framesWithRows;
  int periods;

  /** Whether parts are logged and not committed. */
  boolean logStalls;

  boolean supersedes;
  boolean keepsDeadlines;

  /** False for a node of 0.8.0. */
  boolean tellsNumbers = true;

  /** Added to the numbers that it tells. */
  int numberExcess;

  /** For its next reply. */
  final List<WriteMessage.Notice> news = new ArrayList<>();

  long behindMillis;

  /** How long it takes over each message, one after another. */
  long nanosPerMessage;

  /** And over each byte of a frame's parts. */
  long nanosPerByte;

  private long busyUntilNanos = Long.MIN_VALUE;

  FakeStorage(NodeContext context, List<Region> regions) {
    this.context = context;
    clock = new DeadlineClock(context);
    this.regions = regions;
    room = new Room(context.incarnation(), 1, 1 << 20, List.of(), 0);
    channel = context.network().open(WriteMessage.PROTOCOL, this);
  }

  void setRoom(long creditBytes, Room.Limit... limits) {
    room = new Room(room.incarnation(), room.version() + 1, creditBytes, List.of(limits), 0);
  }

  void fillSpill(Room.Limit... limits) {
    room = new Room(room.incarnation(), room.version() + 1, 0, List.of(limits), 0, true);
  }

  void keepForLiveWrites(long bytes) {
    room =
        new Room(room.incarnation(), room.version() + 1, room.creditBytes(), room.limits(), bytes);
  }

  @Override
  public void onMessage(Address from, WriteMessage message) {
    frames++;
    framesWithRows += message instanceof WriteMessage.Numbered ? 1 : 0;
    int bytes =
        message instanceof WriteMessage.Numbered numbered ? numbered.frame().parts().length() : 0;
    if (nanosPerMessage == 0 && nanosPerByte == 0) {
      answer(from, message);
    } else {
      long nowNanos = context.loop().nowNanos();
      busyUntilNanos = Math.max(busyUntilNanos, nowNanos) + nanosPerMessage + bytes * nanosPerByte;
      context
          .loop()
          .after(Duration.ofNanos(busyUntilNanos - nowNanos), () -> answer(from, message));
    }
  }

  private void answer(Address from, WriteMessage message) {
    if (message instanceof WriteMessage.Probe probe) {
      var notices = Arrays.stream(probe.regions()).mapToObj(this::whoLeads).toList();
      reply(from, probe.slot(), probe.generation(), Slice.EMPTY, notices);
    } else if (message instanceof WriteMessage.Inquiry inquiry) {
      answerInquiry(from, inquiry);
    } else {
      answerFrame(from, ((WriteMessage.Numbered) message).frame());
    }
  }

  private void answerInquiry(Address from, WriteMessage.Inquiry inquiry) {
    ByteWriter done = new ByteWriter();
    List<WriteMessage.Notice> notices = new ArrayList<>();
    ReceiptRecords parts = new ReceiptRecords();
    for (parts.reset(inquiry.parts()); parts.next(); ) {
      Region region = regions.get(parts.region());
      if (region.opening || !region.leader.equals(context.self().address())) {
        notices.add(whoLeads(parts.region()));
      } else if (parts.cut() > region.mark) {
        notices.add(new WriteMessage.Wait(parts.region()));
      } else if (!logStalls) {
        ReceiptRecords.write(done, parts.region(), parts.cut());
      }
    }
    reply(from, inquiry.slot(), inquiry.generation(), done.slice(), notices);
  }

  private void answerFrame(Address from, WriteMessage.Frame frame) {
    ByteWriter done = new ByteWriter();
    List<WriteMessage.Notice> notices = new ArrayList<>();
    var reader = new NumberedFrameReader(new Digests(0));
    reader.read(frame);
    int index = 0;
    for (SentPart part : SentPart.allOf(frame)) {
      NumberRequest request = reader.request(index++);
      int id = part.region();
      Region region = regions.get(id);
      if (supersedes) {
        notices.add(new WriteMessage.Superseded(id));
      } else if (region.opening || !region.leader.equals(context.self().address())) {
        notices.add(whoLeads(id));
      } else if (part.previousCut() > region.mark
          || isLate(frame)
          || !apply(region, frame.cut(), part)) {
        notices.add(new WriteMessage.Wait(id));
      } else {
        ReceiptRecords.write(done, id, frame.cut());
        if (request != null && tellsNumbers) {
          answer(id, part, request);
        }
      }
    }
    reply(from, frame.slot(), frame.generation(), logStalls ? Slice.EMPTY : done.slice(), notices);
  }

  private void answer(int id, SentPart part, NumberRequest request) {
    Region region = regions.get(id);
    ByteWriter numbers = new ByteWriter();
    part.definitions().stream()
        .limit(request.texts())
        .forEach(text -> numbers.writeInt(region.numberOf(text) + numberExcess));
    boolean continues = region.prefix(request.known().count()).equals(request.known());
    new NumberAnswer(
            id,
            (int) region.epoch,
            region.prefix(region.texts.size()),
            continues ? request : new NumberRequest(TablePrefix.NONE, request.tags()),
            numbers.slice())
        .writeTo(answers);
  }

  private boolean isLate(WriteMessage.Frame frame) {
    return keepsDeadlines && clock.hasPassed(frame.deadline());
  }

  private void reply(
      Address to, int slot, long generation, Slice done, List<WriteMessage.Notice> notices) {
    long clockNanos = clock.nowNanos();
    channel.send(
        to,
        new WriteMessage.Reply(
            slot,
            generation,
            done,
            Stream.concat(news.stream(), notices.stream()).toList(),
            room,
            clockNanos,
            periods,
            true,
            true,
            List.of(),
            context.loop().wallMillis() - behindMillis,
            Slice.of(answers.toArray())));
    answers.reset();
    news.clear();
  }

  private WriteMessage.Notice whoLeads(int id) {
    Region region = regions.get(id);
    return region.opening
        ? new WriteMessage.Wait(id)
        : new WriteMessage.Leader(id, region.epoch, "", region.leader);
  }

  /** Returns false if the part is new, and builds on numbers that the region lacks. */
  private static boolean apply(Region region, long cut, SentPart part) {
    if (cut <= region.mark) {
      return true;
    }
    if (part.known() > 0 && part.numbering() != region.epoch) {
      return false;
    }
    region.mark = cut;
    part.definitions().forEach(region::numberOf);
    for (SentPart.Row row : part.rows()) {
      region.timestamps.add(Rig.numberOf(row.nanos()));
      region.keys.add(
          row.key() < part.known()
              ? region.texts.get(row.key())
              : part.definitions().get(row.key() - part.known()));
    }
    return true;
  }
}
