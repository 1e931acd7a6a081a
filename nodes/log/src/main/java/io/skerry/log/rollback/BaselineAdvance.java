package io.skerry.log.rollback;

import io.skerry.base.cluster.NodeContext;
import io.skerry.base.env.Loop;
import io.skerry.log.raft.Replica;
import io.skerry.log.state.Command;
import io.skerry.log.state.HighWaterMark;
import io.skerry.log.state.ReplayQuestion;
import io.skerry.log.state.TopicState;
import io.skerry.logclient.Waiver;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Prepares a leader's move to a baseline, after which the topic takes new entries. It has any
 * {@link ReplayQuestion} answered, and then stores the {@link Waiver}.
 */
final class BaselineAdvance {
  private static final Logger LOG = LoggerFactory.getLogger(BaselineAdvance.class);
  private static final Duration POLL = Duration.ofSeconds(1);
  private static final int POLLS_PER_COMPLAINT = 10;

  private final Replica replica;
  private ReplayQuestion.@Nullable Answer answer;
  private Command.@Nullable Advance waived;
  private String complaint = "";
  private int polls;
  private boolean busy;

  BaselineAdvance(Replica replica) {
    this.replica = replica;
  }

  /** The command once it may be proposed. Until then, each call works toward that. */
  Optional<Command.Advance> prepare(HighWaterMark mark, TopicState state) {
    ReplayQuestion question = mark.question(state);
    List<Integer> discarded = List.of();
    if (answer != null && answer.question().equals(question)) {
      discarded = answer.discarded();
    } else if (!question.regions().isEmpty()) {
      inStore(() -> question.ask(context().store()), found -> onAsked(question, found));
      return Optional.empty();
    }
    complaint = "";
    Command.Advance advance = mark.advance(state, discarded);
    List<Waiver.Region> unflushed = new ArrayList<>();
    for (Command.Advance.Region region : advance.regions()) {
      long last = state.region(region.id()).nextSequence() - 1;
      if (last > region.checkpoint().sequence()) {
        unflushed.add(new Waiver.Region(region.id(), last));
      }
    }
    if (unflushed.isEmpty() || advance.equals(waived)) {
      return Optional.of(advance);
    }
    inStore(
        () -> new Waiver(unflushed).store(context().store(), question.topic(), advance.epoch()),
        _ -> {
          waived = advance;
          busy = false;
        });
    return Optional.empty();
  }

  /** What the operator must do, once the question is in the store; otherwise empty. */
  String complaint() {
    return complaint;
  }

  private void onAsked(ReplayQuestion question, Optional<ReplayQuestion.Answer> found) {
    answer = found.orElse(null);
    if (answer != null) {
      busy = false;
      return;
    }
    complaint =
        "the unflushed writes of regions %s wait to be replayed or exported. %s"
            .formatted(question.regionIds(), RollbackGuard.DECIDE);
    if (polls++ % POLLS_PER_COMPLAINT == 0) {
      LOG.error("topic {} serves nothing: {}", question.topic(), complaint);
    }
    context().loop().after(POLL, () -> busy = false);
  }

  private <T> void inStore(Callable<T> job, Consumer<T> onDone) {
    if (!busy) {
      busy = true;
      context().loop().offload(Loop.Pool.IO, job, onDone, this::onFailure);
    }
  }

  private void onFailure(Exception failure) {
    LOG.warn("topic {} cannot move to its baseline: {}", replica.log().topic(), failure.toString());
    context().loop().after(POLL, () -> busy = false);
  }

  private NodeContext context() {
    return replica.host().context();
  }
}
