package dev.anabranch.server.api.job;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import com.google.protobuf.util.Timestamps;
import dev.anabranch.server.api.frontend.CallContext;
import dev.anabranch.server.api.visibility.ChainLister;
import io.temporal.api.workflow.v1.WorkflowExecutionInfo;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/** Lists jobs in pages by their ID, which stays when a job's run is replaced. Thread-safe. */
public record JobLister(ServerCalls calls, ChainLister lister) {
  /** Returns the jobs that match {@code query}. Within a page, the newest run is first. */
  public CompletableFuture<Page> listJobs(
      String namespace, String query, int pageSize, ByteString pageToken) {
    var selection = new ChainLister.Selection(namespace, query, /* cutoffMillis= */ 0);
    int limit = ChainLister.limitPageSize(pageSize);
    return calls.runList(context -> readPage(selection, limit, pageToken, context));
  }

  /** An empty page would end the iteration of some SDKs. */
  private CompletableFuture<Page> readPage(
      ChainLister.Selection selection, int pageSize, ByteString pageToken, CallContext context) {
    return lister
        .listPage(selection, pageSize, pageToken, context)
        .thenCompose(
            page -> {
              List<Job> jobs =
                  page.runs().stream()
                      .sorted(
                          Comparator.comparing(
                              WorkflowExecutionInfo::getStartTime,
                              Timestamps.comparator().reversed()))
                      .map(run -> Job.findInMemo(run.getMemo()))
                      .filter(Objects::nonNull)
                      .toList();
              return jobs.isEmpty() && !page.nextPageToken().isEmpty()
                  ? readPage(selection, pageSize, page.nextPageToken(), context)
                  : completedFuture(new Page(jobs, page.nextPageToken()));
            });
  }

  /** {@code nextPageToken} is empty on the last page. */
  public record Page(List<Job> jobs, ByteString nextPageToken) {}
}
