/**
 * The layer's two ways to the store, and so its only retry loops: {@link
 * io.signalbox.layer.access.Reader} and {@link io.signalbox.layer.access.Committer}.
 */
package io.signalbox.layer.access;
