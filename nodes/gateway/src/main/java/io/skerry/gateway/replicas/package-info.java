/** HA pairs: senders that differ only in the replica label write copies of the same series. */
@NullMarked
package io.skerry.gateway.replicas;

import org.jspecify.annotations.NullMarked;
