package dev.anabranch.systemtest.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.read.ListAppender;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import com.nimbusds.jose.JOSEException;
import com.nimbusds.jwt.PlainJWT;
import dev.anabranch.protocol.admin.AdminServiceGrpc;
import dev.anabranch.protocol.admin.ListReadableNamespacesRequest;
import dev.anabranch.protocol.admin.UpdateTaskQueueRequest;
import dev.anabranch.protocol.backup.BackupServiceGrpc;
import dev.anabranch.protocol.node.ListNodesRequest;
import dev.anabranch.protocol.node.NodeRequest;
import dev.anabranch.protocol.node.NodeServiceGrpc;
import dev.anabranch.server.api.security.AuditLog;
import dev.anabranch.testkit.cluster.Polling;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientInterceptors;
import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.TlsChannelCredentials;
import io.grpc.stub.ClientCalls;
import io.grpc.stub.MetadataUtils;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.temporal.api.operatorservice.v1.OperatorServiceGrpc;
import io.temporal.api.workflowservice.v1.DescribeNamespaceRequest;
import io.temporal.api.workflowservice.v1.RespondWorkflowTaskCompletedRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.slf4j.LoggerFactory;

/** Presents good and bad credentials to every gRPC method and HTTP route of a real listener. */
final class ClientAccessIT {
  private static final Logger AUDIT_LOGGER = (Logger) LoggerFactory.getLogger(AuditLog.LOGGER_NAME);
  private static final List<MethodDescriptor<?, ?>> ALL_METHODS =
      Stream.of(
              WorkflowServiceGrpc.getServiceDescriptor(),
              OperatorServiceGrpc.getServiceDescriptor(),
              AdminServiceGrpc.getServiceDescriptor(),
              NodeServiceGrpc.getServiceDescriptor(),
              BackupServiceGrpc.getServiceDescriptor())
          .flatMap(service -> service.getMethods().stream())
          .toList();

  private static SecureSite site;
  private static ManagedChannel channel;

  @BeforeAll
  static void startSite(@TempDir Path directory) throws Exception {
    site = new SecureSite(directory);
    channel =
        Grpc.newChannelBuilderForAddress(
                "127.0.0.1",
                site.server.getClientPort(),
                TlsChannelCredentials.newBuilder().trustManager(site.getCaFile().toFile()).build())
            .build();
  }

  @AfterAll
  static void stopSite() throws IOException {
    channel.shutdownNow();
    site.close();
  }

  static Stream<String> listInvalidCredentials() throws JOSEException {
    return Stream.of(
        "",
        "unknown",
        "expired",
        "not.a.token",
        SecureSite.signToken(
            SecureSite.createClaims("*:admin")
                .expirationTime(Date.from(Instant.now().minusSeconds(1))),
            site.signingKey),
        SecureSite.signToken(
            SecureSite.createClaims("*:admin").expirationTime(null), site.signingKey),
        SecureSite.signToken(SecureSite.createClaims("*:admin").issuer("other"), site.signingKey),
        SecureSite.signToken(SecureSite.createClaims("*:admin").audience("other"), site.signingKey),
        SecureSite.signToken(SecureSite.createClaims("*:admin"), SecureSite.createSigningKey()),
        new PlainJWT(SecureSite.createClaims("*:admin").build()).serialize());
  }

  @ParameterizedTest
  @MethodSource("listInvalidCredentials")
  void everyEndpointRefusesAnInvalidCredential(String credential) throws Exception {
    assertThat(ALL_METHODS)
        .allSatisfy(
            method ->
                assertThat(callMethod(method, credential)).isEqualTo(Status.Code.UNAUTHENTICATED));
    assertThat(getHttpStatus("/metrics", credential)).isEqualTo(401);
  }

  @Test
  void anotherNamespacesCredentialOpensOnlyTheConnectionMethods() throws Exception {
    String token = SecureSite.signToken(SecureSite.createClaims("other:admin"), site.signingKey);
    for (String credential : List.of("other-owner", token)) {
      assertThat(listAdmittedMethods(credential))
          .containsExactlyInAnyOrder("GetSystemInfo", "GetClusterInfo", "ListReadableNamespaces");
      assertThat(getHttpStatus("/metrics", credential)).isEqualTo(403);
    }
  }

  @Test
  void aReaderCanOnlyRead() throws Exception {
    String token = SecureSite.signToken(SecureSite.createClaims("default:read"), site.signingKey);

    assertThat(listAdmittedMethods("reader"))
        .contains("GetWorkflowExecutionHistory", "DescribeNamespace", "QueryWorkflow", "ReadBranch")
        .doesNotContain("ListNamespaces", "ListNodes")
        .allMatch(name -> name.matches("(Get|Describe|List|Count|Scan|Query|Fetch|Read).*"))
        .isEqualTo(listAdmittedMethods(token));
  }

  @Test
  void readableNamespacesAreThoseOfTheCredential() {
    assertThat(listReadableNamespaces("other-owner")).containsExactly("other");
    assertThat(listReadableNamespaces("reader")).doesNotContain("other");
  }

  private static List<String> listReadableNamespaces(String credential) {
    return AdminServiceGrpc.newBlockingStub(attachCredential(channel, credential))
        .listReadableNamespaces(ListReadableNamespacesRequest.getDefaultInstance())
        .getStoredNamesList();
  }

  private static Channel attachCredential(ManagedChannel target, String credential) {
    Metadata headers = new Metadata();
    if (!credential.isEmpty()) {
      headers.put(
          Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER),
          "Bearer " + credential);
    }
    return ClientInterceptors.intercept(target, MetadataUtils.newAttachHeadersInterceptor(headers));
  }

  @Test
  void administrationNeedsTheAdminRoleInTheRightScope() {
    List<String> namespaceMethods =
        List.of(
            "UpdateNamespace",
            "FailoverNamespace",
            "DeleteNamespace",
            "AddSearchAttributes",
            "UpdateTaskQueue",
            "UpdateTaskQueueConfig");
    List<String> deploymentMethods =
        List.of(
            "RegisterNamespace",
            "CreateNamespace",
            "RetireSite",
            "DeclareSitesLost",
            "DrainNode",
            "RemoveNode",
            "OpenBackup",
            "DownloadBackupChunk");

    assertThat(listAdmittedMethods("writer"))
        .contains("StartWorkflowExecution", "PollActivityTaskQueue", "RespondWorkflowTaskCompleted")
        .doesNotContainAnyElementsOf(namespaceMethods)
        .doesNotContainAnyElementsOf(deploymentMethods);
    assertThat(listAdmittedMethods("owner"))
        .containsAll(namespaceMethods)
        .doesNotContainAnyElementsOf(deploymentMethods);
  }

  @Test
  void aWriterCannotReachAnotherNamespaceThroughACommandOrAnId() {
    RespondWorkflowTaskCompletedRequest.Builder completion =
        RespondWorkflowTaskCompletedRequest.newBuilder().setNamespace("default");
    completion
        .addCommandsBuilder()
        .getSignalExternalWorkflowExecutionCommandAttributesBuilder()
        .setNamespace("other");
    DescribeNamespaceRequest description =
        DescribeNamespaceRequest.newBuilder().setNamespace("default").setId("id").build();

    assertThat(
            callMethod(
                channel,
                WorkflowServiceGrpc.getRespondWorkflowTaskCompletedMethod(),
                completion.build(),
                "writer"))
        .isEqualTo(Status.Code.PERMISSION_DENIED);
    assertThat(
            callMethod(
                channel, WorkflowServiceGrpc.getDescribeNamespaceMethod(), description, "writer"))
        .isEqualTo(Status.Code.PERMISSION_DENIED);
  }

  @Test
  void metricsNeedACredentialButProbesDoNot() throws Exception {
    assertThat(getHttpStatus("/metrics", "monitor")).isEqualTo(200);
    assertThat(getHttpStatus("/health", "")).isEqualTo(200);
    assertThat(getHttpStatus("/ready", "")).isEqualTo(200);
  }

  @Test
  void httpApiChecksTheRolesOfGrpc() throws Exception {
    String path = "/api/v1/namespaces/default/workflow-count";

    assertThat(getHttpStatus(path, "")).isEqualTo(401);
    assertThat(getHttpStatus(path, "other-owner")).isEqualTo(403);
    assertThat(getHttpStatus("/api/v1/namespaces/other", "reader")).isEqualTo(403);
    assertThat(getHttpStatus("/api/v1/namespaces/other", "other-owner")).isEqualTo(200);
  }

  @Test
  void refusesAPlaintextClient() {
    ManagedChannel plaintext =
        Grpc.newChannelBuilderForAddress(
                "127.0.0.1", site.server.getClientPort(), InsecureChannelCredentials.create())
            .build();
    try {
      assertThat(
              callMethod(
                  plaintext,
                  NodeServiceGrpc.getListNodesMethod(),
                  ListNodesRequest.getDefaultInstance(),
                  "root"))
          .isEqualTo(Status.Code.UNAVAILABLE);
    } finally {
      plaintext.shutdownNow();
    }
  }

  @Test
  void auditsAnAdministrativeCallOnOneLine() {
    ListAppender<ILoggingEvent> records = captureAuditRecords();

    callMethod(
        channel,
        NodeServiceGrpc.getDrainNodeMethod(),
        NodeRequest.newBuilder().setName("a\nb").build(),
        "root");

    AUDIT_LOGGER.detachAppender(records);
    assertThat(records.list.getLast().getKeyValuePairs())
        .hasToString(
            "[principal=\"root\", method=\"anabranch.node.NodeService/DrainNode\", arguments=\"name=a?b\"]");
  }

  @Test
  void auditsWhichTaskQueueACallChanges() {
    ListAppender<ILoggingEvent> records = captureAuditRecords();
    var request = UpdateTaskQueueRequest.newBuilder().setNamespace("default");
    request.getUpdateBuilder().setTaskQueue("bookings");

    callMethod(channel, AdminServiceGrpc.getUpdateTaskQueueMethod(), request.build(), "owner");

    AUDIT_LOGGER.detachAppender(records);
    assertThat(records.list.getLast().getKeyValuePairs().getLast())
        .hasToString("arguments=\"namespace=default task_queue=bookings\"");
  }

  @Test
  void auditsARefusedHttpCallOnOneLine() throws Exception {
    ListAppender<ILoggingEvent> records = captureAuditRecords();

    // Other tests can have used up this second's records.
    Polling.waitUntil(
        "an audit record",
        Duration.ofMinutes(1),
        () ->
            assertDoesNotThrow(() -> getHttpStatus("/a%0Ab", "wrong")) == 401
                && !records.list.isEmpty());

    AUDIT_LOGGER.detachAppender(records);
    assertThat(records.list.getLast().getKeyValuePairs().getFirst())
        .hasToString("method=\"GET /a?b\"");
  }

  private static ListAppender<ILoggingEvent> captureAuditRecords() {
    ListAppender<ILoggingEvent> records = new ListAppender<>();
    records.start();
    AUDIT_LOGGER.setLevel(Level.INFO);
    AUDIT_LOGGER.addAppender(records);
    return records;
  }

  private static List<String> listAdmittedMethods(String credential) {
    return ALL_METHODS.stream()
        .filter(method -> callMethod(method, credential) != Status.Code.PERMISSION_DENIED)
        .map(MethodDescriptor::getBareMethodName)
        .toList();
  }

  /** Sends a request that is empty, except that it names the namespace {@code default}. */
  @SuppressWarnings("unchecked")
  private static Status.Code callMethod(MethodDescriptor<?, ?> method, String credential) {
    MethodDescriptor<Message, Message> typedMethod = (MethodDescriptor<Message, Message>) method;
    Message.Builder request = typedMethod.parseRequest(InputStream.nullInputStream()).toBuilder();
    FieldDescriptor namespace = request.getDescriptorForType().findFieldByName("namespace");
    if (namespace != null) {
      request.setField(namespace, "default");
    }
    return callMethod(channel, typedMethod, request.build(), credential);
  }

  private static <Q> Status.Code callMethod(
      ManagedChannel target, MethodDescriptor<Q, ?> method, Q request, String credential) {
    try {
      ClientCalls.blockingUnaryCall(
          attachCredential(target, credential),
          method,
          CallOptions.DEFAULT.withDeadlineAfter(Duration.ofSeconds(30)),
          request);
      return Status.Code.OK;
    } catch (StatusRuntimeException failure) {
      return failure.getStatus().getCode();
    }
  }

  private static int getHttpStatus(String path, String credential) throws Exception {
    JdkSslContext tls =
        (JdkSslContext)
            SslContextBuilder.forClient().trustManager(site.getCaFile().toFile()).build();
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create("https://127.0.0.1:" + site.server.getHttpPort() + path));
    if (!credential.isEmpty()) {
      request.header("Authorization", "Bearer " + credential);
    }
    try (HttpClient client = HttpClient.newBuilder().sslContext(tls.context()).build()) {
      return client.send(request.build(), HttpResponse.BodyHandlers.discarding()).statusCode();
    }
  }
}
