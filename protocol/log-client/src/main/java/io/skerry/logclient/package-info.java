/** How other nodes use the log: its messages, and a client that drives them to an answer. */
@NullMarked
package io.skerry.logclient;

import org.jspecify.annotations.NullMarked;
