/**
 * The operator's side of a takeover, a planned move, a backup and a restore. Each runs on the loop
 * of an admin client.
 */
@NullMarked
package io.tieline.engine.standby.operation;

import org.jspecify.annotations.NullMarked;
