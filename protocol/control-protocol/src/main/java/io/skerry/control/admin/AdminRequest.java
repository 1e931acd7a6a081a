package io.skerry.control.admin;

import io.skerry.base.cluster.Setting;
import io.skerry.base.codec.Tag;
import io.skerry.base.format.Since;
import io.skerry.series.retention.AuditLine;
import io.skerry.series.retention.Deletes;
import io.skerry.series.retention.Deletion;
import io.skerry.series.retention.RetentionChange;
import io.skerry.series.retention.RollupHolds;
import io.skerry.series.retention.Selector;
import java.util.List;
import java.util.regex.Pattern;

/** Something an operator asks for. */
public sealed interface AdminRequest {
  /** What a request can change. A change that came late could undo a later one. */
  enum Effect {
    NONE,
    /** The controller's state in the log. */
    PLACEMENT,
    /** The cluster's settings in the object store. */
    SETTINGS
  }

  default Effect effect() {
    return switch (this) {
      case ListRegions _, ListNodes _, ListTopics _, ListMoves _, ListProblems _ -> Effect.NONE;
      case ListDeletes _, FlushAll _ -> Effect.NONE;
      case Move _, Drain _, Undrain _, Forget _ -> Effect.PLACEMENT;
      case Split _, Configure _, Unset _, Delete _, AuditDelete _, Purge _ -> Effect.SETTINGS;
      case HoldRollups _ -> Effect.SETTINGS;
      case ChangeRetention change -> change.dryRun() ? Effect.NONE : Effect.SETTINGS;
    };
  }

  /** Gets {@link AdminReply.Regions}. */
  @Tag(1)
  record ListRegions() implements AdminRequest {}

  /** Gets {@link AdminReply.Nodes}. */
  @Tag(2)
  record ListNodes() implements AdminRequest {}

  /** Gets {@link AdminReply.Topics}. */
  @Tag(3)
  record ListTopics() implements AdminRequest {}

  /** Gets {@link AdminReply.Moves}. */
  @Tag(4)
  record ListMoves() implements AdminRequest {}

  /** Gets {@link AdminReply.Problems}. */
  @Tag(50)
  record ListProblems() implements AdminRequest {}

  /**
   * Gets {@link AdminReply.Moved} once the node leads the region. With an empty name, the
   * controller chooses the node.
   */
  @Tag(5)
  record Move(int region, String to) implements AdminRequest {}

  /** Gets {@link AdminReply.Split} once two new regions have taken its place. */
  @Tag(60)
  record Split(int region) implements AdminRequest {}

  /** Gets {@link AdminReply.Done} once the node holds no region or replica. */
  @Tag(6)
  record Drain(String node) implements AdminRequest {}

  /** Gets {@link AdminReply.Done} once the node may be given work again. */
  @Tag(7)
  record Undrain(String node) implements AdminRequest {}

  /**
   * Gets {@link AdminReply.Done} once everything acknowledged so far is in files.
   *
   * @param listManifests asks for {@link AdminReply.Flushed} in its place
   */
  @Tag(8)
  record FlushAll(boolean listManifests) implements AdminRequest {
    public FlushAll() {
      this(false);
    }
  }

  /** Gets {@link AdminReply.Done} once a node that is down and empty is no longer listed. */
  @Tag(9)
  record Forget(String node) implements AdminRequest {}

  /** Gets {@link AdminReply.Done} once a setting is stored and every live node has it. */
  @Tag(30)
  record Configure(String name, byte[] value) implements AdminRequest {
    public static <T> Configure of(Setting<T> setting, T value) {
      return new Configure(setting.name(), setting.codec().encode(value));
    }
  }

  /** Removes a setting, and its name with it. */
  @Tag(36)
  @Since(6)
  record Unset(String name) implements AdminRequest {}

  /** Gets {@link AdminReply.Done}. The caller draws the id. See {@link RollupHolds}. */
  @Tag(37)
  @Since(6)
  record HoldRollups(long id, Step step) implements AdminRequest {
    public enum Step {
      BEGIN,
      /** The same as {@link #BEGIN}, for another cluster's buckets. */
      BEGIN_IMPORT,
      RENEW,
      END
    }
  }

  /**
   * Gets {@link AdminReply.RetentionState}.
   *
   * @param confirmed whether the change may remove points
   */
  @Tag(31)
  record ChangeRetention(RetentionChange change, boolean confirmed, boolean dryRun)
      implements AdminRequest {}

  /**
   * Gets {@link AdminReply.Done} once the delete is durable and no read shows its points. One
   * without a key does not run if another has had its selectors and bounds. It then gets {@link
   * AdminReply.Failed.Kind#CONFLICT}, once no read shows that one's points.
   *
   * @param requestKey the same for each copy of a request that its client gave an id; otherwise 0
   * @param doubtful only for the audit: see {@link AuditLine.Masked}
   * @param follows zero, or the id of a delete. This one then gets the same conflict unless that is
   *     the latest with its selectors and bounds
   * @param db that to which its client's token is confined, or empty
   */
  @Tag(32)
  record Delete(
      Deletion deletion,
      Deletes.Reach reach,
      long requestKey,
      List<Selector> doubtful,
      long follows,
      String db)
      implements AdminRequest {
    /** A client's id of this form, with a delete's id at its end, sets {@link #follows}. */
    public static final String FOLLOWS_PREFIX = "follows:";

    public static final Pattern FOLLOWS = Pattern.compile(FOLLOWS_PREFIX + "([0-9]{1,18})");

    public Delete(Deletion deletion, Deletes.Reach reach, long requestKey) {
      this(deletion, reach, requestKey, List.of(), 0, "");
    }

    public Delete(Deletion deletion, Deletes.Reach reach) {
      this(deletion, reach, 0);
    }
  }

  /**
   * Gives a delete that found nothing to take its line in the audit, since a backup may hold what
   * it selects. It takes no point. Gets {@link AdminReply.Done}.
   */
  @Tag(35)
  record AuditDelete(Delete delete) implements AdminRequest {}

  /** Gets {@link AdminReply.Done} once the store holds nothing of the deletes so far. */
  @Tag(33)
  record Purge() implements AdminRequest {}

  /** Gets {@link AdminReply.DeleteList}. */
  @Tag(34)
  record ListDeletes() implements AdminRequest {}
}
