package io.tieline.connectors.sink;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tieline.protocol.runtime.Endpoint;
import java.io.IOException;
import java.net.InetAddress;
import java.security.MessageDigest;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.eclipse.milo.opcua.sdk.server.EndpointConfig;
import org.eclipse.milo.opcua.sdk.server.OpcUaServerConfig;
import org.eclipse.milo.opcua.sdk.server.OpcUaServerConfigBuilder;
import org.eclipse.milo.opcua.sdk.server.OpcUaServerConfigLimits;
import org.eclipse.milo.opcua.sdk.server.identity.AnonymousIdentityValidator;
import org.eclipse.milo.opcua.sdk.server.identity.UsernameIdentityValidator;
import org.eclipse.milo.opcua.stack.core.security.DefaultCertificateManager;
import org.eclipse.milo.opcua.stack.core.security.SecurityPolicy;
import org.eclipse.milo.opcua.stack.core.transport.TransportProfile;
import org.eclipse.milo.opcua.stack.core.types.builtin.LocalizedText;
import org.eclipse.milo.opcua.stack.core.types.builtin.unsigned.UInteger;
import org.eclipse.milo.opcua.stack.core.types.enumerated.MessageSecurityMode;
import org.jspecify.annotations.Nullable;

/**
 * Where the OPC UA server listens, and whom it admits.
 *
 * @param security null for anonymous sessions without encryption, which only loopback allows
 */
public record OpcUaEndpoint(Endpoint address, @Nullable Security security) {
  private static final String PRODUCT_URI = "urn:tieline";
  private static final List<SecurityPolicy> POLICIES =
      List.of(
          SecurityPolicy.Basic256Sha256,
          SecurityPolicy.Aes128_Sha256_RsaOaep,
          SecurityPolicy.Aes256_Sha256_RsaPss);

  /** The server's identity, and the only login. */
  public record Security(OpcUaCertificates certificates, String user, String password) {
    boolean acceptsLogin(UsernameIdentityValidator.AuthenticationChallenge login) {
      return MessageDigest.isEqual(login.getPassword().getBytes(UTF_8), password.getBytes(UTF_8))
          && user.equals(login.getUsername());
    }

    @Override
    public String toString() {
      return user;
    }
  }

  private static final class Limits implements OpcUaServerConfigLimits {
    /** A longer reply to Browse would exceed the message size. */
    @Override
    public UInteger getMaxReferencesPerNode() {
      return UInteger.valueOf(5_000);
    }

    @Override
    public UInteger getMaxMonitoredItems() {
      return UInteger.valueOf(1_000_000);
    }
  }

  /** Throws {@link IllegalArgumentException} if the address needs security and has none. */
  public void checkSecurity() throws IOException {
    if (security == null && !InetAddress.getByName(address.host()).isLoopbackAddress()) {
      throw new IllegalArgumentException(
          "--listen "
              + address
              + " is not a loopback address, so it needs --certificate, --private-key, --user and"
              + " --password-file");
    }
  }

  String getUrl() throws IOException {
    return "opc.tcp://" + new Endpoint(listHosts().getFirst(), address.port());
  }

  OpcUaServerConfig createConfiguration() throws IOException {
    checkSecurity();
    Set<EndpointConfig> endpoints = new LinkedHashSet<>();
    for (String host : listHosts()) {
      EndpointConfig.Builder endpoint =
          EndpointConfig.newBuilder()
              .setTransportProfile(TransportProfile.TCP_UASC_UABINARY)
              .setBindAddress(address.host())
              .setBindPort(address.port())
              .setHostname(host.contains(":") ? "[" + host + "]" : host);
      if (security == null) {
        endpoints.add(
            endpoint.addTokenPolicy(OpcUaServerConfig.USER_TOKEN_POLICY_ANONYMOUS).build());
        continue;
      }
      endpoint
          .setCertificate(security.certificates().getCertificate())
          .setSecurityMode(MessageSecurityMode.SignAndEncrypt)
          .addTokenPolicy(OpcUaServerConfig.USER_TOKEN_POLICY_USERNAME);
      POLICIES.forEach(policy -> endpoints.add(endpoint.copy().setSecurityPolicy(policy).build()));
    }
    OpcUaServerConfigBuilder builder =
        OpcUaServerConfig.builder()
            .setApplicationName(LocalizedText.english("Tieline"))
            .setProductUri(PRODUCT_URI)
            .setLimits(new Limits())
            .setEndpoints(endpoints);
    return security == null
        ? builder
            .setApplicationUri(PRODUCT_URI + ":server")
            .setCertificateManager(new DefaultCertificateManager())
            .setIdentityValidator(AnonymousIdentityValidator.INSTANCE)
            .build()
        : builder
            .setApplicationUri(security.certificates().getApplicationUri())
            .setCertificateManager(security.certificates().createManager())
            .setIdentityValidator(new UsernameIdentityValidator(security::acceptsLogin))
            .build();
  }

  /** Clients reconnect to the advertised hosts, and check them against the certificate. */
  private List<String> listHosts() throws IOException {
    List<String> hosts = security == null ? List.of() : security.certificates().listHosts();
    if (hosts.isEmpty() && InetAddress.getByName(address.host()).isAnyLocalAddress()) {
      throw new IllegalArgumentException(
          "--listen " + address + " needs a certificate with a DNS name or an IP address");
    }
    return hosts.isEmpty() ? List.of(address.host()) : hosts;
  }
}
