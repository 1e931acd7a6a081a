/** One replica of one topic: recovery, elections, replication and membership. */
@NullMarked
package io.skerry.log.raft;

import org.jspecify.annotations.NullMarked;
