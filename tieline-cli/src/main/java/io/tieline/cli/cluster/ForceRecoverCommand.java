package io.tieline.cli.cluster;

import io.tieline.admin.AdminSession;
import io.tieline.admin.recovery.RecoveryPlan;
import io.tieline.admin.recovery.RecoveryPlanner;
import io.tieline.cli.ConnectionOptions;
import io.tieline.cli.OutputOptions;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.protocol.cluster.SiteMap;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "force-recover",
    description = {
      "Continue each group of a site that has lost its quorum from its best reachable replica.",
      "This can lose acknowledged writes. Without --confirm it only says what may be lost."
    })
final class ForceRecoverCommand implements Callable<Integer> {
  /** One group's plan. {@code failure} is empty unless the group could not be recovered. */
  record GroupResult(
      int groupId,
      @Nullable String sourceNode,
      long lastIndex,
      List<String> unreachableMembers,
      String risk,
      boolean recovered,
      String failure) {}

  record Result(String site, boolean confirmed, List<GroupResult> groups) {}

  @Mixin ConnectionOptions connection;
  @Mixin OutputOptions output;

  @Option(names = "--site", required = true, paramLabel = "NAME", description = "The site.")
  String siteName = "";

  @Option(
      names = "--group",
      paramLabel = "ID",
      description = "Only this partition or catalog, as 'cluster status' lists it. Repeatable.")
  List<Integer> groupIds = new ArrayList<>();

  @Option(
      names = "--from-node",
      paramLabel = "NAME",
      description = "Continue from this node's replicas, to choose between conflicting histories.")
  String sourceName = "";

  @Option(names = "--confirm", description = "Recover the groups, and accept the possible loss.")
  boolean confirmed;

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (AdminSession session = new AdminSession(connection.getCredentials(), Duration.ZERO)) {
      SiteMap site = findSite(session.fetchMap(connection.getUrls()));
      List<NodeInfo> nodes = session.fetchPresentAddresses(site.nodes(), connection.getUrls());
      List<PartitionInfo> groups = selectGroups(site);
      List<GroupResult> results = new ArrayList<>();
      for (RecoveryPlan plan :
          session.runOperation(admin ->
              new RecoveryPlanner(admin, sourceName)
                  .createPlans(nodes, groups, site.epoch().number()))) {
        results.add(executePlan(session, plan));
      }
      output.printResult(new Result(siteName, confirmed, results), formatResults(results));
      return confirmed && !results.stream().allMatch(GroupResult::recovered) ? 1 : 0;
    }
  }

  private SiteMap findSite(ClusterMap map) {
    SiteMap site = map.findSite(siteName);
    if (site == null) {
      throw new IllegalArgumentException(
          "unknown site '" + siteName + "'; the sites are " + map.listSiteNames());
    }
    if (!sourceName.isEmpty() && site.findNodeIndex(sourceName) < 0) {
      throw new IllegalArgumentException(
          "--from-node must be a node of site " + siteName + ", got '" + sourceName + "'");
    }
    return site;
  }

  private List<PartitionInfo> selectGroups(SiteMap site) {
    for (int groupId : groupIds) {
      if (site.listGroups().stream().noneMatch(group -> group.id() == groupId)) {
        throw new IllegalArgumentException("site " + siteName + " has no group " + groupId);
      }
    }
    return site.listGroups().stream()
        .filter(group -> groupIds.isEmpty() || groupIds.contains(group.id()))
        .toList();
  }

  private GroupResult executePlan(AdminSession session, RecoveryPlan plan)
      throws InterruptedException {
    RecoveryPlan.Source source = plan.source();
    String failure = source == null ? "no replica was chosen" : "";
    if (confirmed && source != null) {
      try {
        session.runOperation(admin -> new RecoveryPlanner(admin).forceRecovery(source));
      } catch (IOException exception) {
        failure = String.valueOf(exception.getMessage());
      }
    }
    return new GroupResult(
        plan.groupId(),
        source == null ? null : source.node().name(),
        source == null ? 0 : source.status().lastIndex(),
        plan.unreachableMembers(),
        plan.risk(),
        confirmed && failure.isEmpty(),
        failure);
  }

  private String formatResults(List<GroupResult> results) {
    if (results.isEmpty()) {
      return "Every selected group of " + siteName + " has a leader; there is nothing to recover.";
    }
    List<String> lines = new ArrayList<>();
    for (GroupResult result : results) {
      String outcome =
          result.failure().isEmpty()
              ? (result.recovered() ? "continues" : "would continue")
                  + " from entry "
                  + result.lastIndex()
                  + " on "
                  + result.sourceNode()
              : "not recovered: " + result.failure();
      lines.add("group " + result.groupId() + ": " + outcome);
      lines.add("  " + result.risk());
    }
    lines.add("A recovered group has fewer than three replicas until nodes return or are added.");
    if (!confirmed) {
      lines.add("Nothing was changed. Add --confirm to recover these groups.");
    }
    return String.join("\n", lines);
  }
}
