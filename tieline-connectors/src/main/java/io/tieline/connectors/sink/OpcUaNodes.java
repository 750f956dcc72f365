package io.tieline.connectors.sink;

import io.tieline.api.ActorAddress;
import io.tieline.client.Subscription;
import io.tieline.protocol.cluster.ClusterSettings;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.eclipse.milo.opcua.sdk.core.AccessLevel;
import org.eclipse.milo.opcua.sdk.core.Reference;
import org.eclipse.milo.opcua.sdk.core.ValueRanks;
import org.eclipse.milo.opcua.sdk.server.NodeManager;
import org.eclipse.milo.opcua.sdk.server.OpcUaServer;
import org.eclipse.milo.opcua.sdk.server.UaNodeManager;
import org.eclipse.milo.opcua.sdk.server.nodes.UaNode;
import org.eclipse.milo.opcua.sdk.server.nodes.UaNodeContext;
import org.eclipse.milo.opcua.sdk.server.nodes.UaObjectNode;
import org.eclipse.milo.opcua.sdk.server.nodes.UaVariableNode;
import org.eclipse.milo.opcua.stack.core.NodeIds;
import org.eclipse.milo.opcua.stack.core.types.builtin.LocalizedText;
import org.eclipse.milo.opcua.stack.core.types.builtin.NodeId;
import org.eclipse.milo.opcua.stack.core.types.builtin.QualifiedName;
import org.eclipse.milo.opcua.stack.core.types.builtin.unsigned.UByte;
import org.eclipse.milo.opcua.stack.core.types.builtin.unsigned.UInteger;
import org.eclipse.milo.opcua.stack.core.types.builtin.unsigned.UShort;
import org.jspecify.annotations.Nullable;

/**
 * The nodes of the address space. A grid has over a million, so each is created from its id when a
 * client asks for it, and none is stored. Thread-safe.
 */
final class OpcUaNodes extends UaNodeManager implements UaNodeContext {
  private static final String NAMESPACE_URI = "urn:tieline:views";
  private static final UByte READ_ONLY = AccessLevel.toValue(AccessLevel.READ_ONLY);

  /** What a node id names. */
  private sealed interface Target {}

  private record Root() implements Target {}

  private record TypeFolder(String type) implements Target {}

  private record ViewObject(ActorAddress address) implements Target {}

  private record Variable(ActorAddress address, String name) implements Target {}

  private final OpcUaServer server;
  private final ViewMirror mirror;
  private final UShort namespaceIndex;
  private final NodeId rootId;
  private final Map<String, List<String>> variablesByType = new HashMap<>();
  private volatile boolean listed;
  private volatile ViewHierarchy hierarchy = new ViewHierarchy(List.of(), List.of());

  OpcUaNodes(OpcUaServer server, ViewMirror mirror, ClusterSettings settings) {
    this.server = server;
    this.mirror = mirror;
    namespaceIndex = server.getNamespaceTable().add(NAMESPACE_URI);
    rootId = new NodeId(namespaceIndex, UInteger.valueOf(1));
    for (String type : mirror.getTypes()) {
      variablesByType.put(
          type, OpcUaValues.listVariables(settings.schemas().get(settings.findTypeIndex(type))));
    }
  }

  void setHierarchy(ViewHierarchy newHierarchy) {
    hierarchy = newHierarchy;
  }

  /** Records that every partition has listed its views, so that any other view is absent. */
  void markListed() {
    listed = true;
  }

  boolean isInNamespace(NodeId nodeId) {
    return nodeId.getNamespaceIndex().equals(namespaceIndex);
  }

  @Override
  public OpcUaServer getServer() {
    return server;
  }

  @Override
  public NodeManager<UaNode> getNodeManager() {
    return this;
  }

  @Override
  public boolean containsNode(NodeId nodeId) {
    return findTarget(nodeId) != null;
  }

  @Override
  public Optional<UaNode> getNode(NodeId nodeId) {
    return switch (findTarget(nodeId)) {
      case null -> Optional.empty();
      case Root ignored -> Optional.of(createObject(nodeId, "Tieline"));
      case TypeFolder folder -> Optional.of(createObject(nodeId, folder.type()));
      case ViewObject view -> Optional.of(createObject(nodeId, view.address().id()));
      case Variable variable -> Optional.of(createVariable(nodeId, variable));
    };
  }

  @Override
  public List<Reference> getReferences(NodeId nodeId, Predicate<Reference> filter) {
    return getReferences(nodeId).stream().filter(filter).toList();
  }

  @Override
  @SuppressWarnings("UnsynchronizedOverridesSynchronized") // It reads no state of the superclass.
  public List<Reference> getReferences(NodeId nodeId) {
    References references = new References(nodeId, new ArrayList<>());
    switch (findTarget(nodeId)) {
      case null -> {
        if (nodeId.equals(NodeIds.ObjectsFolder)) {
          references.addForward(NodeIds.Organizes, rootId);
        }
      }
      case Root ignored -> {
        references.addForward(NodeIds.HasTypeDefinition, NodeIds.FolderType);
        references.addInverse(NodeIds.Organizes, NodeIds.ObjectsFolder);
        for (String type : mirror.getTypes().reversed()) {
          references.addForward(NodeIds.Organizes, createId(type));
        }
      }
      case TypeFolder folder -> {
        references.addForward(NodeIds.HasTypeDefinition, NodeIds.FolderType);
        references.addInverse(NodeIds.Organizes, rootId);
        createViewIds(
                mirror.getSubscriptions().stream()
                    .map(Subscription::getAddress)
                    .filter(address -> address.type().equals(folder.type())))
            .forEach(view -> references.addForward(NodeIds.Organizes, view));
      }
      case ViewObject view -> addViewReferences(references, view.address());
      case Variable variable -> {
        references.addForward(NodeIds.HasTypeDefinition, NodeIds.BaseDataVariableType);
        references.addInverse(NodeIds.HasComponent, createId(variable.address().toString()));
      }
    }
    return references.list();
  }

  private void addViewReferences(References references, ActorAddress address) {
    references.addForward(NodeIds.HasTypeDefinition, NodeIds.BaseObjectType);
    references.addInverse(NodeIds.Organizes, createId(address.type()));
    createViewIds(hierarchy.getParents(address).stream())
        .forEach(parent -> references.addInverse(NodeIds.Organizes, parent));
    for (String variable : variablesByType.getOrDefault(address.type(), List.of())) {
      references.addForward(NodeIds.HasComponent, createId(address + "/" + variable));
    }
    createViewIds(hierarchy.getChildren(address).stream())
        .forEach(child -> references.addForward(NodeIds.Organizes, child));
  }

  private Stream<NodeId> createViewIds(Stream<ActorAddress> addresses) {
    return addresses
        .filter(address -> mirror.findSubscription(address) != null)
        .sorted(Comparator.comparing(ActorAddress::id))
        .map(address -> createId(address.toString()));
  }

  private NodeId createId(String path) {
    return new NodeId(namespaceIndex, path);
  }

  /**
   * A path is {@code type}, {@code type/id} or {@code type/id/variable}; an id may have slashes.
   * Until {@link #markListed} any view may exist, and a client would drop an item that is unknown.
   */
  private @Nullable Target findTarget(NodeId nodeId) {
    if (!isInNamespace(nodeId) || !(nodeId.getIdentifier() instanceof String path)) {
      return nodeId.equals(rootId) ? new Root() : null;
    }
    int firstSlash = path.indexOf('/');
    String type = firstSlash < 0 ? path : path.substring(0, firstSlash);
    List<String> variables = variablesByType.get(type);
    if (variables == null || firstSlash < 0) {
      return variables == null ? null : new TypeFolder(type);
    }
    int lastSlash = path.lastIndexOf('/');
    String name = path.substring(lastSlash + 1);
    // Read first, because the last listing adds its views before it sets this field.
    boolean complete = listed;
    Variable variable =
        lastSlash > firstSlash && variables.contains(name)
            ? new Variable(new ActorAddress(type, path.substring(firstSlash + 1, lastSlash)), name)
            : null;
    if (variable != null && mirror.findSubscription(variable.address()) != null) {
      return variable;
    }
    ActorAddress address = new ActorAddress(type, path.substring(firstSlash + 1));
    if (mirror.findSubscription(address) != null) {
      return new ViewObject(address);
    }
    return complete ? null : Objects.requireNonNullElse(variable, new ViewObject(address));
  }

  private UaNode createObject(NodeId nodeId, String name) {
    return new UaObjectNode(
        this,
        nodeId,
        new QualifiedName(namespaceIndex, name),
        LocalizedText.english(name),
        LocalizedText.NULL_VALUE,
        UInteger.MIN,
        UInteger.MIN,
        UByte.MIN);
  }

  private UaNode createVariable(NodeId nodeId, Variable variable) {
    Subscription subscription = mirror.findSubscription(variable.address());
    return new UaVariableNode(
        this,
        nodeId,
        new QualifiedName(namespaceIndex, variable.name()),
        LocalizedText.english(variable.name()),
        LocalizedText.NULL_VALUE,
        UInteger.MIN,
        UInteger.MIN,
        OpcUaValues.readVariable(
            subscription == null ? null : subscription.getView(), variable.name()),
        OpcUaValues.getDataType(variable.name()),
        ValueRanks.Scalar,
        null,
        READ_ONLY,
        READ_ONLY,
        0.0,
        false);
  }

  /** The references of one node. */
  private record References(NodeId source, List<Reference> list) {
    void addForward(NodeId type, NodeId target) {
      list.add(new Reference(source, type, target.expanded(), Reference.Direction.FORWARD));
    }

    void addInverse(NodeId type, NodeId target) {
      list.add(new Reference(source, type, target.expanded(), Reference.Direction.INVERSE));
    }
  }
}
