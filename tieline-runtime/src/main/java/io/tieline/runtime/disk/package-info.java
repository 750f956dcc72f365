/** The files of a node, as the deterministic modules see them. */
package io.tieline.runtime.disk;
