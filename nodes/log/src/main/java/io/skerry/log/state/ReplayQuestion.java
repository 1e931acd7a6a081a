package io.skerry.log.state;

import io.skerry.base.codec.StoredFormat;
import io.skerry.base.env.ObjectStore;
import io.skerry.base.format.Since;
import io.skerry.logclient.Baseline;
import io.skerry.logclient.Checkpoint;
import io.skerry.logclient.Origin;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * What a forced topic asks its operator: whether to replay unflushed entries over a manifest that
 * its log does not know. Only the operator can tell whether other disks have served meanwhile.
 *
 * <p>It goes through the object store, since no controller may be running. Earlier releases never
 * look for it, so it is stored at any format level. Calls that take a store block.
 *
 * @param epoch that of the {@link Baseline}
 */
@Since(4)
public record ReplayQuestion(int topic, long epoch, List<Region> regions) {
  private static final String PREFIX = "log/questions/";

  private static final StoredFormat<ReplayQuestion> FORMAT =
      StoredFormat.of("skerry-log-question", 1, ReplayQuestion.class);

  private static final StoredFormat<Answer> ANSWER_FORMAT =
      StoredFormat.of("skerry-log-answer", 1, Answer.class);

  /**
   * A region whose entries wait.
   *
   * @param logged the log's checkpoint, which those entries follow
   * @param stored the baseline's, from which the region will go on
   */
  public record Region(int id, Checkpoint logged, Checkpoint stored, long lastSequence) {
    /**
     * Whether the manifest makes up for a lost one with a finished delete, and the entries may be
     * from before that delete. A replay could then bring back its points, even in one history.
     */
    public boolean mayPrecedeDelete() {
      return stored.origin().filter(Origin::forced).map(Origin::deletedThrough).orElse(0L)
          > logged.origin().map(Origin::deletedThrough).orElse(0L);
    }
  }

  /**
   * It counts only for the very question that it repeats, so not for other disks.
   *
   * @param discarded the regions that go on without their entries. The others replay them
   */
  @Since(4)
  public record Answer(ReplayQuestion question, List<Integer> discarded) {}

  /** The questions that wait for an answer, by topic. */
  public static Map<Integer, ReplayQuestion> open(ObjectStore store) throws IOException {
    Map<Integer, ReplayQuestion> open = new TreeMap<>();
    for (byte[] bytes : store.getAll(store.list(PREFIX)).values()) {
      ReplayQuestion question = FORMAT.decode(bytes);
      if (question.epoch == Baseline.load(store, question.topic).epoch()
          && question.storedAnswer(store).isEmpty()) {
        open.put(question.topic, question);
      }
    }
    return open;
  }

  public List<Integer> regionIds() {
    return regions.stream().map(Region::id).toList();
  }

  /** Returns the answer if there is one, and otherwise stores the question. */
  public Optional<Answer> ask(ObjectStore store) throws IOException {
    Optional<Answer> answer = storedAnswer(store);
    if (answer.isEmpty()) {
      store.put(PREFIX + topic, FORMAT.encode(this));
    }
    return answer;
  }

  public void answer(ObjectStore store, List<Integer> discarded) throws IOException {
    store.put(answerKey(), ANSWER_FORMAT.encode(new Answer(this, discarded)));
  }

  private Optional<Answer> storedAnswer(ObjectStore store) throws IOException {
    return store.get(answerKey()).map(ANSWER_FORMAT::decode).filter(it -> equals(it.question));
  }

  private String answerKey() {
    return "log/answers/" + topic;
  }
}
