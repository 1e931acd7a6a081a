package io.skerry.control.wire;

import java.util.List;

/**
 * One replica's view of its topic.
 *
 * @param voters the node ids in the latest committed configuration
 * @param learners nodes that are being sent the log but do not vote
 * @param inSync from a leader, the voters that have recovered and keep up, itself included
 * @param pinnedBy the regions whose unflushed entries keep the log from trimming, worst first
 * @param waiting why this replica cannot take part yet; empty if it does
 * @param serving whether it leads and takes requests, which a leader with a doubtful log does not
 * @param leaving nodes that this configuration leaves out and the object store's does not yet. They
 *     are members again if the change is called off.
 * @param silent from a leader, the learners that do not answer it
 */
public record TopicStatus(
    int topic,
    long term,
    boolean leader,
    List<String> voters,
    List<String> learners,
    List<String> inSync,
    long retainedBytes,
    List<Integer> pinnedBy,
    String waiting,
    boolean serving,
    List<String> leaving,
    List<String> silent) {}
