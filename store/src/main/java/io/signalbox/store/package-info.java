/**
 * The built-in store. A {@link StoreNode} is one node, a {@link StoreClient} is the contract's end,
 * and a {@link StoreOperator} asks how the nodes stand. docs/store.md has an order to read them in.
 */
package io.signalbox.store;
