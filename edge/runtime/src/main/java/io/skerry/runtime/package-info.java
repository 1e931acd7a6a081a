/** The real environment: event loops, sockets, files and object stores. */
@NullMarked
package io.skerry.runtime;

import org.jspecify.annotations.NullMarked;
