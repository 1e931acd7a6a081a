/** What a topic replicates, and the rules by which it judges each record. */
@NullMarked
package io.skerry.log.state;

import org.jspecify.annotations.NullMarked;
