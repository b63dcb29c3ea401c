/**
 * The layer's two ways to the store, and so its only retry loops: {@link Reader} and {@link
 * Committer}.
 */
package io.signalbox.layer.access;
