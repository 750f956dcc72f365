package io.tieline.engine.salvage;

import io.tieline.api.Application;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.cluster.Directory;

/**
 * The cluster that receives salvaged readings, as one event loop reaches it.
 *
 * @param directory must have a map
 */
public record SalvageTarget(AdminClient admin, Directory directory, Application application) {}
