/** Messages between nodes over TCP, carried by the node's own loop. */
@NullMarked
package io.skerry.runtime.net;

import org.jspecify.annotations.NullMarked;
