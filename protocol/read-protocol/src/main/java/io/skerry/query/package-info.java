/** Reads across a cluster: the protocol, the gateway's fan-out and the storage node's scans. */
@NullMarked
package io.skerry.query;

import org.jspecify.annotations.NullMarked;
