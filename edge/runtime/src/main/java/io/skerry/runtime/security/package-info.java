/** Client tokens, the cluster secret and TLS. */
@NullMarked
package io.skerry.runtime.security;

import org.jspecify.annotations.NullMarked;
