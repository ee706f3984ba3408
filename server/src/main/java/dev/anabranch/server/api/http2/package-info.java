/**
 * The server side of HTTP/2, on Netty's frame reader, frame writer and HPACK. It has the stream
 * states and flow control of RFC 9113, without priorities or push. See journal/grpc-server.md.
 */
@NullMarked
package dev.anabranch.server.api.http2;

import org.jspecify.annotations.NullMarked;
