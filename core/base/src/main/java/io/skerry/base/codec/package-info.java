/** Binary coding of records, for messages and stored state. */
@NullMarked
package io.skerry.base.codec;

import org.jspecify.annotations.NullMarked;
