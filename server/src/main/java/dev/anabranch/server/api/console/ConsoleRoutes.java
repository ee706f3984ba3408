package dev.anabranch.server.api.console;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import com.google.rpc.Code;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.console.ConsoleCall;
import dev.anabranch.server.api.http.HttpCall;
import dev.anabranch.server.api.http.HttpListener;
import dev.anabranch.server.api.http.HttpReply;
import dev.anabranch.server.api.rest.RequestDecoder;
import dev.anabranch.server.api.rest.ResponseEncoder;
import dev.anabranch.server.api.security.Principal;
import dev.anabranch.server.api.security.Role;
import dev.anabranch.server.config.NodeConfig;
import dev.anabranch.server.namespace.FailoverVersions;
import io.grpc.MethodDescriptor;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Serves the console's files, and {@code POST /api/SITE/METHOD} with protobuf's JSON form. */
public final class ConsoleRoutes {
  private static final Pattern FILE_PATH =
      Pattern.compile("/(?:console/([a-z-]+\\.(js|css|svg)))?");
  private static final Pattern API_PATH = Pattern.compile("/api/([\\w-]+)/(\\w+)");
  private static final Pattern NODES_PATH = Pattern.compile("/api/nodes/([\\w-]+)");
  private static final String JSON_TYPE = "application/json";

  private ConsoleRoutes() {}

  public static void addRoutes(HttpListener listener, ConsoleGateway gateway, NodeConfig config) {
    listener.addRoute("GET", "/", call -> completedFuture(serveFile(call)));
    listener.addRoute("GET", "/api/deployment", _ -> completedFuture(describeDeployment(config)));
    listener.addRoute("GET", "/api/nodes/", call -> probeNodes(gateway, call));
    listener.addRoute("POST", "/api/", call -> serveApiCall(gateway, call));
  }

  private static HttpReply serveFile(HttpCall call) {
    Matcher path = matchPath(FILE_PATH, call);
    String name = Objects.requireNonNullElse(path.group(1), "index.html");
    String contentType =
        switch (Objects.requireNonNullElse(path.group(2), "html")) {
          case "js" -> "text/javascript";
          case "css" -> "text/css";
          case "svg" -> "image/svg+xml";
          default -> "text/html";
        };
    try (InputStream file = ConsoleRoutes.class.getResourceAsStream(name)) {
      if (file == null) {
        throw new ApiException(Code.NOT_FOUND, "the console has no file " + name);
      }
      return new HttpReply(200, contentType + "; charset=utf-8", ByteString.readFrom(file));
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read " + name + " from the class path", e);
    }
  }

  private static HttpReply describeDeployment(NodeConfig config) {
    Deployment deployment =
        new Deployment(
            config.deployment(),
            config.site(),
            config.node(),
            config.getSiteNames(),
            FailoverVersions.INCREMENT);
    return createJsonReply(deployment);
  }

  private static CompletableFuture<HttpReply> probeNodes(ConsoleGateway gateway, HttpCall call) {
    call.getPrincipal().checkRole(Principal.ALL_NAMESPACES, Role.READER);
    return gateway
        .probeNodes(matchPath(NODES_PATH, call).group(1))
        .thenApply(ConsoleRoutes::createJsonReply);
  }

  private static HttpReply createJsonReply(Object value) {
    try {
      return new HttpReply(
          200, JSON_TYPE, ByteString.copyFrom(new ObjectMapper().writeValueAsBytes(value)));
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static CompletableFuture<HttpReply> serveApiCall(ConsoleGateway gateway, HttpCall call) {
    Matcher path = matchPath(API_PATH, call);
    MethodDescriptor<Message, Message> method = ConsoleGateway.getMethod(path.group(2));
    call.getPrincipal().checkMethod(method, /* namespace= */ "");
    return call.decodeBody(
            body ->
                ConsoleCall.newBuilder()
                    .setMethod(path.group(2))
                    .setRequest(RequestDecoder.decodeBody(method, body).toByteString())
                    .setAuthorization(call.getHeaders().authorization())
                    .build())
        .thenCompose(consoleCall -> gateway.callSite(path.group(1), consoleCall))
        .thenCompose(
            response ->
                call.encodeResponse(
                    response.getValue(),
                    bytes ->
                        ResponseEncoder.encodeWithDefaults(
                            method.parseResponse(bytes.newInput()))));
  }

  private static Matcher matchPath(Pattern pattern, HttpCall call) {
    Matcher matcher = pattern.matcher(call.getTarget().getPath());
    if (!matcher.matches()) {
      throw new ApiException(Code.NOT_FOUND, "no route for " + call.getTarget().getPath());
    }
    return matcher;
  }

  private record Deployment(
      String name, String site, String node, List<String> sites, int versionIncrement) {}
}
