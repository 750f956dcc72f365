package io.tieline.testkit.verification.fault;

import io.tieline.devtools.emulator.NetworkState.Block;
import io.tieline.devtools.emulator.NetworkState.Conditions;
import io.tieline.devtools.emulator.NetworkState.NodeConditions;
import io.tieline.devtools.emulator.NetworkState.SitePair;
import io.tieline.devtools.local.LocalNetwork;
import io.tieline.testkit.verification.fault.FaultScope.Step;
import io.tieline.testkit.verification.fault.FaultScope.Target;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;

/** Faults of the emulated network. They nest: an inner one adds to those in force. */
record NetworkFaults(LocalNetwork network, FaultScope scope) {
  static List<Block> createBlocks(List<String> senders, List<String> receivers, boolean bothWays) {
    List<Block> blocks = new ArrayList<>();
    for (String sender : senders) {
      for (String receiver : receivers) {
        blocks.add(new Block(sender, receiver));
        if (bothWays) {
          blocks.add(new Block(receiver, sender));
        }
      }
    }
    return blocks;
  }

  void runPartition(String kind, List<Block> blocks, Step during)
      throws IOException, InterruptedException {
    scope.runFault(
        kind,
        Target.forBlocks(blocks),
        () -> changeBlocks(blocks, true),
        during,
        () -> changeBlocks(blocks, false));
  }

  private void changeBlocks(List<Block> changed, boolean blocked)
      throws IOException, InterruptedException {
    List<Block> blocks = new ArrayList<>(network.getState().blocks());
    if (blocked) {
      blocks.addAll(changed);
    } else {
      changed.forEach(blocks::remove);
    }
    network.setBlocks(blocks);
  }

  void runSlowNode(String kind, NodeConditions conditions, Step during)
      throws IOException, InterruptedException {
    scope.runFault(
        kind,
        Target.forSlowNode(conditions.node()),
        () -> network.setNodeConditions(conditions),
        during,
        () -> network.setNodeConditions(NodeConditions.createEmpty(conditions.node())));
  }

  void runConditions(String kind, UnaryOperator<Conditions> change, Step during)
      throws IOException, InterruptedException {
    List<SitePair> original = network.getState().sitePairs();
    scope.runFault(
        kind,
        Target.SLOW_NETWORK,
        () -> network.changeConditions(change),
        during,
        () -> {
          for (SitePair pair : original) {
            network.setConditions(pair.firstSite(), pair.secondSite(), pair.conditions());
          }
        });
  }
}
