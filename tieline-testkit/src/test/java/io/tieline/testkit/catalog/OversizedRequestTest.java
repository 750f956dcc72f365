package io.tieline.testkit.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tieline.engine.partition.explain.Explainer;
import io.tieline.engine.topology.client.PartitionClient;
import io.tieline.protocol.cluster.Directory;
import io.tieline.protocol.cluster.LookupCodec;
import io.tieline.protocol.runtime.Endpoint;
import io.tieline.runtime.Connection;
import io.tieline.runtime.ConnectionListener;
import io.tieline.runtime.Service;
import io.tieline.runtime.control.ControlClient;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import io.tieline.testkit.simulation.cluster.SimulatedClient;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Requests at the frame limit. An exception that would stop a process ends the simulation. */
final class OversizedRequestTest {
  private final GridFixture fixture = new GridFixture(1, 1, 4, 400).initialize();
  private final SimulatedClient client = fixture.cluster.addClient(GridFixture.HOME);

  @BeforeEach
  void waitForMap() {
    fixture.cluster.waitUntil(
        "the client has a map",
        5 * GridFixture.SECOND,
        () -> client.getDirectory().getMap() != null);
  }

  @Test
  void oversizedIdsAreUnknownAndDoNotAffectTheirBatch() {
    List<String> ids = new ArrayList<>(List.of("M1", "x".repeat(4_194_283)));
    for (int index = 0; index < 4_094; index++) {
      ids.add(index + "\u20ac".repeat(500));
    }
    long[] locations = fixture.locateMeters(client.getDirectory(), ids).locations();
    assertThat(locations[0]).isPositive();
    assertThat(Arrays.copyOfRange(locations, 1, locations.length)).containsOnly(Directory.UNKNOWN);
  }

  @Test
  void anOversizedBodyFailsItsCall() {
    assertThatThrownBy(() ->
            fixture.cluster.waitForResult(
                fixture.admin.call(
                    getEndpoint(),
                    LookupCodec.LOCATE_METHOD,
                    new WireWriter().writeBytes(new byte[Connection.MAX_FRAME_BYTES]))))
        .hasMessageContaining("the limit is " + ControlClient.MAX_BODY_BYTES);
  }

  @Test
  void fullFramesWithOneStringStopNoNode() {
    int partitionId = fixture.getHomeSite().partitions().getFirst().id();
    sendFullFrame(new WireWriter().writeVarLong(0));
    sendFullFrame(
        createRequest(LookupCodec.LOCATE_METHOD)
            .writeBoolean(true)
            .writeVarLong(0)
            .writeVarLong(1));
    sendFullFrame(createRequest(LookupCodec.LIST_METHOD).writeVarLong(0));
    for (String method : List.of(Explainer.EXPLAIN_METHOD, Explainer.INPUTS_METHOD)) {
      sendFullFrame(createRequest(method).writeVarLong(partitionId).writeString("meter"));
    }
    sendFullFrame(createRequest(PartitionClient.SUBMIT_METHOD).writeVarLong(partitionId));
    assertThat(fixture.locateMeters(client.getDirectory(), List.of("M1")).locations()[0])
        .isPositive();
    assertThat(fixture.cluster.listNodes()).allMatch(SimulatedNode::isReady);
  }

  private Endpoint getEndpoint() {
    return fixture.getHomeSite().nodes().getFirst().endpoint();
  }

  private static WireWriter createRequest(String method) {
    return new WireWriter().writeVarLong(0).writeString(method);
  }

  /** Fills the frame with one string and a final varint, and sends it to every node. */
  private void sendFullFrame(WireWriter frame) {
    frame
        .writeString("x".repeat(Connection.MAX_FRAME_BYTES - frame.getLength() - 5))
        .writeVarLong(1);
    ConnectionListener listener =
        new ConnectionListener() {
          @Override
          public void onFrame(Connection connection, WireReader reply) {}

          @Override
          public void onClose(Connection connection, String reason) {}
        };
    fixture
        .getHomeSite()
        .nodes()
        .forEach(node ->
            client.getLoop().connect(node.endpoint(), Service.CONTROL, listener).send(frame));
    fixture.world.runFor(2 * GridFixture.SECOND);
  }
}
