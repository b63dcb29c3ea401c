/**
 * The built-in store. {@link StoreNode} is one node of it, {@link StoreClient} is how a server uses
 * it, and {@link StoreOperator} is how a command asks after it. store/builtin/README.md gives the
 * design.
 */
@NullMarked
package io.signalbox.store;

import org.jspecify.annotations.NullMarked;
