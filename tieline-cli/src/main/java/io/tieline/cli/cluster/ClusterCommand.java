package io.tieline.cli.cluster;

import io.tieline.admin.AdminSession;
import io.tieline.cli.ConnectionOptions;
import io.tieline.engine.catalog.operation.MembershipEditor;
import io.tieline.engine.topology.LossAcknowledgement;
import io.tieline.protocol.admin.ClusterStatus;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.ClusterSettings;
import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.protocol.cluster.SiteMap;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Administers a deployment. Every subcommand prints the resulting status. */
@Command(
    name = "cluster",
    description = "Create, inspect, resize, back up and recover a cluster.",
    subcommands = {
      InitCommand.class,
      ClusterCommand.Status.class,
      ClusterCommand.AddNode.class,
      ClusterCommand.DrainNode.class,
      ClusterCommand.RemoveNode.class,
      ClusterCommand.SetValues.class,
      AcceptReplayCommand.class,
      ClusterCommand.AcknowledgeLoss.class,
      ClusterCommand.SkipVerification.class,
      SplitCommand.class,
      ConfirmSiteCommand.class,
      ForceRecoverCommand.class,
      TakeOverSiteCommand.class,
      SalvageCommand.class,
      MoveSiteCommand.class,
      BackupCommand.class,
      RestoreCommand.class
    })
public final class ClusterCommand {
  @Command(
      name = "status",
      description = "Show each node, and each group's owner, replicas and problems.")
  static final class Status extends ClusterSubcommand {
    @Option(names = "--check", description = "Exit with 1 unless the cluster is healthy.")
    boolean check;

    @Override
    ClusterMap execute(AdminSession session) throws IOException, InterruptedException {
      return session.fetchMap(connection.getUrls());
    }

    @Override
    int getExitCode(ClusterStatus status) {
      return check && !status.healthy() ? 1 : 0;
    }
  }

  @Command(
      name = "add-node",
      description = "Add started nodes, or end their drain. The catalog then moves load to them.")
  static final class AddNode extends ClusterSubcommand {
    @Parameters(
        arity = "1..*",
        paramLabel = "NODE_URL",
        description = "The HTTP URL of a node to add.")
    List<String> nodeUrls;

    @Override
    ClusterMap execute(AdminSession session) throws IOException, InterruptedException {
      ClusterMap map = session.fetchMap(connection.getUrls());
      List<NodeInfo> nodes =
          session.fetchNodes(nodeUrls.stream().map(ConnectionOptions::checkUrl).toList());
      ClusterMap updated =
          session.runOperation(
              admin -> new MembershipEditor(admin, map, this::printProgress).addNodes(nodes));
      nodes.forEach(node -> printProgress("added node " + node.name() + " to site " + node.site()));
      return updated;
    }
  }

  @Command(
      name = "set",
      description = "Change thresholds and application settings in the whole cluster.")
  static final class SetValues extends ClusterSubcommand {
    @Parameters(
        arity = "0..*",
        paramLabel = "KEY=VALUE",
        description =
            "stale_after_ms, silent_after_ms, replace_after_ms, standby_interval_ms, retention_ms, or an application setting.")
    Map<String, String> values = new TreeMap<>();

    @Option(
        names = "--remove",
        paramLabel = "KEY",
        description = "An application setting to remove.")
    List<String> removedKeys = new ArrayList<>();

    @Override
    ClusterMap execute(AdminSession session) throws IOException, InterruptedException {
      if (values.isEmpty() && removedKeys.isEmpty()) {
        throw new IllegalArgumentException("give KEY=VALUE or --remove KEY");
      }
      ClusterMap map = session.fetchMap(connection.getUrls());
      Map<String, String> changes = new TreeMap<>(values);
      for (String key : removedKeys) {
        if (!map.getSettings().applicationSettings().containsKey(key) || values.containsKey(key)) {
          throw new IllegalArgumentException(
              "--remove must name one of the application settings "
                  + map.getSettings().applicationSettings().keySet()
                  + " that this command does not set, got "
                  + key);
        }
        changes.put(key, ClusterSettings.REMOVED_VALUE);
      }
      String siteName =
          session.runOperation(admin -> ClusterStatus.collect(admin, map)).sites().stream()
              .filter(site -> site.groups().getFirst().owner() != null)
              .map(ClusterStatus.Site::name)
              .findFirst()
              .orElse(map.listSiteNames().getFirst());
      SiteMap site = Objects.requireNonNull(map.findSite(siteName));
      SiteMap changed = session.runOperation(admin -> admin.changeSettings(map, site, changes));
      printProgress(
          "the catalog of site "
              + siteName
              + " committed "
              + values
              + (removedKeys.isEmpty() ? "" : " and removed " + removedKeys));
      return map.withSite(changed);
    }
  }

  @Command(
      name = "acknowledge-loss",
      description = "Stop reporting the lost writes that the status shows.")
  static final class AcknowledgeLoss extends ClusterSubcommand {
    @Override
    ClusterMap execute(AdminSession session) throws IOException, InterruptedException {
      ClusterMap map = session.fetchMap(connection.getUrls());
      session
          .runOperation(admin -> LossAcknowledgement.acknowledgeLosses(admin, map))
          .forEach(id -> printProgress("acknowledged the loss in partition " + id));
      return map;
    }
  }

  @Command(
      name = "skip-verification",
      description = {
        "Let a recovered site serve although it cannot compare its topology with every other site's.",
        "Events for sources that had moved to an unreachable site are discarded when that site returns, and reported as a loss."
      })
  static final class SkipVerification extends ClusterSubcommand {
    @Parameters(paramLabel = "SITE", description = "The site whose partitions are unverified.")
    String siteName;

    @Override
    ClusterMap execute(AdminSession session) throws IOException, InterruptedException {
      ClusterMap map = session.fetchMap(connection.getUrls());
      session.runOperation(admin -> LossAcknowledgement.skipVerification(admin, map, siteName));
      return map;
    }
  }

  abstract static class NodeSubcommand extends ClusterSubcommand {
    @Parameters(paramLabel = "NAME", description = "The node's name. It may be down.")
    String nodeName;

    abstract CompletableFuture<SiteMap> editMembership(MembershipEditor editor);

    @Override
    final ClusterMap execute(AdminSession session) throws IOException, InterruptedException {
      ClusterMap map = session.fetchMap(connection.getUrls());
      return map.withSite(
          session.runOperation(
              admin -> editMembership(new MembershipEditor(admin, map, this::printProgress))));
    }
  }

  @Command(
      name = "drain-node",
      description = "Move every replica off a node, and assign it no new one.")
  static final class DrainNode extends NodeSubcommand {
    @Override
    CompletableFuture<SiteMap> editMembership(MembershipEditor editor) {
      return editor.drainNode(nodeName);
    }
  }

  @Command(name = "remove-node", description = "Drain a node and take it out of the cluster.")
  static final class RemoveNode extends NodeSubcommand {
    @Override
    CompletableFuture<SiteMap> editMembership(MembershipEditor editor) {
      return editor.removeNode(nodeName);
    }
  }
}
