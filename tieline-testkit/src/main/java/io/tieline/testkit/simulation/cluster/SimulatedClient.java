package io.tieline.testkit.simulation.cluster;

import io.tieline.protocol.cluster.Directory;
import io.tieline.protocol.cluster.RemoteDirectory;
import io.tieline.protocol.ingest.IngestRouter;
import io.tieline.protocol.link.LinkClient;
import io.tieline.protocol.runtime.Endpoint;
import io.tieline.runtime.Peer;
import io.tieline.runtime.Role;
import io.tieline.runtime.control.ControlClient;
import io.tieline.testkit.runtime.SimulatedLoop;
import io.tieline.testkit.runtime.SimulatedWorld;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The I/O-free parts of the Java client. The getters return those of the latest process. */
public final class SimulatedClient extends SimulatedHost {
  private record Components(Directory directory, IngestRouter router, LinkClient links) {}

  private final List<Endpoint> seeds;
  private final String linkSite;
  private @Nullable Components components;

  SimulatedClient(
      SimulatedWorld world,
      String name,
      String site,
      List<Endpoint> seeds,
      boolean readsFromOwners) {
    super(world, name, new Peer("", site, Role.ADMIN));
    this.seeds = seeds;
    linkSite = readsFromOwners ? "" : site;
  }

  public Directory getDirectory() {
    return getComponents().directory();
  }

  public IngestRouter getIngestRouter() {
    return getComponents().router();
  }

  public LinkClient getLinkClient() {
    return getComponents().links();
  }

  @Override
  void createComponents(SimulatedLoop process) {
    ControlClient control = new ControlClient(process);
    Directory directory = new RemoteDirectory(process, control, seeds, getSite());
    components =
        new Components(
            directory,
            new IngestRouter(process, directory),
            new LinkClient(process, directory, linkSite));
  }

  private Components getComponents() {
    return Objects.requireNonNull(components, "the client was never started");
  }
}
