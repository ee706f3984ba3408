package dev.anabranch.server.api.rest;

import com.google.api.AnnotationsProto;
import com.google.api.HttpRule;
import com.google.common.base.Splitter;
import com.google.protobuf.Message;
import io.grpc.MethodDescriptor;
import io.grpc.protobuf.ProtoMethodDescriptorSupplier;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One {@code google.api.http} rule of a gRPC method.
 *
 * @param template a path whose segments are literals, or field paths in braces
 * @param hasBody true if the body has the fields that the path omits, and false if the query does
 */
record HttpBinding(
    MethodDescriptor<Message, Message> method, String verb, String template, boolean hasBody) {
  private static final Splitter SEGMENTS = Splitter.on('/');

  @SuppressWarnings("unchecked") // Generated services have only protobuf messages.
  static Stream<HttpBinding> listBindings(MethodDescriptor<?, ?> method) {
    var schema =
        (ProtoMethodDescriptorSupplier) Objects.requireNonNull(method.getSchemaDescriptor());
    HttpRule rule = schema.getMethodDescriptor().getOptions().getExtension(AnnotationsProto.http);
    return Stream.concat(Stream.of(rule), rule.getAdditionalBindingsList().stream())
        .filter(each -> each.getPatternCase() != HttpRule.PatternCase.PATTERN_NOT_SET)
        .map(
            each -> {
              var field =
                  HttpRule.getDescriptor().findFieldByNumber(each.getPatternCase().getNumber());
              return new HttpBinding(
                  (MethodDescriptor<Message, Message>) method,
                  each.getPatternCase().name(),
                  (String) each.getField(field),
                  !each.getBody().isEmpty());
            });
  }

  static List<String> splitPath(String path) {
    return SEGMENTS.splitToList(path);
  }

  /** Returns the template up to its first variable. */
  String getLiteralPrefix() {
    int index = template.indexOf('{');
    return index < 0 ? template : template.substring(0, index);
  }

  /** Returns the variables' values by field path, or null if {@code segments} is another path. */
  @Nullable Map<String, String> matchPath(List<String> segments) {
    Map<String, String> values = new LinkedHashMap<>();
    int index = 0;
    for (String expected : SEGMENTS.split(template)) {
      if (index == segments.size()) {
        return null;
      }
      String actual = segments.get(index++);
      if (expected.startsWith("{")) {
        values.put(expected.substring(1, expected.length() - 1), actual);
      } else if (!expected.equals(actual)) {
        return null;
      }
    }
    return index == segments.size() ? values : null;
  }
}
