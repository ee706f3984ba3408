package dev.anabranch.server.api.console;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.util.JsonFormat;
import com.google.rpc.Code;
import dev.anabranch.engine.state.Errors;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.console.ConsoleCall;
import dev.anabranch.server.api.http.HttpCall;
import dev.anabranch.server.api.http.HttpListener;
import dev.anabranch.server.api.http.HttpReply;
import dev.anabranch.server.api.security.Principal;
import dev.anabranch.server.api.security.Role;
import dev.anabranch.server.config.NodeConfig;
import dev.anabranch.server.namespace.FailoverVersions;
import io.grpc.MethodDescriptor;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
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
    listener.addRoute("GET", "/", ConsoleRoutes::serveFile);
    listener.addRoute("GET", "/api/deployment", _ -> describeDeployment(config));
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
      return new HttpReply(200, contentType + "; charset=utf-8", file.readAllBytes());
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

  private static HttpReply probeNodes(ConsoleGateway gateway, HttpCall call) {
    call.principal().checkRole(Principal.ALL_NAMESPACES, Role.READER);
    return createJsonReply(gateway.probeNodes(matchPath(NODES_PATH, call).group(1)).join());
  }

  private static HttpReply createJsonReply(Object value) {
    try {
      return new HttpReply(200, JSON_TYPE, new ObjectMapper().writeValueAsBytes(value));
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static HttpReply serveApiCall(ConsoleGateway gateway, HttpCall call) {
    Matcher path = matchPath(API_PATH, call);
    MethodDescriptor<Message, Message> method = ConsoleGateway.getMethod(path.group(2));
    ConsoleCall consoleCall =
        ConsoleCall.newBuilder()
            .setMethod(path.group(2))
            .setRequest(parseRequest(method, call).toByteString())
            .setAuthorization(call.authorization())
            .build();
    Message response =
        method.parseResponse(
            gateway.callSite(path.group(1), consoleCall).join().getValue().newInput());
    try {
      String json =
          JsonFormat.printer()
              .includingDefaultValueFields()
              .omittingInsignificantWhitespace()
              .print(response);
      return new HttpReply(200, JSON_TYPE, json.getBytes(StandardCharsets.UTF_8));
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Message parseRequest(MethodDescriptor<Message, Message> method, HttpCall call) {
    Message.Builder request = method.parseRequest(InputStream.nullInputStream()).toBuilder();
    try {
      JsonFormat.parser().merge(new String(call.body(), StandardCharsets.UTF_8), request);
      return request.build();
    } catch (InvalidProtocolBufferException e) {
      throw Errors.createInvalidArgument("invalid request body: %s", e.getMessage());
    }
  }

  private static Matcher matchPath(Pattern pattern, HttpCall call) {
    Matcher matcher = pattern.matcher(call.uri().getPath());
    if (!matcher.matches()) {
      throw new ApiException(Code.NOT_FOUND, "no route for " + call.uri().getPath());
    }
    return matcher;
  }

  private record Deployment(
      String name, String site, String node, List<String> sites, int versionIncrement) {}
}
