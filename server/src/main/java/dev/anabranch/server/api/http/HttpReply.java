package dev.anabranch.server.api.http;

import java.nio.charset.StandardCharsets;

/** The response of an HTTP route. */
public record HttpReply(int status, String contentType, byte[] body) {
  public static HttpReply createText(int status, String text) {
    return new HttpReply(
        status, "text/plain; charset=utf-8", (text + "\n").getBytes(StandardCharsets.UTF_8));
  }
}
