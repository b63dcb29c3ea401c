/**
 * The load generator's loops and plain sockets on Linux. A request finds its connection out of the
 * processor's cache, so it costs as much as the objects that it touches, and Netty's channel has
 * dozens. See journal/decisions/testing/a-cheaper-generator.md. TLS and other systems use the
 * nodes' own runtime.
 */
package io.signalbox.bench.net;
