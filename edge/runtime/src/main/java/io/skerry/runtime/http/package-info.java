/** A small HTTP/1.1 server on Netty, with bounded memory for every connection. */
@NullMarked
package io.skerry.runtime.http;

import org.jspecify.annotations.NullMarked;
