package io.skerry.log.state;

import io.skerry.base.bytes.Slice;
import io.skerry.base.codec.Tag;
import io.skerry.base.format.Since;
import io.skerry.logclient.AppendRecords;
import io.skerry.logclient.Baseline;
import io.skerry.logclient.Checkpoint;
import io.skerry.logclient.LogMessage;
import io.skerry.logclient.Owner;
import java.util.List;

/** What a log entry asks for. It is logged as it came, and judged when it is committed. */
public sealed interface Command {
  /** A new leader's first entry, whose commit also commits all that came before. */
  @Tag(1)
  record Noop() implements Command {}

  /** A command with {@link AppendRecords}. */
  interface Appends {
    Slice records();
  }

  /** Appends, any of which may be refused. */
  @Tag(2)
  record Records(Slice records) implements Command, Appends {}

  /**
   * Appends with zeros for the entry of each that will be refused. So the others are known to count
   * without the log before them.
   */
  @Tag(6)
  @Since(5)
  record JudgedRecords(Slice records) implements Command, Appends {}

  /** See {@link LogMessage.Claim}. */
  @Tag(3)
  record Claim(int region, long expectedEpoch, Owner owner) implements Command {}

  /** See {@link LogMessage.Publish}. */
  @Tag(4)
  record Publish(int region, long epoch, Checkpoint checkpoint) implements Command {}

  /** New members, in force on each replica from the moment it logs them. */
  @Tag(5)
  record Configure(Membership membership) implements Command {}

  /** Moves regions on to a {@link Baseline}: each takes the epoch and the given checkpoint. */
  @Tag(20)
  record Advance(long epoch, List<Region> regions) implements Command {
    public record Region(int id, Checkpoint checkpoint) {}
  }
}
