/**
 * A client's insides. Each question is a {@link Call}, which the {@link Dispatcher} sends on a
 * {@code Connection} to the node that {@code Nodes} thinks best, when the {@code Pacer} says so.
 */
package io.signalbox.store.client;
