/** What gateways and storage nodes say to each other about reads. */
@NullMarked
package io.skerry.query.protocol;

import org.jspecify.annotations.NullMarked;
