package io.tieline.connectors.sink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tieline.devtools.process.PortAllocator;
import io.tieline.protocol.runtime.Endpoint;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.eclipse.milo.opcua.sdk.client.DiscoveryClient;
import org.eclipse.milo.opcua.sdk.client.OpcUaClient;
import org.eclipse.milo.opcua.sdk.client.OpcUaClientConfigBuilder;
import org.eclipse.milo.opcua.sdk.client.identity.AnonymousProvider;
import org.eclipse.milo.opcua.sdk.client.identity.IdentityProvider;
import org.eclipse.milo.opcua.sdk.client.identity.UsernameProvider;
import org.eclipse.milo.opcua.sdk.client.subscriptions.OpcUaMonitoredItem;
import org.eclipse.milo.opcua.sdk.client.subscriptions.OpcUaSubscription;
import org.eclipse.milo.opcua.stack.core.NodeIds;
import org.eclipse.milo.opcua.stack.core.StatusCodes;
import org.eclipse.milo.opcua.stack.core.UaException;
import org.eclipse.milo.opcua.stack.core.security.DefaultCertificateGroup;
import org.eclipse.milo.opcua.stack.core.security.MemoryCertificateQuarantine;
import org.eclipse.milo.opcua.stack.core.security.MemoryTrustListManager;
import org.eclipse.milo.opcua.stack.core.types.builtin.DataValue;
import org.eclipse.milo.opcua.stack.core.types.builtin.NodeId;
import org.eclipse.milo.opcua.stack.core.types.builtin.StatusCode;
import org.eclipse.milo.opcua.stack.core.types.builtin.Variant;
import org.eclipse.milo.opcua.stack.core.types.enumerated.MessageSecurityMode;
import org.eclipse.milo.opcua.stack.core.types.enumerated.TimestampsToReturn;
import org.eclipse.milo.opcua.stack.core.util.SelfSignedCertificateBuilder;
import org.eclipse.milo.opcua.stack.core.util.SelfSignedCertificateGenerator;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

class OpcUaSinkTest extends SinkTestBase {
  private static final String APPLICATION_URI = "urn:example:test";

  private record Identity(KeyPair keys, X509Certificate certificate) {
    static Identity create(String name) throws Exception {
      KeyPair keys = SelfSignedCertificateGenerator.generateRsaKeyPair(2_048);
      return new Identity(
          keys,
          new SelfSignedCertificateBuilder(keys)
              .setCommonName(name)
              .setApplicationUri(APPLICATION_URI)
              .addIpAddress("127.0.0.1")
              .build());
    }
  }

  private final List<OpcUaClient> sessions = new ArrayList<>();
  private String url = "";

  @AfterEach
  void closeSessions() throws UaException {
    for (OpcUaClient session : sessions) {
      session.disconnect();
    }
  }

  private Future<?> startServer(OpcUaEndpoint.@Nullable Security security) throws Exception {
    OpcUaEndpoint endpoint =
        new OpcUaEndpoint(new Endpoint("127.0.0.1", new PortAllocator().allocatePort()), security);
    url = endpoint.getUrl();
    Future<?> sink = startSink(new OpcUaSink(client, endpoint, List.of()));
    waitUntil(() -> assertThat(DiscoveryClient.getEndpoints(url).get()).isNotEmpty());
    return sink;
  }

  private OpcUaClient openSession(Consumer<OpcUaClientConfigBuilder> settings) throws UaException {
    sessions.add(
        OpcUaClient.create(
            url, endpoints -> endpoints.stream().findFirst(), transport -> {}, settings));
    return sessions.getLast().connect();
  }

  private OpcUaClient openSession(Identity identity, IdentityProvider login) throws UaException {
    return openSession(settings ->
        settings
            .setApplicationUri(APPLICATION_URI)
            .setIdentityProvider(login)
            .setCertificateGroup(
                DefaultCertificateGroup.forIdentity(
                    identity.keys(),
                    new X509Certificate[] {identity.certificate()},
                    new MemoryTrustListManager(),
                    new MemoryCertificateQuarantine(),
                    (chain, uri, hosts) -> {})));
  }

  private static NodeId createId(String path) {
    return new NodeId(2, path);
  }

  private static String describeValue(DataValue value) {
    return StatusCodes.lookup(value.statusCode().value()).map(names -> names[0]).orElse("Good")
        + " "
        + value.value().value();
  }

  private static String readValue(OpcUaClient session, String path) throws UaException {
    return describeValue(session.readValue(0, TimestampsToReturn.Both, createId(path)));
  }

  private static List<String> browseNames(OpcUaClient session, NodeId node) throws UaException {
    return session.getAddressSpace().browse(node).stream()
        .map(reference -> reference.getBrowseName().name())
        .toList();
  }

  @Test
  void servesTheGridWithItsQualityThroughASplitAndATopologyChange() throws Exception {
    Future<?> sink = startServer(null);
    OpcUaEndpoint usedEndpoint =
        new OpcUaEndpoint(Endpoint.parse(url.replace("opc.tcp://", "")), null);
    assertThatThrownBy(new OpcUaSink(client, usedEndpoint, List.of())::run)
        .hasMessageContaining("Address already in use");
    OpcUaClient session = openSession(settings -> {});
    assertThat(browseNames(session, NodeIds.ObjectsFolder)).contains("Tieline");
    assertThat(browseNames(session, new NodeId(2, 1))).contains("region", "transformer");
    assertThat(browseNames(session, createId("transformer"))).containsExactly("a/2", "a1", "b1");
    assertThat(browseNames(session, createId("region/R1")))
        .contains("power_w", "status", "age_ms", "Sa", "Sb")
        .doesNotContain("a1");
    assertThat(browseNames(session, createId("substation/Sa"))).contains("a1", "a/2");

    AtomicReference<String> farPower = new AtomicReference<>();
    OpcUaMonitoredItem item = OpcUaMonitoredItem.newDataItem(createId("transformer/b1/power_w"));
    item.setSamplingInterval(100);
    item.setDataValueListener((source, value) -> farPower.set(describeValue(value)));
    OpcUaSubscription subscription = new OpcUaSubscription(session, 100);
    subscription.create();
    subscription.addMonitoredItem(item);
    subscription.synchronizeMonitoredItems();
    waitUntil(() -> {
      assertThat(farPower).hasValue("Good 20");
      assertThat(readValue(session, "region/R1/power_w")).isEqualTo("Uncertain_SubNormal 120");
      assertThat(readValue(session, "transformer/a/2/meter_count"))
          .isEqualTo("Uncertain_SubNormal 1");
      assertThat(readValue(session, "transformer/a1/min_voltage_mv")).isEqualTo("Bad_NoData null");
    });
    assertThat(
            session.writeValues(
                List.of(createId("transformer/a1/power_w")),
                List.of(DataValue.valueOnly(new Variant(5L)))))
        .map(StatusCode::value)
        .containsExactly(StatusCodes.Bad_NotWritable);

    splitSites();
    waitUntil(() -> {
      assertThat(farPower).hasValue("Bad_NoCommunication null");
      assertThat(readValue(session, "transformer/b1/status")).isEqualTo("Good stale");
      assertThat(readValue(session, "transformer/a1/power_w")).isEqualTo("Good 100");
    });
    cluster.getNetwork().heal();
    waitUntil(() -> assertThat(farPower).hasValue("Good 20"));

    applyTransformers("a1", "a3", "b1");
    waitUntil(() -> {
      assertThat(browseNames(session, createId("substation/Sa"))).contains("a3");
      assertThat(readValue(session, "transformer/a/2/power_w")).isEqualTo("Bad_NodeIdUnknown null");
    });
    assertThat(sink).isNotDone();
  }

  @Test
  @Tag("slow")
  void reportsNoViewAsRemovedWhileASiteHasNotListedItsViews() throws Exception {
    cluster.getNode("b-1").toProcess().sendSignal("STOP");
    OpcUaClient session;
    try {
      Future<?> unused = startServer(null);
      session = openSession(settings -> {});
      // Site a lists b1 as an input of its region. Only site b can tell whether b2 exists.
      assertThat(readValue(session, "transformer/b2/power_w"))
          .isEqualTo("Bad_WaitingForInitialData null");
    } finally {
      cluster.getNode("b-1").toProcess().sendSignal("CONT");
    }
    waitUntil(() -> {
      assertThat(readValue(session, "transformer/b1/power_w")).isEqualTo("Good 20");
      assertThat(readValue(session, "transformer/b2/power_w")).isEqualTo("Bad_NodeIdUnknown null");
    });
  }

  @Test
  @Tag("slow")
  void needsEncryptionALoginAndATrustedCertificate() throws Exception {
    assertThatThrownBy(() -> new OpcUaEndpoint(new Endpoint("0.0.0.0", 4840), null).checkSecurity())
        .hasMessageContaining("--certificate");
    Identity server = Identity.create("server");
    Identity trusted = Identity.create("trusted");
    Path certificate = writePem("server.pem", server.certificate());
    Path wrongKey = writePem("wrong.key", trusted.keys());
    assertThatThrownBy(() -> new OpcUaCertificates(certificate, wrongKey, null))
        .hasMessageContaining("is not the key of");

    OpcUaCertificates certificates =
        new OpcUaCertificates(
            certificate,
            writePem("server.key", server.keys()),
            writePem("clients.pem", trusted.certificate()));
    Future<?> sink = startServer(new OpcUaEndpoint.Security(certificates, "scada", "secret"));
    assertThat(DiscoveryClient.getEndpoints(url).get())
        .allMatch(endpoint -> endpoint.getSecurityMode() == MessageSecurityMode.SignAndEncrypt);
    IdentityProvider login = new UsernameProvider("scada", "secret");
    OpcUaClient session = openSession(trusted, login);
    waitUntil(() -> assertThat(readValue(session, "transformer/a1/power_w")).isEqualTo("Good 100"));
    assertThatThrownBy(() -> openSession(trusted, new UsernameProvider("scada", "wrong")))
        .hasMessageContaining("Bad_IdentityTokenInvalid");
    assertThatThrownBy(() -> openSession(trusted, new AnonymousProvider()))
        .isInstanceOf(UaException.class);
    assertThatThrownBy(() -> openSession(Identity.create("other"), login))
        .hasMessageContaining("Bad_SecurityChecksFailed");
    assertThat(sink).isNotDone();
  }

  private Path writePem(String name, Object content) throws Exception {
    try (Writer file = Files.newBufferedWriter(directory.resolve(name));
        JcaPEMWriter writer = new JcaPEMWriter(file)) {
      writer.writeObject(content);
    }
    return directory.resolve(name);
  }
}
