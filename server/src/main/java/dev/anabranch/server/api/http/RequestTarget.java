package dev.anabranch.server.api.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableListMultimap;
import dev.anabranch.engine.state.Errors;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Pattern;

/**
 * The decoded path and query of a request.
 *
 * @param segments the parts of the path between its unescaped slashes
 */
public record RequestTarget(
    ImmutableList<String> segments, ImmutableListMultimap<String, String> query) {
  private static final Pattern ORIGIN = Pattern.compile("^https?://[^/?]*");
  private static final int MAX_PART_COUNT = 200;

  /** Each character of {@code uri} is one byte. Throws {@code INVALID_ARGUMENT}. */
  static RequestTarget parseTarget(String uri) {
    List<String> parts = Splitter.on('?').limit(2).splitToList(uri);
    var segments =
        splitText(ORIGIN.matcher(parts.getFirst()).replaceFirst(""), '/').stream()
            .map(RequestTarget::decodeText)
            .collect(ImmutableList.toImmutableList());
    var query = ImmutableListMultimap.<String, String>builder();
    // A plus sign is a space only in a query.
    for (String parameter : splitText(parts.size() == 1 ? "" : parts.getLast(), '&')) {
      List<String> pair = Splitter.on('=').limit(2).splitToList(parameter.replace('+', ' '));
      if (!parameter.isEmpty()) {
        query.put(decodeText(pair.getFirst()), pair.size() == 1 ? "" : decodeText(pair.getLast()));
      }
    }
    return new RequestTarget(segments, query.build());
  }

  public String getPath() {
    return String.join("/", segments);
  }

  /** Returns the segment after {@code namespaces}, or an empty string. */
  String getNamespace() {
    int index = segments.indexOf("namespaces") + 1;
    return index > 0 && index < segments.size() ? segments.get(index) : "";
  }

  private static List<String> splitText(String text, char separator) {
    List<String> parts = Splitter.on(separator).limit(MAX_PART_COUNT + 1).splitToList(text);
    if (parts.size() > MAX_PART_COUNT) {
      throw Errors.createInvalidArgument(
          "The URL has more than %d path segments or query parameters.", MAX_PART_COUNT);
    }
    return parts;
  }

  /** The JDK's decoder replaces invalid bytes, which would make two IDs equal. */
  private static String decodeText(String text) {
    ByteBuffer bytes = ByteBuffer.allocate(text.length());
    try {
      int index = 0;
      while (index < text.length()) {
        boolean isEscape = text.charAt(index) == '%';
        bytes.put(
            (byte)
                (isEscape
                    ? HexFormat.fromHexDigits(text, index + 1, index + 3)
                    : text.charAt(index)));
        index += isEscape ? 3 : 1;
      }
      return UTF_8.newDecoder().decode(bytes.flip()).toString();
    } catch (CharacterCodingException | IllegalArgumentException | IndexOutOfBoundsException _) {
      throw Errors.createInvalidArgument("The URL is not percent-encoded UTF-8 at '%s'.", text);
    }
  }
}
