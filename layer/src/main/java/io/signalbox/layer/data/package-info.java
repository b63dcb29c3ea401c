/**
 * What the layer keeps in the store. {@link io.signalbox.layer.data.Keyspace} names every key. Each
 * table turns its values into mutations, and offers {@link io.signalbox.layer.data.Part}s to read
 * them back through a {@link io.signalbox.layer.data.Snapshot}.
 */
package io.signalbox.layer.data;
