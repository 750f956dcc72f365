/**
 * Copies of a site's checkpoints: the standby in another site, and the seeds from which a new epoch
 * starts.
 */
@NullMarked
package io.tieline.engine.standby;

import org.jspecify.annotations.NullMarked;
