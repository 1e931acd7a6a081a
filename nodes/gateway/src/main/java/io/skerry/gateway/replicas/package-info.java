/** Stores one replica of each HA pair at a time. */
@NullMarked
package io.skerry.gateway.replicas;

import org.jspecify.annotations.NullMarked;
