/** What a topic does for its clients: appends, receipts, confirmations, replays and notices. */
@NullMarked
package io.skerry.log.service;

import org.jspecify.annotations.NullMarked;
