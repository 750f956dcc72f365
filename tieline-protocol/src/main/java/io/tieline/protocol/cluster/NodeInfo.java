package io.tieline.protocol.cluster;

import io.tieline.protocol.runtime.Endpoint;

/** A node. Its name is unique in the cluster. */
public record NodeInfo(String name, String site, Endpoint endpoint, String httpUrl) {}
