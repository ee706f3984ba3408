package dev.anabranch.server.api.http;

import com.google.protobuf.ByteString;

/** The response of an HTTP route. */
public record HttpReply(int status, String contentType, ByteString body) {
  public static HttpReply createText(int status, String text) {
    return new HttpReply(status, "text/plain; charset=utf-8", ByteString.copyFromUtf8(text + "\n"));
  }
}
