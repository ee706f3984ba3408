package dev.anabranch.server.api.visibility;

import com.google.common.collect.ImmutableSortedSet;
import com.google.protobuf.ByteString;
import dev.anabranch.protocol.UnknownKinds;
import dev.anabranch.protocol.visibility.Filter;
import dev.anabranch.protocol.visibility.TermRange;
import dev.anabranch.server.namespace.attribute.AttributeValues;
import dev.anabranch.server.namespace.attribute.Terms;
import io.temporal.api.workflow.v1.WorkflowExecutionInfo;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.stream.Collectors;

/**
 * Evaluates filters on one run. It decodes each attribute once, however many comparisons name it.
 */
final class RunMatcher {
  private final WorkflowExecutionInfo info;
  private final Map<String, NavigableSet<ByteString>> termsByAttribute = new HashMap<>();
  private final Map<String, String> textsByAttribute = new HashMap<>();

  RunMatcher(WorkflowExecutionInfo info) {
    this.info = info;
  }

  boolean matchesFilter(Filter filter) {
    return switch (filter.getKindCase()) {
      case ALL_OF -> filter.getAllOf().getFiltersList().stream().allMatch(this::matchesFilter);
      case ANY_OF -> filter.getAnyOf().getFiltersList().stream().anyMatch(this::matchesFilter);
      case NEGATION -> !matchesFilter(filter.getNegation());
      case RANGE -> hasTermIn(filter.getRange());
      case TEXT ->
          filter.getText().getPhrasesList().stream()
              .anyMatch(getText(filter.getText().getAttribute())::contains);
      case KIND_NOT_SET -> {
        UnknownKinds.checkKindAbsent(filter);
        yield true;
      }
    };
  }

  private boolean hasTermIn(TermRange range) {
    ByteString firstTerm =
        termsByAttribute
            .computeIfAbsent(
                range.getAttribute(),
                attribute ->
                    ImmutableSortedSet.copyOf(
                        Terms.ORDER, AttributeValues.listTerms(info, attribute)))
            .ceiling(range.getStart());
    return firstTerm != null && Terms.ORDER.compare(firstTerm, range.getEnd()) < 0;
  }

  private String getText(String attribute) {
    return textsByAttribute.computeIfAbsent(
        attribute,
        _ ->
            AttributeValues.listElements(info, attribute).stream()
                .map(value -> Phrases.createPhrase(value.asText()))
                .collect(Collectors.joining()));
  }
}
