package io.tidemark.server.node;

import io.tidemark.protocol.NodeStatus;
import io.tidemark.protocol.row.TableName;
import io.tidemark.server.admin.AdminServices;
import io.tidemark.server.config.BuildVersion;
import io.tidemark.server.config.NodeSpec;
import io.tidemark.server.consensus.Consensus;
import io.tidemark.server.flow.FlowController;
import io.tidemark.server.quarantine.QuarantineState;
import io.tidemark.server.repair.RepairService;
import io.tidemark.server.role.NodeControl;
import io.tidemark.server.role.RoleThread;
import io.tidemark.server.supervisor.SupervisedMysql;
import io.tidemark.server.watermark.ServingState;
import io.tidemark.server.watermark.Watermark;
import io.tidemark.server.watermark.Watermarks;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Answers operator requests from the components of this node. Thread-safe. */
record LocalNodeControl(
    AdminServices admin,
    Consensus consensus,
    SupervisedMysql mysql,
    RoleThread roles,
    RepairService repairs,
    FlowController flow,
    Watermarks watermarks,
    ServingState servingState)
    implements NodeControl {
  @Override
  public NodeStatus getStatus() {
    NodeSpec self = admin.getNodeConfig().self();
    // Read in this order, so that no watermark is reported above durable.
    long visiblePosition = watermarks.visible().get();
    long primaryVisiblePosition = watermarks.released().get();
    QuarantineState quarantine = watermarks.quarantine().getState();
    // Read before the role, so that no serving role is reported without a process.
    Long mysqlPid = mysql.getPid();
    return new NodeStatus(
        self.id(),
        self.shard(),
        servingState.getReportedRole(),
        ProcessHandle.current().pid(),
        mysqlPid,
        mysql.getServerUuid(),
        self.dataDirectory().toString(),
        self.getMysqlAddress().toString(),
        self.getHttpUrl(),
        watermarks.durable().get(),
        primaryVisiblePosition,
        visiblePosition == Watermark.UNKNOWN ? null : visiblePosition,
        consensus.getState().term(),
        admin.describeReplacement() + roles.describe() + flow.describe() + quarantine.describe(),
        quarantine.listTableNames(),
        quarantine.cloneReason() != null,
        watermarks.quarantine().getReleaseCount(),
        repairs.getStatus(),
        self.zone(),
        consensus.isVoter(),
        BuildVersion.getVersion(),
        Objects.toString(consensus.getLocalState().getState().mysqlVersion(), null),
        self.getBinlogAddress().toString());
  }

  @Override
  public CompletableFuture<String> switchOver(@Nullable String targetNodeId) {
    return roles.switchOver(targetNodeId);
  }

  @Override
  public CompletableFuture<String> forceSwitchover(String targetNodeId, Set<TableName> tables) {
    return roles.forceSwitchover(targetNodeId, tables);
  }

  @Override
  public void forceRecover() {
    consensus.forceRecover();
  }

  @Override
  public void forcePromote() {
    roles.forcePromote();
  }
}
