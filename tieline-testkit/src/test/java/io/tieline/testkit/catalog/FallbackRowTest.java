package io.tieline.testkit.catalog;

import static io.tieline.testkit.catalog.GridFixture.HOME;
import static io.tieline.testkit.catalog.GridFixture.MS;
import static io.tieline.testkit.catalog.GridFixture.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.api.ActorAddress;
import io.tieline.api.ActorSchema;
import io.tieline.api.ViewDefinition;
import io.tieline.engine.catalog.operation.MembershipEditor;
import io.tieline.engine.topology.PartitionSplitter;
import io.tieline.protocol.cluster.Directory;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.protocol.ingest.EventBuffer;
import io.tieline.protocol.ingest.IngestReply;
import io.tieline.protocol.ingest.IngestRequest;
import io.tieline.protocol.link.Freshness;
import io.tieline.protocol.link.LinkClient;
import io.tieline.protocol.link.RelayLayout;
import io.tieline.protocol.link.StaleReason;
import io.tieline.protocol.link.ViewSnapshot;
import io.tieline.protocol.link.ViewSource;
import io.tieline.runtime.EventLoop;
import io.tieline.runtime.wire.WireWriter;
import io.tieline.testkit.issue.KnownIssue;
import io.tieline.testkit.simulation.cluster.SimulatedClient;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** New readers of the transformers of site-b, which is cut off. */
final class FallbackRowTest {
  private final GridFixture fixture = new GridFixture(1, 2, 3, 12_000).initialize();
  private final List<ViewDefinition> transformers =
      fixture.graph.views().stream()
          .filter(view -> view.site().equals("site-b") && !view.sourceIds().isEmpty())
          .toList();
  private final List<SimulatedNode> nodes = fixture.cluster.listNodes(HOME);
  private final SimulatedClient client = fixture.cluster.addClient(HOME);

  /** Gives the first meter of each transformer the power {@code sequence}. */
  private void postReadings(long sequence) {
    EventBuffer events = new EventBuffer(3);
    long[] fields = {sequence, ActorSchema.NULL, ActorSchema.NULL};
    long timestampMs = client.getLoop().getWallClockMs();
    transformers.forEach(
        view -> events.addEvent(view.sourceIds().getFirst(), 0, sequence, timestampMs, fields, 0));
    CompletableFuture<IngestReply> reply = new CompletableFuture<>();
    fixture
        .cluster
        .listNodes("site-b")
        .getFirst()
        .getNode()
        .getIngestRouter()
        .submit(new IngestRequest(0, events, "", false, null, 5 * SECOND), reply::complete);
    fixture.cluster.waitForResult(reply);
  }

  private ViewSnapshot readView(ViewSource source, int transformerIndex) {
    return readActor(source, transformers.get(transformerIndex).address());
  }

  private ViewSnapshot readActor(ViewSource source, ActorAddress address) {
    CompletableFuture<ViewSource.ReadResult> result = new CompletableFuture<>();
    source.read(address, 0, result::complete);
    return Objects.requireNonNull(fixture.cluster.waitForResult(result).snapshot(), "no copy");
  }

  private Freshness getFreshness(ViewSnapshot snapshot) {
    return snapshot.getFreshness(client.getLoop().getNowNs(), client.getLoop().getWallClockMs());
  }

  @Test
  void aFirstReadIsCurrentWhileConnectedAndAtMostFiveSecondsOlderThanACut() {
    postReadings(1);
    fixture.world.runFor(5 * SECOND);
    assertThat(getFreshness(readView(client.getLinkClient(), 0)).ageMs()).isLessThan(1_000);

    fixture.cluster.getNetwork().isolate("site-b");
    long cutNs = fixture.world.getTimeNs();
    postReadings(2);
    fixture.world.runFor(10 * SECOND);
    LinkClient withoutSite = new LinkClient(client.getLoop(), client.getDirectory(), "");
    for (ViewSource source : List.of(client.getLinkClient(), withoutSite)) {
      ViewSnapshot snapshot = readView(source, source == withoutSite ? transformers.size() - 1 : 1);
      long cutMs = (fixture.world.getTimeNs() - cutNs) / MS;
      assertThat(snapshot.getField("power_w")).isEqualTo(1);
      assertThat(getFreshness(snapshot).reason()).isEqualTo(StaleReason.OWNER_UNREACHABLE);
      assertThat(getFreshness(snapshot).ageMs()).isBetween(cutMs, cutMs + 5_000);
    }

    fixture.cluster.getNetwork().heal();
    fixture.world.runFor(3 * SECOND);
    assertThat(readView(client.getLinkClient(), 1).getField("power_w")).isEqualTo(2);
  }

  @Test
  void readersThatSearchTogetherShareTheRequestsToTheHolders() {
    fixture.world.runFor(5 * SECOND);
    Directory directory = nodes.getFirst().getNode().getDirectory();
    int viewsPerRequest = 5;
    int viewCount = 220 * viewsPerRequest;
    long[] locations = new long[viewCount];
    for (int index = 0; index < viewCount; index += viewsPerRequest) {
      int firstIndex = index;
      directory.locateFallbackRows(
          transformers.subList(index, index + viewsPerRequest).stream()
              .map(ViewDefinition::address)
              .toList(),
          (position, location) -> locations[firstIndex + position] = location);
    }
    fixture.world.runFor(300 * MS);
    for (int index = 0; index < viewCount; index++) {
      assertThat(Directory.getPartitionId(locations[index]))
          .isEqualTo(fixture.cluster.locatePartition(transformers.get(index).address()));
    }

    int[] findCount = {0};
    nodes.forEach(node ->
        node.getNode()
            .getControlServer()
            .register(
                "fallback.find",
                (request, reply) -> {
                  findCount[0]++;
                  reply.onSuccess(new WireWriter());
                }));
    for (int index = 0; index < 200; index++) {
      directory.locateFallbackRows(List.of(transformers.get(index).address()), (_, _) -> {});
      fixture.world.runFor(5 * MS);
    }
    assertThat(findCount[0]).as("requests in 1 s").isBetween(10, 11 * nodes.size());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  @Tag("slow")
  void everyReaderOfTheSiteGetsAMeterThatOneNodeHolds(boolean restartsOtherNodes) {
    postReadings(1);
    List<ActorAddress> meters =
        transformers.stream()
            .limit(3)
            .map(view -> new ActorAddress("meter", view.sourceIds().getFirst()))
            .toList();
    meters.forEach(meter -> nodes.getLast().getNode().getLinkService().subscribe(meter, _ -> {}));
    fixture.world.runFor(2 * SECOND);
    fixture.cluster.getNetwork().isolate("site-b");
    long cutNs = fixture.world.getTimeNs();
    postReadings(2);
    for (SimulatedNode node : nodes.subList(0, 2)) {
      if (restartsOtherNodes) {
        node.kill();
        node.start();
      }
      fixture.world.runFor(3 * SECOND);
    }

    List<ViewSource> sources =
        List.of(
            nodes.get(0).getNode().getLinkService(),
            nodes.get(1).getNode().getLinkService(),
            client.getLinkClient());
    for (int index = 0; index < sources.size(); index++) {
      ViewSnapshot snapshot = readActor(sources.get(index), meters.get(index));
      long cutMs = (fixture.world.getTimeNs() - cutNs) / MS;
      assertThat(snapshot.getField("power_w")).isEqualTo(1);
      EventLoop loop = index < 2 ? nodes.get(index).getLoop() : client.getLoop();
      Freshness freshness = snapshot.getFreshness(loop.getNowNs(), loop.getWallClockMs());
      assertThat(freshness.reason()).isEqualTo(StaleReason.OWNER_UNREACHABLE);
      assertThat(freshness.ageMs()).isBetween(cutMs, cutMs + 1_000);
    }

    fixture.cluster.getNetwork().heal();
    fixture.world.runFor(3 * SECOND);
    for (int index = 0; index < sources.size(); index++) {
      assertThat(readActor(sources.get(index), meters.get(index)).getField("power_w")).isEqualTo(2);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 700, 1_400, 2_100, 2_800})
  @Tag("slow")
  void aCutJustAfterASplitLeavesARowOfEveryView(int delayMs) {
    GridFixture grid = new GridFixture(1, 2, 3, 400).initialize();
    for (int count = 0; count < 3; count++) {
      grid.addNode();
    }
    grid.cluster.waitForResult(
        new PartitionSplitter(grid.admin, grid.getMap(), message -> {}).splitSite(HOME));
    grid.world.runFor(delayMs * MS);
    grid.cluster.getNetwork().isolate(HOME);
    grid.world.runFor(2 * SECOND);
    checkRows(grid, HOME, grid.cluster.listNodes("site-b").getFirst());
  }

  @Test
  @Tag("slow")
  void aLargeSiteSharesAMeterWhoseRelayHasRestarted() {
    GridFixture grid = new GridFixture(1, 2, RelayLayout.MAX_FULL_MESH_NODES + 1, 400).initialize();
    ActorAddress meter =
        grid.graph.views().stream()
            .filter(view -> view.site().equals("site-b") && !view.sourceIds().isEmpty())
            .map(view -> new ActorAddress("meter", view.sourceIds().getFirst()))
            .findFirst()
            .orElseThrow();
    List<String> relayNames =
        RelayLayout.listRelays(
            grid.getMap(),
            Objects.requireNonNull(
                grid.getMap().findPartition(grid.cluster.locatePartition(meter))),
            Objects.requireNonNull(grid.getMap().findSite(HOME)));
    List<ViewSource> readers =
        grid.cluster.listNodes(HOME).stream()
            .filter(node -> !relayNames.contains(node.getName()))
            .<ViewSource>map(node -> node.getNode().getLinkService())
            .toList();
    readers.getFirst().subscribe(meter, _ -> {});
    grid.world.runFor(2 * SECOND);
    grid.cluster.getNetwork().isolate("site-b");
    grid.world.runFor(2 * SECOND);
    CompletableFuture<ViewSource.ReadResult> beforeRestart = new CompletableFuture<>();
    readers.get(1).read(meter, 0, beforeRestart::complete);
    assertThat(grid.cluster.waitForResult(beforeRestart).snapshot()).isNotNull();

    for (String name : relayNames) {
      grid.cluster.getNode(name).kill();
      grid.cluster.getNode(name).start();
      grid.world.runFor(2 * SECOND);
    }
    List<ViewSource.ReadResult> results = new ArrayList<>();
    readers.forEach(reader -> reader.read(meter, 0, results::add));
    grid.world.runFor(2 * SECOND);

    assertThat(results).hasSameSizeAs(readers);
    KnownIssue.expectFailure(
        "no copy",
        () -> assertThat(results).as("no copy").allMatch(result -> result.snapshot() != null));
  }

  @Test
  @Tag("slow")
  void newHoldersGetTheRowsFromTheFormerOnesDuringACut() {
    GridFixture grid = new GridFixture(1, 2, 4, 400).initialize();
    grid.world.runFor(5 * SECOND);
    grid.cluster.waitForResult(
        grid.admin.updateSite(
            grid.getMap().getSites().getLast(),
            site ->
                site.withGroup(
                    new PartitionInfo(
                        site.partitions().getFirst().id(),
                        List.of("site-b-4", "site-b-1", "site-b-2")))));
    grid.world.runFor(2 * SECOND);
    grid.cluster.getNetwork().isolate("site-b");
    grid.cluster.waitForResult(
        new MembershipEditor(grid.admin, grid.getMap(), message -> {}).removeNode(HOME + "-1"));
    grid.world.runFor(15 * SECOND);
    checkRows(grid, "site-b", grid.cluster.getNode(HOME + "-2"));
  }

  private static void checkRows(GridFixture grid, String site, SimulatedNode reader) {
    List<ViewDefinition> views =
        grid.graph.views().stream()
            .filter(view -> view.site().equals(site) && !view.sourceIds().isEmpty())
            .toList();
    assertThat(views).isNotEmpty();
    for (ViewDefinition view : views) {
      CompletableFuture<ViewSource.ReadResult> result = new CompletableFuture<>();
      reader.getNode().getLinkService().read(view.address(), 0, result::complete);
      assertThat(grid.cluster.waitForResult(result).snapshot())
          .as("%s", view.address())
          .isNotNull();
    }
  }

  @Test
  void everyNodeAnswersAfterARollingRestartDuringTheCut() {
    postReadings(1);
    fixture.world.runFor(5 * SECOND);
    fixture.cluster.getNetwork().isolate("site-b");
    for (SimulatedNode node : nodes) {
      node.kill();
      node.start();
      fixture.world.runFor(3 * SECOND);
    }
    for (int index = 0; index < 12; index++) {
      ViewSource source = nodes.get(index % nodes.size()).getNode().getLinkService();
      assertThat(readView(source, index * transformers.size() / 12).getField("power_w"))
          .isEqualTo(1);
    }
  }
}
