package io.skerry.log.service;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Slice;
import io.skerry.base.env.Address;
import io.skerry.log.state.TopicState;
import io.skerry.logclient.AppendRecords;
import io.skerry.logclient.CommitPoint;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** A leader's share of the clients' batches, from their arrival until they are judged. */
final class BatchedAppends {
  private static final int KEPT_BYTES = 256 << 10;

  /** The stretches that make up an entry, in order. */
  private record Proposal(long index, Slice records, List<Stretch> stretches) {}

  private final ArrayDeque<Proposal> proposals = new ArrayDeque<>();
  private ByteWriter gathered = new ByteWriter();
  private List<Stretch> stretches = new ArrayList<>();

  /** The size of what has been gathered and not yet proposed. */
  int bytes() {
    return gathered.size();
  }

  void gather(Stretch stretch, byte[] source, int offset) {
    stretch.batch().expect();
    stretches.add(stretch);
    gathered.write(source, offset, stretch.bytes());
  }

  /** Returns what has been gathered, which must become the entry of this index. */
  Slice propose(long index) {
    int size = gathered.size();
    boolean largeAndSnug = size > KEPT_BYTES && gathered.array().length - size < size / 8;
    Slice records = largeAndSnug ? gathered.slice() : Slice.of(gathered.toArray());
    proposals.add(new Proposal(index, records, stretches));
    startAfresh();
    return records;
  }

  void forEachClientUpTo(long index, Consumer<Address> action) {
    proposals.stream()
        .takeWhile(proposal -> proposal.index <= index)
        .flatMap(proposal -> proposal.stretches.stream())
        .forEach(stretch -> action.accept(stretch.batch().client()));
  }

  /** Has the clients of what has been gathered send it again, topic by topic. */
  void decline() {
    stretches.forEach(stretch -> stretch.batch().fail());
    startAfresh();
  }

  /** The same for all that is not yet committed. */
  void abandon() {
    proposals.forEach(proposal -> stretches.addAll(proposal.stretches));
    proposals.clear();
    decline();
  }

  private void startAfresh() {
    stretches = new ArrayList<>(stretches.size() * 5 / 4);
    gathered = gathered.array().length > KEPT_BYTES ? new ByteWriter(KEPT_BYTES) : gathered;
    gathered.reset();
  }

  /**
   * Takes the verdict on a committed entry, which may be none of these.
   *
   * @param shortOfRoom a topic whose disks are nearly full, or -1. Then no receipt is sent, since
   *     gateways must first hear from their storage nodes that they are to admit no more
   */
  void onApplied(CommitPoint point, Set<Integer> refused, TopicState state, int shortOfRoom) {
    if (proposals.isEmpty() || proposals.getFirst().index != point.index()) {
      return;
    }
    Proposal proposal = proposals.removeFirst();
    AppendRecords cursor = new AppendRecords();
    cursor.reset(proposal.records);
    int end = 0;
    for (Stretch stretch : proposal.stretches) {
      Clients.Outbox receipts = shortOfRoom < 0 ? stretch.receipts() : null;
      boolean stored = false;
      for (end += stretch.bytes(); cursor.end() < end && cursor.next(); ) {
        boolean wasRefused = !refused.isEmpty() && refused.contains(cursor.region());
        stored |= !wasRefused;
        if (wasRefused) {
          stretch.batch().refuse(cursor.region(), state.region(cursor.region()));
        } else if (receipts != null) {
          receipts.add(cursor.region(), stretch.cut());
        }
      }
      if (stored) {
        stretch.tell(point);
      }
      if (shortOfRoom >= 0) {
        stretch.batch().withholdReceipts(shortOfRoom);
      }
      stretch.batch().settle();
    }
  }
}
