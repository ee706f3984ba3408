package dev.anabranch.server.node;

import dev.anabranch.cluster.membership.Membership;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.engine.state.Errors;
import dev.anabranch.protocol.membership.MemberState;
import dev.anabranch.protocol.membership.SiteStatus;
import dev.anabranch.protocol.node.InitSiteResponse;
import dev.anabranch.protocol.node.NodeRequest;
import dev.anabranch.protocol.node.NodeServiceGrpc;
import dev.anabranch.server.api.frontend.ApiDispatcher;
import io.grpc.MethodDescriptor;
import java.util.concurrent.CompletableFuture;

/** Serves {@code NodeService}. */
final class NodeApi {
  private final Membership membership;

  NodeApi(Membership membership) {
    this.membership = membership;
  }

  void registerHandlers(ApiDispatcher api) {
    api.register(NodeServiceGrpc.getInitSiteMethod(), (request, _) -> initSite(request.getSite()));
    api.register(
        NodeServiceGrpc.getListNodesMethod(),
        (request, _) -> membership.getSiteStatus(resolveSite(request.getSite())));
    registerStateChange(api, NodeServiceGrpc.getAddNodeMethod(), MemberState.MEMBER_STATE_ACTIVE);
    registerStateChange(
        api, NodeServiceGrpc.getDrainNodeMethod(), MemberState.MEMBER_STATE_DRAINING);
    registerStateChange(
        api, NodeServiceGrpc.getRemoveNodeMethod(), MemberState.MEMBER_STATE_LEAVING);
  }

  private CompletableFuture<InitSiteResponse> initSite(String site) {
    NodeId localNode = membership.getTopology().getLocalNode();
    if (!site.equals(localNode.site())) {
      throw Errors.createInvalidArgument(
          "this address belongs to node %s; call a node of site '%s' to found that site",
          localNode, site);
    }
    return membership.initSite();
  }

  private void registerStateChange(
      ApiDispatcher api, MethodDescriptor<NodeRequest, SiteStatus> method, MemberState state) {
    api.register(
        method,
        (request, _) ->
            membership.setMemberState(
                new NodeId(resolveSite(request.getSite()), request.getName()), state));
  }

  private String resolveSite(String site) {
    return site.isEmpty() ? membership.getTopology().getLocalNode().site() : site;
  }
}
